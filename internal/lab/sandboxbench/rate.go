package sandboxbench

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Rate is how fast one program runs shards for so many callers.
type Rate struct {
	Callers         int     `json:"callers"`
	ShardsPerSecond float64 `json:"shards_per_second"`
}

// measureRates runs shards of w on the default engine, for a while with each number of callers.
func measureRates(ctx context.Context, w workload, callers []int, while time.Duration) ([]Rate, error) {
	p, err := sandbox.Load(sandbox.DefaultEngine, w.Contract, w.Admitted, inputs.Memory(w.Contract, w.Inputs))
	if err != nil {
		return nil, err
	}
	defer p.Close()
	var rates []Rate
	for _, n := range callers {
		var group errgroup.Group
		var total atomic.Uint64
		start := time.Now()
		for caller := range uint64(n) {
			group.Go(func() error {
				var done uint64
				var last sandbox.Result
				var err error
				for ; done == 0 || time.Since(start) < while; done++ {
					shard := (done*uint64(n) + caller) % w.Contract.Shards
					if last, err = p.Run(ctx, shard, sandbox.RunOptions{Timeout: time.Hour, Reuse: last.Outputs}); err != nil {
						return err
					}
				}
				total.Add(done)
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		rates = append(rates, Rate{Callers: n, ShardsPerSecond: float64(total.Load()) / time.Since(start).Seconds()})
	}
	return rates, nil
}
