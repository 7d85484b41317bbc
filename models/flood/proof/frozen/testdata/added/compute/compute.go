// Package compute stands in for the release's. The program runs no shard.
package compute

import (
	"context"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/reduce"
)

type Runner struct {
	Timeout  time.Duration
	Progress func(uint64)
}

func Load(...any) (*Runner, error)                         { return nil, errors.ErrUnsupported }
func (*Runner) Job(context.Context) (*reduce.Value, error) { return nil, errors.ErrUnsupported }
func (*Runner) Close()                                     {}
