package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox/internal/child"
)

// cancelGrace is how long a cell has to stop a run, before it is killed.
const cancelGrace = 5 * time.Second

// cell is the parent's end of one. It believes nothing that the child says, beyond its job's answers.
type cell struct {
	process    *child.Process
	contract   *contract.Contract
	inputs     inputs.Set
	unconfined string

	lastRun atomic.Uint64
	runs    sync.Map // of each run's number to its chan message
	closed  atomic.Bool
	dead    chan struct{}
}

type message struct {
	report
	parts [][]byte
}

func startCell(ctx context.Context, e Engine, c *contract.Contract, code []byte, set inputs.Set) (*cell, error) {
	job := cellJob{Contract: c}
	for i := range c.Inputs {
		job.Listings = append(job.Listings, set.Files(i))
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(job); err != nil {
		return nil, err
	}
	process, err := child.Start(runRole, fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = process.End() })()
	var answer welcome
	_ = process.Send(opening{e}, encoded.Bytes(), code) // if the child has died, Receive fails too
	if _, err := process.Receive(&answer, maxReadBytes); err != nil || answer.Error != "" {
		if ended := process.End(); err != nil {
			return nil, cmp.Or(ctx.Err(), crashed(ended))
		}
		return nil, errors.New(answer.Error)
	}
	started := &cell{process: process, contract: c, inputs: set, unconfined: answer.Unconfined, dead: make(chan struct{})}
	go started.listen()
	return started, nil
}

// listen hands each report to its run. A run has one report under way at most, so a cell that sends more is ended.
func (c *cell) listen() {
	defer close(c.dead)
	defer c.kill()
	for {
		var m message
		var err error
		if m.parts, err = c.process.Receive(&m.report, maxReportBytes); err != nil {
			return
		}
		reports, ok := c.runs.Load(m.Run)
		if !ok || !c.isSound(m) {
			return
		}
		select {
		case reports.(chan message) <- m:
		default:
			return
		}
	}
}

func (c *cell) isSound(m message) bool {
	switch m.Kind {
	case reportRead:
		if m.Input < 0 || m.Input >= len(c.contract.Inputs) {
			return false
		}
		size := c.contract.Inputs[m.Input].Size
		return m.Length <= min(size, maxReadBytes) && m.Offset <= size-m.Length
	case reportRoom:
		return m.Length <= MaxOutBytes
	case reportOutputs:
		return len(m.parts) > 0 && len(m.parts)%(1+len(c.contract.Outputs)) == 0
	}
	return len(m.parts) == 2
}

func (c *cell) kill() { _ = c.process.End() }

func (c *cell) isDead() bool {
	select {
	case <-c.dead:
		return true
	default:
		return false
	}
}

func (c *cell) Close() {
	c.closed.Store(true)
	c.kill()
	<-c.dead
}

// A remoteRun is one run, as the parent follows it.
type remoteRun struct {
	*cell
	number  uint64
	reader  inputs.Reader // made at the first read
	buffer  []byte
	refused error // why its last request was
}

// send ignores errors, since listen finds that the child has died.
func (r *remoteRun) send(kind orderKind, parts ...[]byte) {
	_ = r.process.Send(order{Run: r.number, Kind: kind}, parts...)
}

// run is as [lookahead] needs it.
func (c *cell) run(ctx context.Context, shard, count uint64, opts RunOptions) (results []Result, err error) {
	if err := cmp.Or(opts.Gate.Wait(ctx), ctx.Err()); err != nil {
		return []Result{{}}, err
	}
	r, reports := &remoteRun{cell: c, number: c.lastRun.Add(1)}, make(chan message, 1)
	c.runs.Store(r.number, reports)
	defer c.runs.Delete(r.number)
	defer r.release()

	_ = c.process.Send(order{Run: r.number, Kind: orderRun, Shard: shard, Count: count, Timeout: opts.Timeout})
	ended := make(chan struct{})
	defer close(ended)
	defer context.AfterFunc(ctx, func() { r.cancel(ended) })()

	end, alive := r.follow(ctx, reports, opts)
	if !alive {
		return []Result{{}}, r.explain(ctx, crashed(c.process.End()))
	} else if end.Kind != reportOutputs {
		result, err := decodeEnd(end.Kind, end.parts)
		return []Result{result}, r.explain(ctx, err)
	}
	for parts := range slices.Chunk(end.parts, 1+len(c.contract.Outputs)) {
		results = append(results, Result{Log: parts[0], Outputs: parts[1:]})
	}
	return results[:min(uint64(len(results)), count)], nil
}

// explain replaces a fault of the cell's with its cause, if that was ours.
func (r *remoteRun) explain(ctx context.Context, err error) error {
	switch {
	case !errors.Is(err, ErrHost):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case r.closed.Load():
		return hostError(errClosed)
	case r.refused != nil:
		return hostError(r.refused)
	}
	return err
}

func (r *remoteRun) cancel(ended <-chan struct{}) {
	defer time.AfterFunc(cancelGrace, r.kill).Stop()
	r.send(orderCancel)
	<-ended
}

func (r *remoteRun) follow(ctx context.Context, reports <-chan message, opts RunOptions) (end message, alive bool) {
	for suspended := false; ; {
		closed, changed := opts.Gate.watch()
		if closed != suspended {
			r.send(map[bool]orderKind{true: orderSuspend, false: orderResume}[closed])
			suspended = closed
		}
		select {
		case m := <-reports:
			switch {
			case m.Kind == reportRead:
				r.answer(r.read(ctx, m.report))
			case m.Kind != reportRoom:
				return m, true
			case opts.Room == nil:
				r.answer(nil, nil)
			default:
				r.answer(nil, opts.Room(m.Length))
			}
		case <-changed:
		case <-r.dead:
			return message{}, false
		}
	}
}

func (r *remoteRun) answer(data []byte, err error) {
	if r.refused = err; err != nil {
		r.send(orderNoData)
	} else {
		r.send(orderData, data)
	}
}

func (r *remoteRun) read(ctx context.Context, asked report) ([]byte, error) {
	if r.reader == nil {
		r.reader = r.inputs.NewReader()
	}
	if uint64(len(r.buffer)) < asked.Length {
		r.buffer = make([]byte, asked.Length)
	}
	ctx = inputs.OnWait(ctx, func(waiting bool) { r.send(map[bool]orderKind{true: orderWait, false: orderGoOn}[waiting]) })
	return r.buffer[:asked.Length], r.reader.ReadAt(ctx, asked.Input, r.buffer[:asked.Length], asked.Offset)
}

func (r *remoteRun) release() {
	if r.reader != nil {
		r.reader.Release()
	}
}
