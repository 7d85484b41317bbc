//go:build knownbugs

package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestKnownBug_voted_block_outgrows_shrunken_disks(t *testing.T) {
	f, j := withLargeBlocksOut(t, func(j *ledger.Job, span reduce.Block) bool { return j.Block(span).Exists() })
	f.lendSmallDisks()
	if f.pass(4 * time.Minute); !j.Sealed() {
		t.Errorf("%d shards are left, though each fits on every machine", j.Unsettled())
	}
}
