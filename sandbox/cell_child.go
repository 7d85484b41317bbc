package sandbox

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"math"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox/internal/child"
)

// A servedRun is one run, as the cell holds it.
type servedRun struct {
	link    *child.Link
	number  uint64
	gate    Gate
	cancel  context.CancelFunc
	answers chan readAnswer
}

type readAnswer struct {
	kind  orderKind
	parts [][]byte
}

type servedRunKey struct{}

// serveRuns is the life of a cell. It ends when the parent closes the link, or dies.
func serveRuns(link *child.Link) error {
	program, err := openCell(link)
	if err != nil {
		return link.Send(welcome{Error: err.Error()})
	}
	var greeting welcome
	if err := child.Confine(); err != nil {
		greeting.Unconfined = err.Error()
	}
	if err := link.Send(greeting); err != nil {
		return err
	}
	go debug.FreeOSMemory() // of the code, which the engine has copied

	var runs sync.Map
	for {
		var o order
		parts, err := link.Receive(&o, math.MaxUint64)
		if err != nil {
			return err
		}
		if run, ok := runs.Load(o.Run); ok {
			run.(*servedRun).obey(o.Kind, parts)
		} else if o.Kind == orderRun {
			ctx, cancel := context.WithCancel(context.Background())
			run := &servedRun{link: link, number: o.Run, cancel: cancel, answers: make(chan readAnswer)}
			runs.Store(o.Run, run)
			go func() {
				defer runs.Delete(o.Run)
				defer cancel()
				kind, parts := run.compute(context.WithValue(ctx, servedRunKey{}, run), program, o)
				_ = link.Send(report{Run: o.Run, Kind: kind}, parts...) // Receive finds a dead parent
			}()
		}
	}
}

func openCell(link *child.Link) (*Program, error) {
	var first opening
	parts, err := link.Receive(&first, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	set := &parentInputs{link: link}
	if err := gob.NewDecoder(bytes.NewReader(parts[0])).Decode(&set.cellJob); err != nil {
		return nil, err
	}
	set.pages = newInputPages(set.Contract, set.Listings)
	kernel, err := first.Engine.open(parts[1])
	if err != nil {
		return nil, err
	}
	return newProgram(set.Contract, kernel, set, func(context.Context) (Runner, error) { return nil, errNeedsSpare }), nil
}

func (r *servedRun) compute(ctx context.Context, program *Program, o order) (_ reportKind, parts [][]byte) {
	opts, began, size := RunOptions{Timeout: o.Timeout, Gate: &r.gate}, time.Now(), 0
	opts.Room = func(outBytes uint64) error {
		_, err := r.request(ctx, report{Kind: reportRoom, Length: outBytes})
		return err
	}
	for i := range min(o.Count, child.MaxParts/uint64(2+len(program.contract.Outputs))) {
		result, err := program.Run(ctx, o.Shard+i, opts)
		if err != nil && i == 0 {
			return encodeEnd(result.Log, err)
		} else if err != nil {
			break
		}
		for _, part := range append([][]byte{result.Log}, result.Outputs...) {
			parts, size = append(parts, part), size+len(part)
		}
		if size > maxBatchBytes || time.Since(began) > 2*batchTime {
			break
		}
		opts.Timeout = earlyTimeout(o.Timeout)
	}
	return reportOutputs, parts
}

func (r *servedRun) obey(kind orderKind, parts [][]byte) {
	switch kind {
	case orderCancel:
		r.cancel()
	case orderSuspend, orderResume:
		r.gate.set(kind == orderSuspend)
	default:
		r.answers <- readAnswer{kind, parts}
	}
}

// request waits for the parent, which answers even a run that is cancelled, and takes no other report from it until then.
func (r *servedRun) request(ctx context.Context, asked report) ([]byte, error) {
	asked.Run = r.number
	if err := r.link.Send(asked); err != nil {
		return nil, err
	}
	for {
		switch answer := <-r.answers; answer.kind {
		case orderData:
			return answer.parts[0], nil
		case orderNoData:
			return nil, errors.New("the parent refused")
		default:
			inputs.SetWaiting(ctx, answer.kind == orderWait)
		}
	}
}

// parentInputs reads inputs by asking the parent.
type parentInputs struct {
	cellJob
	link  *child.Link
	pages *inputPages
}

func (s *parentInputs) Files(input int) []inputs.File { return s.Listings[input] }

func (s *parentInputs) NewReader() inputs.Reader { return &parentReader{parentInputs: s} }

// A parentReader reads ahead, since C reads a file a KiB at a time and each question costs tens of
// microseconds. It asks for no more ahead than was just read in a row, as that may have to be downloaded.
type parentReader struct {
	*parentInputs
	// For the few inputs that a shard reads side by side.
	windows [4]window
}

// A window is what the parent last sent of an input.
type window struct {
	input  int
	offset uint64
	data   []byte
}

func (w *window) end() uint64 { return w.offset + uint64(len(w.data)) }

func (r *parentReader) Release() { clear(r.windows[:]) }

func (r *parentReader) ReadAt(ctx context.Context, input int, p []byte, offset uint64) error {
	w := &r.windows[input%len(r.windows)]
	for len(p) > 0 {
		var data []byte
		if w.input == input && offset >= w.offset && offset < w.end() {
			data = w.data[offset-w.offset:]
		} else if data = r.pages.from(input, offset); data == nil {
			if err := r.move(ctx, w, input, offset, uint64(len(p))); err != nil {
				return err
			}
			continue
		}
		n := copy(p, data)
		p, offset = p[n:], offset+uint64(n)
	}
	return nil
}

// move fills a window with whole pages of one file, from the one that holds offset.
func (r *parentReader) move(ctx context.Context, w *window, input int, offset, length uint64) error {
	if w.input == input && offset == w.end() {
		length = max(length, 2*uint64(len(w.data)))
	}
	start, fileEnd := r.pages.find(input, offset)
	pages := (offset - start + length + inputPageBytes - 1) / inputPageBytes
	data, err := ctx.Value(servedRunKey{}).(*servedRun).request(ctx,
		report{Kind: reportRead, Input: input, Offset: start, Length: min(pages*inputPageBytes, maxReadBytes, fileEnd-start)})
	if err != nil {
		return err
	}
	r.pages.offer(input, start, data)
	r.link.Recycle(w.data)
	*w = window{input, start, data}
	return nil
}
