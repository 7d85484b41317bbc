package coordinator

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// countFolds returns how many pages the keepers have been asked for since.
func (r *rig) countFolds() *int {
	pages := new(int)
	r.spoil = func(task *keeper.Task, _ []keeper.Outcome) {
		if task.Product == keeper.Page {
			*pages += len(task.Plans)
		}
	}
	return pages
}

// wantOnlyItsResult checks a sealed job whose shards each wrote 1: the store has each page's value once, and the root.
func (r *rig) wantOnlyItsResult() {
	r.Helper()
	j := r.job()
	if !j.Sealed() {
		r.Fatalf("the job is %v", j.Snapshot())
	}
	root, err := keeper.Keeper{Store: r.store}.Fold(j.Contract(), j.KeptPieces())
	if err != nil || root.Outputs()["sums"].Float(0, 0) != float64(j.Contract().Shards) || contract.HashOf(root.Encode()) != contract.Hash(j.Result().Root) {
		r.Fatalf("its pages do not add up to its result (%v)", err)
	}
	values := 0
	for key := range r.store {
		values += bytes.Count([]byte("vkr"), []byte{key[0]})
	}
	if values != j.Pages()+1 {
		r.Fatalf("the store has %d values for %d pages and a root", values, j.Pages())
	}
}

func TestAPageOfOneBlockIsNeitherFoldedNorCopied(t *testing.T) {
	r := newRig(t, 9, 100)
	r.core.config.Batching = Batching{AfterBytes: 1, SkipsPages: true}
	folds := r.countFolds()
	r.join(1, 2, 3)
	r.work(1, 1, 2, 3)
	if r.wantOnlyItsResult(); *folds > 0 {
		t.Fatalf("%d pages were folded", *folds)
	}
}

func TestAWrongFirstValueGivesUpItsPlaceInThePage(t *testing.T) {
	r := newRig(t, 1, 100)
	r.join(1)
	r.reply(1, r.answer(r.inbox(1).Leases[0], 2))
	r.commit()
	r.join(2, 3, 4, 5, 6)
	r.work(1, 2, 3, 4, 5, 6)
	r.wantOnlyItsResult()
}

func TestAStoppedJobHandsOverItsPagesOfOneBlock(t *testing.T) {
	r := newRig(t, 100, 100, func(rules *ledger.Rules) { rules.FewestPages = 0 })
	folds := r.countFolds()
	r.join(1, 2, 3)
	for r.job().SettledPrefix() < 12 {
		for session := range uint64(3) {
			for _, lease := range r.inbox(session + 1).Leases {
				r.reply(session+1, r.answer(lease, 1))
			}
		}
		r.tick()
	}
	if j := r.job(); j.StoredBytes() != j.ValueBytes() {
		t.Fatalf("values of %d bytes count as %d", j.ValueBytes(), j.StoredBytes())
	}
	for _, shards := range []uint64{11, 7} {
		r.do(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: r.job().ID(), NewId: r.job().ID() + 1, Shards: shards}}})
	}
	r.work(1) // with no more runs
	if r.wantOnlyItsResult(); *folds > 0 {
		t.Fatalf("%d pages were folded", *folds)
	}
}
