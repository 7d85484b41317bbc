package flood

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestARealStudysProgressNeverFalls(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3})
	analyst := pooltest.Client(t, pool.Analyst)
	var shown []float64
	look := func() {
		if page, _ := analyst.Jobs(t.Context(), client.JobFilter{Sets: true}); len(page.Jobs) == 1 {
			shown = append(shown, page.Jobs[0].Members.Done)
		}
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.For(running, 10*time.Millisecond) {
			look()
		}
	})
	tidepool[Results](t, filepath.Join(pool.Dir, launch.AnalystFile), "flood", "run", brook.New().Write(t))
	stop()
	watcher.Wait()
	look()
	if shown = slices.Compact(shown); len(shown) < 4 || !slices.IsSorted(shown) || shown[len(shown)-1] != 1 {
		t.Errorf("it read %v", shown)
	}
}
