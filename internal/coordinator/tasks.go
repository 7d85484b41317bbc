package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// lagPatience is how long a coordinator may take to reach the log entry that a task needs.
const lagPatience = 3 * time.Second

// keeper returns this coordinator's.
func (c *Coordinator) keeper(ctx context.Context) keeper.Keeper {
	return keeper.ForTask(ctx, c.host.Store(), keeper.Within(ctx, c.objects), &c.dock)
}

// DoTask is for [keeper.Path].
func (c *Coordinator) DoTask(r *http.Request, task *keeper.Task) ([]keeper.Outcome, error) {
	if err := c.awaitApplied(r.Context(), task.Applied); err != nil {
		return nil, err
	}
	if err := c.roster().Check(task); err != nil {
		return nil, err
	}
	return c.keeper(c.objects.Unhurried(r.Context())).Do(task), nil
}

func (c *Coordinator) awaitApplied(ctx context.Context, index uint64) error {
	if c.host.Applied() >= index {
		return nil
	}
	lagging, stop := context.WithTimeout(ctx, lagPatience)
	defer stop()
	for c.host.Applied() < index {
		if !wait.For(lagging, time.Millisecond) {
			return errors.New("it lags behind the log")
		}
	}
	return nil
}

func (c *Coordinator) roster() keeper.Roster {
	return keeper.Roster{Disks: DiskIDs(c.host.Status()), Group: c.group()}
}

// Dock returns the handler for gateways' shipments.
func (c *Coordinator) Dock() http.Handler { return &c.dock }

// Greet answers the added keeper with a name.
func (c *Coordinator) Greet(name string, greeting keeper.Greeting) keeper.Roster {
	c.core.HearKeeper(name, greeting, time.Now())
	roster, status := c.roster(), c.host.Status()
	roster.Addresses = memberAddresses(status)
	// Until it serves, a leader may not know which pool it leads.
	notServing := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		roster.Origin = keeper.Origin{Founded: l.Pool().FirstEpoch, Epoch: l.Pool().Epoch}
		return nil
	})
	roster.Group.Leading = notServing == nil
	return roster
}

// AddedKeepers returns the greetings of those that are up, by name.
func (c *Coordinator) AddedKeepers() map[string]keeper.Greeting { return c.core.added.up(time.Now()) }

// run gives keepers more time from now on if no pair of them has had enough, as when many tasks share a slow link to the bucket.
func (c *Coordinator) run(chore *Chore) {
	usual := chore.task.Patience()
	c.pace.Do(c.running, usual, func(ctx context.Context) (tooSlow bool) {
		chore.Run(func(name string, task *keeper.Task) func() ([]keeper.Outcome, error) {
			return c.ask(chore, name, objects.Stretch(ctx, usual), task)
		})
		return len(chore.verdict.Silent) > 0 && chore.verdict.Plans[0].Err() != nil
	})
}

func (c *Coordinator) ask(chore *Chore, name string, patience time.Duration, task *keeper.Task) func() ([]keeper.Outcome, error) {
	var outcomes []keeper.Outcome
	var err error
	if shipments := task.Shipments(); len(shipments) > 0 {
		own := *task
		own.Ticket, task = rand.Uint64(), &own
		address := c.addressOf(name)
		c.stepper.post(func() { c.core.Ship(shipments, own.Ticket, name, address) })
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, stop := c.watchShipments(chore, name)
		defer stop()
		if name == c.objects.Name {
			outcomes = c.keeper(ctx).Do(task)
		} else {
			outcomes, err = c.call(ctx, name, patience, task)
		}
		if errors.Is(context.Cause(ctx), errCrawls) {
			err = errCrawls
		}
	}()
	return func() ([]keeper.Outcome, error) {
		<-done
		return outcomes, err
	}
}

var errCrawls = errors.New("a gateway's values come to it too slowly")

// watchShipments returns the context for one keeper's part in a chore. It ends if another keeper should take over.
func (c *Coordinator) watchShipments(chore *Chore, name string) (_ context.Context, stop func()) {
	ctx, leave := context.WithCancelCause(c.running)
	coming := slices.Sorted(maps.Keys(chore.task.Shipments())) // guarded as the core is
	review := time.AfterFunc(crawlsAfter(chore.task), func() {
		c.stepper.post(func() {
			if chore.noteCrawl(name, coming) {
				leave(errCrawls)
			}
		})
	})
	hear := func(news peer.News) {
		if news == peer.Moved {
			return
		}
		c.stepper.post(func() {
			coming = slices.DeleteFunc(coming, func(gateway uint64) bool { return news == keeper.Shipped(gateway) })
			if !errors.Is(context.Cause(ctx), errCrawls) { // or the next keeper needs the turn
				chore.hear(news)
			}
		})
	}
	return peer.Listening(ctx, hear), func() {
		review.Stop()
		leave(nil)
	}
}

// call gives up as soon as the keeper is no longer heard, or has given no news for patience.
func (c *Coordinator) call(asking context.Context, name string, patience time.Duration, task *keeper.Task) (outcomes []keeper.Outcome, err error) {
	const poll = 100 * time.Millisecond
	address := c.addressOf(name)
	if address == "" {
		return nil, fmt.Errorf("%s is down", name)
	}
	ctx, moved, stop := wait.WhileItMoves(asking, patience)
	defer stop()
	ctx = peer.Listening(ctx, func(news peer.News) {
		moved()
		peer.Tell(asking, news)
	})
	go func() {
		defer stop()
		for wait.For(ctx, poll) {
			if c.addressOf(name) == "" {
				return
			}
		}
	}()
	if err = c.peers.To(name).Call(ctx, address+keeper.Path, task, &outcomes); err == nil && len(outcomes) == 0 {
		err = errors.New("it gave no outcome")
	}
	return outcomes, err
}

// addressOf returns "" unless the keeper is heard.
func (c *Coordinator) addressOf(name string) string {
	for _, m := range c.host.Status().Members {
		if m.Name == name && m.Reachable {
			return m.Address
		}
	}
	return c.AddedKeepers()[name].Address
}
