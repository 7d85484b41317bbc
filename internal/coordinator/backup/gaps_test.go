package backup

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

type memoryDraft struct{ memstore.Store }

func (d memoryDraft) Change(change func(ledger.Writer)) error { change(d.Store); return nil }

// fourJobs returns a store with a sealed, a failed, a screened and a running job. The last three keep files.
func fourJobs(t *testing.T) memstore.Store {
	backup, err := openSource(replica.Config{}, "../../node/testdata/0.6.0.backup")
	if err != nil {
		t.Fatal(err)
	}
	defer backup.close()
	whole := memstore.Store{}
	backup.EachSoundRecord(whole.Set)
	return whole
}

func TestAFailedJobKeepsCratesThatSeemLost(t *testing.T) {
	l, err := ledger.Load(ledger.DefaultRules(), fourJobs(t))
	if err != nil {
		t.Fatal(err)
	}
	losses := l.JobsLackingCrates(func(*schema.Object) bool { return true })
	if len(losses) != 2 || slices.ContainsFunc(losses, func(loss *schema.LoseCrates) bool { return l.Job(loss.Job).FirstShardsKept() }) {
		t.Errorf("the leader would give up %v", losses)
	}
}

func TestALostRecordCostsAtMostItsOwnJob(t *testing.T) {
	whole, harmed := fourJobs(t), map[byte]int{}
	donor := func(visit func(key, value []byte)) {
		_ = whole.Scan(nil, func(key, value []byte) error { visit(key, value); return nil })
	}
	for _, key := range slices.Sorted(maps.Keys(whole)) {
		salvage := func(donors ...func(func(key, value []byte))) (memstore.Store, ledger.Harm, error) {
			store := maps.Clone(whole)
			delete(store, key)
			harm, err := ledger.Salvage(memoryDraft{store}, keyvalue.Gaps{{From: []byte(key), To: keyvalue.After([]byte(key))}}, donors)
			return store, harm, err
		}
		store, harm, err := salvage()
		if isVital := !strings.ContainsAny(key[:1], "CXklprv"); isVital != (err != nil) {
			t.Fatalf("without %q: %v", key, err)
		} else if isVital {
			continue
		}
		l, err := ledger.Load(ledger.DefaultRules(), store)
		if err != nil || len(l.Jobs()) != 4 || len(harm.Spoilt)+len(harm.Unvoted) > 1 || (key[0] == 'p') != (len(harm.Unvoted) == 1) {
			t.Fatalf("without %q: %+v, %v", key, harm, err)
		}
		for _, loss := range harm.Unvoted {
			if j := l.Job(loss.ID); !j.VotesDropped() || j.Open() {
				t.Errorf("without %q, its job still counts on its votes", key)
			}
		}
		if key[0] == 'X' && !bytes.Equal(store[key], whole[key]) {
			t.Errorf("the index has not got %q back", key)
		}
		if harmed[key[0]] += len(harm.Spoilt); len(harm.Spoilt) > 0 {
			if store, harm, _ := salvage(donor); !harm.IsNone() || !bytes.Equal(store[key], whole[key]) {
				t.Errorf("it has not taken %q from another source: %+v", key, harm)
			}
		}
	}
	if harmed['k'] == 0 {
		t.Errorf("lost values have spoilt too few jobs: %v", harmed)
	}
}
