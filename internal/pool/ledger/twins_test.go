package ledger

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAResultIsTiedToTheTwinsThatItsReaderKnows(t *testing.T) {
	type twin struct {
		analyst    string
		deleted    bool
		disputedAt uint64
	}
	ann, bob, hash := twin{analyst: "ann"}, twin{analyst: "bob"}, contract.HashOf(nil)
	// The twins have the ids 1, 2 and so on, and were submitted at 10, 20 and so on.
	for name, c := range map[string]struct {
		twins    []twin
		sealedAs string
		want     []uint64
	}{
		"a deleted twin hides nothing":     {[]twin{ann, {"ann", true, 0}}, "", []uint64{1, 2}},
		"nor does it hide a dispute":       {[]twin{{"ann", false, 30}, {"ann", true, 0}}, JobName(2), []uint64{1}},
		"a later run outweighs a dispute":  {[]twin{{"ann", false, 15}, ann}, JobName(1), []uint64{2}},
		"a stranger's twin is left alone":  {[]twin{ann, {"bob", false, 30}}, "", []uint64{1}},
		"unless its export was read":       {[]twin{ann, bob, bob}, JobName(2), []uint64{2, 1}},
		"or nothing else can be the one":   {[]twin{bob}, "", []uint64{1}},
		"a result from elsewhere has none": {[]twin{bob}, "local", nil},
	} {
		l := New(DefaultRules())
		for i, twin := range c.twins {
			j := &Job{record: &schema.Job{
				Order: &schema.Order{Id: uint64(i + 1), Analyst: twin.analyst}, Settings: &schema.Settings{}, Serial: uint64(10*i + 10),
				State: schema.State_STATE_SEALED, Result: &schema.Result{Hash: hash[:]}, VotesDropped: twin.deleted,
			}}
			if twin.disputedAt > 0 {
				j.record.Dispute = &schema.Verdict{Index: twin.disputedAt}
			}
			l.indexJob(j)
		}
		if got := l.SourcesFor("ann", hash, c.sealedAs); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
