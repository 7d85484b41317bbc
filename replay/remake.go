package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// ErrWrongFile says that a source does not make the file that its reader's contract names.
var ErrWrongFile = errors.New("its source does not make that file")

// A workshop makes an export's kept files again, as shards open them. So a part or a sample of a replay runs only the shards of the sources that it needs.
//
// A shard that waits for a file holds its memory and a thread, so the steps of a chain must not all wait for each other.
// Instead a source's shard that opens a missing file is ended, and starts again once that file is made. One that opens
// thousands cannot start again for each. So it waits after all, once it has started again 2^n times, where n shards
// already wait for it. The number that wait thus grows only with the logarithm of the files that one shard opens.
type workshop struct {
	reader  *compute.Runner // whose timeout holds for all
	runners *runners
	files   *fileStore

	mu     sync.Mutex
	making map[sourceShard]chan struct{} // each is closed at the end of the try
}

type sourceShard struct {
	source *bundle.Recipe
	shard  uint64
}

// A try is one start of a source's shard, which its context holds. The export's own shards have none, and always wait.
type try struct {
	waiters  int
	mustQuit bool
}

type tryKey struct{}

// A missingFile ends a shard that must not wait for it.
type missingFile struct{ sourceShard }

func (missingFile) Error() string { return "it is not made yet" }

func newWorkshop(engine sandbox.Engine) *workshop {
	w := &workshop{files: newFileStore(), making: map[sourceShard]chan struct{}{}}
	w.runners = newRunners(engine, w.remake)
	return w
}

func (w *workshop) close() {
	w.runners.close()
	w.files.close()
}

func (w *workshop) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// remake is a [bundle.RemakeFunc].
func (w *workshop) remake(input contract.Input, source *bundle.Recipe) inputs.Kept {
	output, proved := source.Contract.OutputIndex(input.Source.Output), bitSet{}
	return inputs.Kept{
		Prove: func(ctx context.Context, file uint64, want contract.Digest) error {
			s, done := sourceShard{source, file}, false
			if w.locked(func() { done = proved.has(s) }); done {
				return nil
			}
			made, err := w.open(ctx, s)
			if err != nil {
				return err
			} else if got := made.digests[output]; got != want {
				return fmt.Errorf("%w: it makes %d bytes with the hash %.12s…, not %d with %.12s…", ErrWrongFile, got.Size, got.Hash, want.Size, want.Hash)
			}
			w.locked(func() { proved.add(s) })
			return nil
		},
		Read: func(ctx context.Context, file uint64, p []byte, within uint64) error {
			return w.read(ctx, sourceShard{source, file}, output, p, within)
		},
		Discard: func(file uint64) { w.files.forget(sourceShard{source, file}) },
	}
}

// read tries more than once, since a file on disk may be damaged, or dropped at any time.
func (w *workshop) read(ctx context.Context, s sourceShard, output int, p []byte, within uint64) error {
	for triesLeft := 2; ; triesLeft-- {
		made, err := w.open(ctx, s)
		if err != nil {
			return err
		}
		if err = made.readAt(output, p, within); err == nil || triesLeft == 0 {
			return err
		}
		w.files.forget(s)
	}
}

// open returns a shard's files to the running shard whose context it is given.
func (w *workshop) open(ctx context.Context, s sourceShard) (made *madeShard, err error) {
	reader, _ := ctx.Value(tryKey{}).(try)
	if made = w.files.get(s); made != nil {
		return made, nil
	} else if reader.mustQuit {
		return nil, missingFile{s}
	}
	inputs.SetWaiting(ctx, true)
	defer inputs.SetWaiting(ctx, false)
	// Under ctx itself, the end of each wait of the source's would start the reader's clock again.
	detached, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	// The caller may be inside an engine, whose thread's stack is its own.
	var running sync.WaitGroup
	running.Go(func() { made, err = w.obtain(detached, s, reader.waiters+1) })
	running.Wait()
	return made, err
}

// obtain returns a shard's files, which one caller at a time tries to make.
func (w *workshop) obtain(ctx context.Context, s sourceShard, waiters int) (*madeShard, error) {
	for taken := w.claim(s); taken != nil; taken = w.claim(s) {
		select {
		case <-taken:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer w.release(s)
	if made := w.files.get(s); made != nil {
		return made, nil
	}
	endsChain := true // so a wait can lead to no other
	for _, origin := range s.source.Origins {
		endsChain = endsChain && len(origin.Origins) == 0
	}
	for restarts := 0; ; restarts++ {
		made, err := w.run(ctx, s, try{waiters, !endsChain && restarts>>waiters == 0}, w.reader.Timeout)
		missing, isMissing := errors.AsType[missingFile](err)
		if err == nil {
			w.runAhead(ctx, s)
			return made, nil
		} else if !isMissing {
			return nil, err
		}
		if _, err := w.obtain(ctx, missing.sourceShard, waiters); err != nil {
			return nil, err
		}
	}
}

// claim returns nil if the shard is now the caller's to make, and otherwise the end of another's try.
func (w *workshop) claim(s sourceShard) (taken <-chan struct{}) {
	w.locked(func() {
		if taken = w.making[s]; taken == nil {
			w.making[s] = make(chan struct{})
		}
	})
	return taken
}

func (w *workshop) release(s sourceShard) {
	w.locked(func() {
		close(w.making[s])
		delete(w.making, s)
	})
}

// runAhead runs the next shards for a moment, or each short shard of a long chain would load all its steps again.
// Any error is left for a shard that opens the file to find.
func (w *workshop) runAhead(ctx context.Context, s sourceShard) {
	end := time.Now().Add(w.runners.timeAhead(s.source))
	var err error
	for s.shard++; err == nil && s.shard < s.source.Contract.Shards; s.shard++ {
		left := time.Until(end)
		if left <= 0 {
			return
		}
		if w.claim(s) != nil {
			continue
		}
		if !w.files.wasMade(s) { // only once it is claimed, since another caller may be just finishing it
			_, err = w.run(ctx, s, try{mustQuit: true}, left)
		}
		w.release(s)
	}
}

// run does not wrap a shard's failure or timeout, which would pass for the reader's own.
func (w *workshop) run(ctx context.Context, s sourceShard, t try, timeout time.Duration) (*madeShard, error) {
	runner, done, err := w.runners.use(s.source)
	defer done()
	if err != nil {
		return nil, err
	}
	files, err := compute.ShardFiles(context.WithValue(ctx, tryKey{}, t), runner.Program, runner.Contract, s.shard, timeout)
	if failure, failed := errors.AsType[*compute.Failure](err); failed {
		return nil, fmt.Errorf("%w: its %s", ErrWrongFile, failure.Error())
	} else if timeout, late := errors.AsType[*compute.Timeout](err); late {
		return nil, errors.New("its source's " + timeout.Error())
	} else if err != nil {
		return nil, err
	}
	return w.files.put(s, files)
}
