package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestOnlyNewJobsOfLightShortShardsGetLargePages(t *testing.T) {
	sums := func(length uint32) contract.Output {
		return contract.Output{Name: "x", Type: contract.F64, Length: length, Reduce: contract.Sum}
	}
	files := contract.Output{Name: "x", Reduce: contract.Files, MaxBytes: 1 << 20}
	for name, test := range map[string]struct {
		rules  uint32
		shards uint64
		output contract.Output
		order  *schema.Order
		pages  int
	}{
		"a few shards":          {schema.Version, 31, sums(682), &schema.Order{}, 31},
		"a hundred":             {schema.Version, 100, sums(682), &schema.Order{}, 25},
		"a variant":             {schema.Version, 2000, sums(682), &schema.Order{}, 32},
		"a large job":           {schema.Version, 2_000_000, sums(682), &schema.Order{}, 3907},
		"under earlier rules":   {6, 2000, sums(682), &schema.Order{}, 2000},
		"long shards":           {schema.Version, 200, sums(682), &schema.Order{ShardSeconds: 60}, 200},
		"an old command's":      {schema.Version, 200, sums(682), &schema.Order{SmallPages: true}, 200},
		"wide values":           {schema.Version, 200, sums(10_000), &schema.Order{}, 200},
		"many rows":             {schema.Version, 200, sums(1), &schema.Order{ConcatBytes: 1e5}, 200},
		"files of unknown size": {schema.Version, 200, files, &schema.Order{}, 200},
		"small files":           {schema.Version, 200, files, &schema.Order{FileBytes: 100}, 25},
	} {
		r, order := newRigAt(t, ledger.DefaultRules(), test.rules), test.order
		c := contract.Contract{Kernel: testKernel, Shards: test.shards, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{test.output}}
		order.Id, order.Analyst, order.Contract, order.SubmittedKernel = 1, "ana", c.Encode(), testKernel[:]
		r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
		asked := r.ledger.NeedOfNew(&c, order)
		r.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
		r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
		if r.reload(); r.ledger.Job(1).Pages() != test.pages {
			t.Errorf("%s: the job has %d pages, not %d", name, r.ledger.Job(1).Pages(), test.pages)
		}
		unmerged := 1<<(r.ledger.Job(1).KeptLevel(c.Shards)-reduce.KeptLevel(&c, c.Shards)) - 1 // in the page that is under way
		values := uint64(test.pages+1+unmerged) * reduce.MaxFixedBytes(&c, 0)
		if need := r.ledger.Job(1).Need(); need != asked || need.Rows == 0 && (need.Result < values || need.Result > 2*values) {
			t.Errorf("%s: it books %+v and was asked for %+v, though its pages, root and unmerged blocks take %d bytes", name, need, asked, values)
		}
	}
}
