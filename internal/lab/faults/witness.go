package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// retryPause keeps a client that is refused at once from filling the history.
const retryPause = 100 * time.Millisecond

// A witness is a real client that records each of its calls.
type witness struct {
	name string
	// flooder names its account, unless that is the one analyst's.
	flooder string
	user    *user
	record  *history.Recorder
}

// try makes one call. Only its time is the pool's: what the witness does with the reply comes after.
func (w witness) try(call history.Call, send func(*client.Client) ([]client.Job, error)) history.Call {
	pool := w.user.client()
	call.Client, call.Flooder, call.Began = w.name, w.flooder, w.record.Now()
	jobs, err := send(pool)
	for call.Op == history.Wait && w.user.isLapse(pool, err) { // its analyst waits on with the new config
		time.Sleep(retryPause)
		pool = w.user.client()
		jobs, err = send(pool)
	}
	call.Ended, call.Outcome = w.record.Now(), outcomeOf(call.Op, err)
	if call.Outcome == history.Other && w.user.isLapse(pool, err) {
		call.Outcome = history.Refused
	}
	if err != nil {
		call.Error = err.Error()
		return call
	}
	for _, job := range jobs {
		call.Views = append(call.Views, viewOf(job))
	}
	return call
}

func (w witness) note(call history.Call) history.Call {
	w.record.Add(history.Entry{Call: &call})
	return call
}

// ask records one call whose reply is a job.
func (w witness) ask(call history.Call, send func(*client.Client) (client.Job, error)) history.Call {
	return w.note(w.try(call, func(pool *client.Client) ([]client.Job, error) {
		job, err := send(pool)
		return []client.Job{job}, err
	}))
}

// about records one call of a method such as [client.Client.Status].
func (w witness) about(ctx context.Context, op history.Op, id string, method func(*client.Client, context.Context, string) (client.Job, error)) history.Call {
	return w.ask(history.Call{Op: op, Job: id}, func(pool *client.Client) (client.Job, error) { return method(pool, ctx, id) })
}

func (w witness) wait(ctx context.Context, id string) history.Call {
	return w.ask(history.Call{Op: history.Wait, Job: id}, func(pool *client.Client) (client.Job, error) { return pool.Wait(ctx, id, nil) })
}

func (w witness) delete(ctx context.Context, id string) history.Call {
	return w.note(w.try(history.Call{Op: history.Delete, Job: id}, func(pool *client.Client) ([]client.Job, error) { return nil, pool.Delete(ctx, id) }))
}

func (w witness) export(ctx context.Context, id string) history.Call {
	var file bytes.Buffer
	call := w.try(history.Call{Op: history.Export, Job: id}, func(pool *client.Client) ([]client.Job, error) { return nil, pool.Export(ctx, id, &file) })
	if call.Outcome == history.OK {
		call.Replay = replay(context.WithoutCancel(ctx), file.Bytes())
	}
	return w.note(call)
}

func (w witness) list(ctx context.Context) history.Call {
	return w.note(w.try(history.Call{Op: history.List}, func(pool *client.Client) (jobs []client.Job, err error) {
		for filter := (client.JobFilter{}); ; {
			page, err := pool.Jobs(ctx, filter)
			if jobs, filter.After = append(jobs, page.Jobs...), page.Next; err != nil || page.Next == "" {
				return jobs, err
			}
		}
	}))
}

// insist repeats a call until the pool answers it, or ctx ends.
func insist(ctx context.Context, attempt func() history.Call) history.Call {
	for {
		call := attempt()
		if call.Outcome != history.Refused && call.Outcome != history.Unknown || !wait.For(ctx, retryPause) {
			return call
		}
	}
}

// outcomeOf reads an error as docs/api.md says to.
func outcomeOf(op history.Op, err error) history.Outcome {
	if err == nil {
		return history.OK
	}
	_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
	_, network := errors.AsType[net.Error](err)
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case unknown, errors.Is(err, context.Canceled):
		return history.Unknown
	case errors.Is(err, client.ErrUnavailable):
		return history.Refused
	case refused && refusal.Status == http.StatusNotFound:
		return history.Gone
	case refused && refusal.Status == http.StatusConflict:
		return history.Conflict
	case refused && refusal.Status == http.StatusLocked:
		return history.Halted
	case op == history.Export && (network || errors.Is(err, io.ErrUnexpectedEOF)): // a download that broke part way
		return history.Unknown
	}
	return history.Other
}
