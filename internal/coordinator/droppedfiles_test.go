package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// sealChain seals three jobs that read each other's files, and a fourth that reads only the result of the last.
func (f *filesRig) sealChain() []*ledger.Job {
	chain := []*ledger.Job{f.submit(20, &schema.Order{})}
	for i := range 3 {
		f.until("a job was sealed", chain[i].Sealed)
		read := f.readerOf(chain[i], 20, schema.Assurance_ASSURANCE_STANDARD)
		if order := read.GetSubmit().Order; i == 2 {
			order.Contract, order.KeptBy = chain[0].Order().Contract, nil
		}
		f.do(read)
		chain = append(chain, f.core.ledger.Job(f.lastID))
	}
	f.until("the last was sealed", chain[3].Sealed)
	return chain
}

func TestFilesThatOldRulesDroppedAreMadeAgainForARecheck(t *testing.T) {
	for _, columns := range []uint32{1, 20_000} {
		f := newFilesRig(t, columns, 1, 2, 3, 4, 5)
		chain := f.sealChain()
		f.core.ledger.Pool().Rules = 5
		for _, j := range []*ledger.Job{chain[2], chain[1], chain[0]} {
			f.do(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
		}
		f.core.ledger.Pool().Rules = schema.Version
		if f.pass(time.Minute); chain[0].CrateBytes()+chain[1].CrateBytes() > 0 {
			t.Fatal("the files are there before any recheck needs them")
		}

		f.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
		f.until("the files were back", func() bool { return chain[1].CrateBytes() > 0 })
		f.until("the recheck ended", func() bool { return chain[2].Unsettled() == 0 })
		for _, j := range chain[:2] {
			f.wantEndedWithItsFiles(j)
			_, rootErr := keeper.ReadValue(f.store, j.RootKey())
			_, pagesErr := keeper.Keeper{Store: f.store, Objects: f.mapsRig}.Fold(j.Contract(), j.KeptPieces())
			if err := errors.Join(rootErr, pagesErr); err != nil {
				t.Error(err)
			}
		}
		f.delete(chain[3])
		f.wantNothingKept()
	}
}
