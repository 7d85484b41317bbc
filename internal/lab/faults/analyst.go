package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// One job in keepOneIn stays until the end of the run, to be read again after many faults.
	keepOneIn = 10
	// One key in againOneIn is sent again after it has made a job. As many are given up after a refusal.
	againOneIn = 4
	// cancelWithin is about a job's life, so that some cancellations meet its end.
	cancelWithin = 3 * time.Second
)

// An analyst takes one job after another from submission to deletion.
type analyst struct {
	witness
	load   *load
	random *rand.Rand
	kinds  deck[string]
	// rest is the longest pause between jobs.
	rest   time.Duration
	orders int
	kept   []history.View
}

// work orders jobs until enough is closed, and sees the last one to its end.
func (a *analyst) work(ctx context.Context, enough <-chan struct{}) error {
	for wait.For(ctx, between(a.random, 0, a.rest)) {
		select {
		case <-enough:
			return nil
		default:
		}
		kind := a.kinds.draw(a.random)
		if err := a.study(ctx, drawJob(a.random, kind, a.newKey()), kind); err != nil {
			return err
		}
	}
	return nil
}

func (a *analyst) newKey() string {
	a.orders++
	return fmt.Sprint(a.load.name, "-", a.name, "-", a.orders)
}

func (a *analyst) study(ctx context.Context, job kernels.Job, kind string) error {
	file, order, err := prepare(ctx, job, kind)
	if err != nil {
		return err
	}
	options := client.SubmitOptions{Key: order.Key, Priority: a.random.Int32N(2)}
	id, made := a.place(ctx, order, history.Call{Op: history.Submit}, func(pool *client.Client) (client.Job, error) { return pool.Submit(ctx, file, options) })
	if !made {
		return nil
	}
	end := a.follow(ctx, id, kind)
	if kind == extended && end.State == client.Sealed {
		return a.extend(ctx, job, end)
	}
	a.putAway(ctx, end)
	return nil
}

// place submits an order until it has a job. It gives some up after a plain refusal, which must have made none.
func (a *analyst) place(ctx context.Context, order history.Order, call history.Call, send func(*client.Client) (client.Job, error)) (id string, made bool) {
	order.Flooder = a.flooder
	a.record.Add(history.Entry{Order: &order})
	call.Key = order.Key
	attempt := func() history.Call { return a.ask(call, send) }
	reply := attempt()
	if reply.Outcome == history.Refused && a.random.IntN(againOneIn) == 0 {
		return "", false
	}
	if reply.Outcome != history.OK || a.random.IntN(againOneIn) == 0 {
		reply = insist(ctx, attempt)
	}
	if reply.Outcome != history.OK {
		wait.For(ctx, time.Second)
		return "", false
	}
	return reply.Views[0].Job, true
}

// follow returns the job as it ended.
func (a *analyst) follow(ctx context.Context, id, kind string) history.View {
	a.load.board.add(id)
	defer a.load.board.remove(id)
	if kind == cancelled {
		wait.For(ctx, between(a.random, 0, cancelWithin))
		insist(ctx, func() history.Call { return a.about(ctx, history.Cancel, id, (*client.Client).Cancel) })
	}
	end := a.wait(ctx, id)
	if kind == screening && end.Outcome == history.OK {
		insist(ctx, func() history.Call { return a.about(ctx, history.Seal, id, (*client.Client).Seal) })
		end = a.wait(ctx, id)
	}
	if end.Outcome != history.OK {
		return history.View{}
	}
	return end.Views[0]
}

// extend makes a longer job of a sealed one. It deletes the shorter before it exports the longer, which must stand alone.
func (a *analyst) extend(ctx context.Context, job kernels.Job, shorter history.View) error {
	reused, most := job.Shards, uint64(usualShards)
	if job.Wet > 0 {
		most = mapShards
	}
	job.Name, job.Shards = a.newKey(), reused+1+a.random.Uint64N(most)
	_, order, err := prepare(ctx, job, extended)
	if err != nil {
		return err
	}
	order.Reused = reused
	id, made := a.place(ctx, order, history.Call{Op: history.Extend, Job: shorter.Job}, func(pool *client.Client) (client.Job, error) {
		return pool.Extend(ctx, shorter.Job, client.Extension{Shards: job.Shards, Key: order.Key})
	})
	var longer history.View
	if made {
		longer = a.follow(ctx, id, extended)
	}
	a.putAway(ctx, shorter)
	a.putAway(ctx, longer)
	return nil
}

func (a *analyst) putAway(ctx context.Context, job history.View) {
	if job.Job == "" {
		return
	}
	a.exportIfSealed(ctx, job)
	if a.random.IntN(keepOneIn) == 0 {
		a.kept = append(a.kept, job)
		return
	}
	insist(ctx, func() history.Call { return a.delete(ctx, job.Job) })
	a.about(ctx, history.Status, job.Job, (*client.Client).Status)
}

func (a *analyst) exportIfSealed(ctx context.Context, job history.View) {
	if job.State == client.Sealed {
		insist(ctx, func() history.Call { return a.export(ctx, job.Job) })
	}
}

// reread reads the kept jobs once more.
func (a *analyst) reread(ctx context.Context) {
	for _, job := range a.kept {
		a.wait(ctx, job.Job)
		a.exportIfSealed(ctx, job)
	}
}
