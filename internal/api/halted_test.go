package api

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Its floor does not rise, so it could never delete one. The leader would store a loose pack anew at each try to trim it.
func TestAHaltedPoolStoresNoObject(t *testing.T) {
	c := newCrowd(t, 0, 0, 0)
	c.doEach(1, func(int) *schema.Command { return &schema.Command{Op: &schema.Command_Halt{Halt: "rolled back"}} })
	_, _, err := files.Store{Node: c.node}.PutBlob(t.Context(), "analyst", strings.NewReader("depths"))
	if held := c.node.Objects().Inventory.Held(); !errors.Is(err, ledger.ErrHalted) || len(held) > 0 {
		t.Errorf("it holds %v, and said %v", held, err)
	}
}
