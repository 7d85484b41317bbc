package node_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestTheKeysPeriodsCoverTheSealsWhateverTheAdminHostsClock(t *testing.T) {
	began := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	sealed, finished := began.Add(time.Second), began.Add(time.Minute)
	for name, c := range map[string]struct {
		offAtFirst, offAtLast time.Duration
		newFrom               time.Time
	}{
		"behind":                      {-time.Hour, -time.Hour, sealed},
		"ahead, and the job deleted":  {time.Hour, time.Hour, finished},
		"ahead, and set right since":  {time.Hour, 0, sealed},
		"right, and then gone astray": {0, -time.Hour, finished},
	} {
		replaced := must(must(pki.NewAuthority()).Replace(began.Add(c.offAtFirst)))
		retire := node.RetireAsDatedBy(client.NodeKeysList{Now: finished, NewFrom: c.newFrom, OldUntil: finished})
		keys := must(retire(replaced, finished.Add(c.offAtLast))).History
		for _, period := range keys {
			if err := keys.Check(must(hex.DecodeString(period.Key)), sealed); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		if keys.Check(must(hex.DecodeString(keys[0].Key)), finished.Add(time.Second)) == nil {
			t.Errorf("%s: the old key outlasts its retirement", name)
		}
	}
}
