package coordinator

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// lagPatience is how long a coordinator may take to reach the log entry that a task needs.
	lagPatience = 3 * time.Second
	// A keeper has taskPatience for a task, and a second more for each slowestTaskBytes that it reads.
	taskPatience     = 15 * time.Second
	slowestTaskBytes = 2 << 20
)

// keeper returns this coordinator's.
func (c *Coordinator) keeper() keeper.Keeper {
	return keeper.Keeper{Store: c.host.Store(), Objects: coreObjects{c}, Goroutines: 2 * runtime.GOMAXPROCS(0)}
}

// DoTask is a [keeper.Handler], for the leader's tasks.
func (c *Coordinator) DoTask(ctx context.Context, task *keeper.Task) ([]keeper.Outcome, error) {
	ctx, stop := context.WithTimeout(ctx, lagPatience)
	defer stop()
	for c.host.Status().Applied < task.Applied {
		if !wait.For(ctx, time.Millisecond) {
			return nil, errors.New("it lags behind the log")
		}
	}
	if err := CheckDisks(task, c.host.Status()); err != nil {
		return nil, err
	}
	return c.keeper().Do(task), nil
}

// CheckDisks refuses a task that would have a coordinator count its majority among other disks than the leader does.
func CheckDisks(task *keeper.Task, own replica.Status) error {
	if task.Product.MayPut() && !task.WordOnly && !slices.Equal(task.Disks, diskIDs(own)) {
		return errors.New("it has not heard of a change of coordinators")
	}
	return nil
}

// ask is a [keeper.Ask].
func (c *Coordinator) ask(name string, task *keeper.Task) func() ([]keeper.Outcome, error) {
	var outcomes []keeper.Outcome
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if name == c.objects.Name {
			outcomes = c.keeper().Do(task)
		} else {
			outcomes, err = c.call(name, task)
		}
	}()
	return func() ([]keeper.Outcome, error) {
		<-done
		return outcomes, err
	}
}

// call gives up as soon as the log no longer hears the other coordinator.
func (c *Coordinator) call(name string, task *keeper.Task) ([]keeper.Outcome, error) {
	const poll = 100 * time.Millisecond
	address := c.addressOf(name)
	if address == "" {
		return nil, fmt.Errorf("%s is down", name)
	}
	ctx, stop := context.WithTimeout(c.running, taskPatience+time.Duration(task.InputBytes()/slowestTaskBytes)*time.Second)
	defer stop()
	go func() {
		defer stop()
		for wait.For(ctx, poll) {
			if c.addressOf(name) == "" {
				return
			}
		}
	}()
	return keeper.Call(ctx, c.peers, objects.URLOf(address, c.objects.TLS), task)
}

// addressOf returns "" unless the coordinator is heard.
func (c *Coordinator) addressOf(name string) string {
	for _, m := range c.host.Status().Members {
		if m.Name == name && m.Reachable {
			return m.Address
		}
	}
	return ""
}
