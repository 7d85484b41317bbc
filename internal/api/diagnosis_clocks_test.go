package api

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestASessionFromClocksThatWereAheadEnds(t *testing.T) {
	l, now := ledger.New(ledger.DefaultRules()), time.Now()
	account := &schema.Account{Name: "operator", TokenHash: make([]byte, 32)}
	found := &schema.Found{Secret: make([]byte, ledger.SecretBytes), Operator: account, Rules: schema.Version}
	l.Apply(1, &schema.Command{Op: &schema.Command_Found{Found: found}}, coordinator.DiscardedWrites())
	for ahead, valid := range map[time.Duration]bool{0: true, time.Minute: true, 400 * 24 * time.Hour: false} {
		if got := sessionAccount(l, session(l, account, now.Add(ahead+sessionLife).Unix()), now); (got != nil) != valid {
			t.Errorf("a session that began %v ahead is that of %v", ahead, got)
		}
	}
}
