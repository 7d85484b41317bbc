package api_test

import (
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func (p testPool) storedBytes() (bytes uint64) {
	for _, account := range must(p.operator.Accounts(p.t.Context())).Accounts {
		bytes += account.StoredBytes
	}
	return bytes
}

func TestADeletedSourceGoesOnceNoJobRestsOnIt(t *testing.T) {
	tier.Long(t)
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

func TestAnInputThatWasUploadedTwiceGoesWithItsLastJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	users := []user{p.analyst, p.analyst, p.addAccount("other")}
	for _, size := range []int{200_000, 24 << 20} {
		path := writeJob(t, kernels.Job{Shards: 1, Input: noise(size, 1)})
		ids := make([]string, len(users))
		var all sync.WaitGroup
		for i, u := range users {
			all.Go(func() { ids[i] = must(u.Submit(t.Context(), must(jobfile.Load(path)), client.SubmitOptions{})).ID })
		}
		all.Wait()
		for i, u := range users {
			if stored := p.storedBytes(); stored < uint64(size) {
				t.Fatalf("%d bytes are stored for job %d", stored, i)
			}
			must(u.Cancel(t.Context(), ids[i]))
			must(0, u.Delete(t.Context(), ids[i]))
		}
		if left := p.storedBytes(); left > 0 {
			t.Errorf("of an input of %d bytes, %d are left", size, left)
		}
	}
}

func TestASharedInputIsChargedToThoseWhoStillUseIt(t *testing.T) {
	const size = 200_000
	p := startPool(t, smallPool(0))
	other, job := p.addAccount("other"), kernels.Job{Shards: 1, Input: noise(size, 1)}
	first := p.analyst.submit(job)
	before := p.storedBytes()
	other.submit(job)
	must(p.analyst.Cancel(t.Context(), first.ID))
	must(0, p.analyst.Delete(t.Context(), first.ID))
	for _, account := range must(p.operator.Accounts(t.Context())).Accounts {
		if want := map[string]uint64{"other": before}[account.Name]; account.StoredBytes != want {
			t.Errorf("%s is charged for %d bytes, want %d", account.Name, account.StoredBytes, want)
		}
	}
	p.analyst.submit(job)
}
