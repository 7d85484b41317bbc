package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// downloadStep is how often a real fleet's downloads move on.
const downloadStep = 20 * time.Millisecond

// pacedDownloads make stand-ins wait for inputs as long as their [Links] would. No bytes
// move for them: all stand-ins of a process share one cache, which fetches only what is read.
type pacedDownloads struct {
	mu sync.Mutex
	*Downloads
}

// paceDownloads gives this part of the fleet its share of the links that all parts use.
func (f *Fleet) paceDownloads() {
	links, parts := f.config.Profile.Links, float64(max(f.config.Part.Count, 1))
	links.GatewaysMbit, links.OfficeMbit = links.GatewaysMbit/parts, links.OfficeMbit/parts
	if f.downloads.Downloads = NewDownloads(links); !links.Limited() {
		return
	}
	f.agents.Go(func() {
		for last := time.Now(); wait.For(f.ctx, downloadStep); {
			now := time.Now()
			f.downloads.mu.Lock()
			f.downloads.Pass(now.Sub(last).Seconds())
			f.downloads.mu.Unlock()
			last = now
		}
	})
}

// awaitInputs returns once the stand-in would have all of a job's inputs.
func (in *standIn) awaitInputs(ctx context.Context, job *agent.Job) error {
	if !in.fleet.config.Profile.Links.Limited() || job.Contract.UploadedBytes() == 0 {
		return nil
	}
	downloads := &in.fleet.downloads
	downloads.mu.Lock()
	arrived := in.inputs[job.ID]
	if arrived == nil {
		arrived = make(chan struct{})
		in.inputs[job.ID] = arrived
		downloads.Start(in.seat, job.ID, float64(job.Contract.UploadedBytes()), func() { close(arrived) })
	}
	downloads.mu.Unlock()

	select {
	case <-arrived:
		return nil
	default:
	}
	defer agent.Loading(ctx)()
	in.downloading.Add(1)
	defer in.downloading.Add(-1)
	select {
	case <-arrived:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
