package api_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

func (p testPool) storedBytes() (bytes uint64) {
	for _, account := range must(p.operator.Accounts(p.t.Context())).Accounts {
		bytes += account.StoredBytes
	}
	return bytes
}

func TestADeletedSourceGoesOnceNoJobRestsOnIt(t *testing.T) {
	const size = 16 << 20
	p := startPool(t, smallPool(3))
	for _, ending := range []string{"delete", "cancel"} {
		source := p.analyst.finish(kernels.Job{Shards: 1, Seed: ending, Input: noise(size, 1)})
		path := writeReader(t, source, p.analyst.export(source.ID))
		if ending == "cancel" {
			p.operator.run("pool", "oldest-agent", "v99.0.0") // so that it cannot end
		}
		reader := p.analyst.job("submit", path)
		if ending == "delete" {
			must(p.analyst.Wait(t.Context(), reader.ID, nil))
		}
		p.analyst.run("job", "delete", source.ID)
		before := p.storedBytes()
		p.analyst.run("job", ending, reader.ID)
		if after := p.storedBytes(); before < size || after >= size {
			t.Errorf("%s: the pool stored %d bytes, and then %d", ending, before, after)
		}
	}
}

func TestReportsGoWhenTheyAreReplacedOrTheirLastJobIsDeleted(t *testing.T) {
	const size = 1 << 20
	p, ctx := startPool(t, smallPool(0)), t.Context()
	first, second := p.analyst.submit(kernels.Job{Shards: 1}).ID, p.analyst.submit(kernels.Job{Shards: 2}).ID
	must(p.analyst.AttachReport(ctx, first, noise(size, 1)))
	must(p.analyst.AttachReport(ctx, first, noise(size, 2)))
	must(p.analyst.AttachPrivateReport(ctx, first, noise(size, 3)))
	must(p.analyst.AttachReport(ctx, second, noise(size, 4)))
	before := p.storedBytes()
	must(p.analyst.Cancel(ctx, first))
	must(0, p.analyst.Delete(ctx, first))
	if freed := before - p.storedBytes(); freed != 2*size {
		t.Errorf("the first job freed %d bytes", freed)
	}
	must(p.analyst.Cancel(ctx, second))
	must(0, p.analyst.Delete(ctx, second))
	if left := p.storedBytes(); left > 0 {
		t.Errorf("%d bytes are left", left)
	}
}
