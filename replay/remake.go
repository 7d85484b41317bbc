package replay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/memo"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// The latest shards' files stay in memory. A file that had to be made twice is then kept in a temporary folder,
// so a job that reads each file once uses no disk, and one that reads them over and over does not run them over and over.
const recentBytes, spillBytes = 256 << 20, 8 << 30

// ErrWrongFile says that a source does not make the file that its reader's contract names.
var ErrWrongFile = errors.New("its source does not make that file")

// A workshop makes an export's kept files again, as shards open them. So a part or a sample of a replay runs only the shards of the sources that it needs.
type workshop struct {
	engine sandbox.Engine
	reader *compute.Runner // whose timeout holds for all
	recent *memo.Cache[sourceShard, madeShard]

	mu      sync.Mutex
	runners map[*bundle.Recipe]func() (*compute.Runner, error)
	loaded  []*compute.Runner
	made    bitSet
	folder  string
	spilled uint64
}

type sourceShard struct {
	source *bundle.Recipe
	shard  uint64
}

// A madeShard has a file and a digest for each output that is kept.
type madeShard struct {
	files   [][]byte
	digests []contract.Digest
}

func (m madeShard) size() (bytes int) {
	for _, file := range m.files {
		bytes += cap(file) + 2*contract.DigestBytes
	}
	return bytes
}

// A bitSet holds shards, at a bit each if they are neighbours.
type bitSet map[sourceShard]uint64

func (b bitSet) has(s sourceShard) bool {
	return b[sourceShard{s.source, s.shard / 64}]>>(s.shard%64)&1 != 0
}
func (b bitSet) add(s sourceShard) { b[sourceShard{s.source, s.shard / 64}] |= 1 << (s.shard % 64) }

func newWorkshop(engine sandbox.Engine) *workshop {
	return &workshop{
		engine: engine, recent: memo.New[sourceShard](recentBytes, madeShard.size),
		runners: map[*bundle.Recipe]func() (*compute.Runner, error){}, made: bitSet{},
	}
}

func (w *workshop) load(r *bundle.Recipe) (*compute.Runner, error) {
	w.mu.Lock() // an export is not safe for concurrent use
	kernel, noKernel := r.Kernel()
	local, err := r.RemadeInputs(w.remake)
	w.mu.Unlock()
	if err = errors.Join(noKernel, err); err != nil {
		return nil, err
	}
	return compute.Load(w.engine, r.Contract, kernel, local.Set())
}

func (w *workshop) runner(source *bundle.Recipe) (*compute.Runner, error) {
	w.mu.Lock()
	get := w.runners[source]
	if get == nil {
		get = sync.OnceValues(func() (*compute.Runner, error) {
			runner, err := w.load(source)
			if err == nil {
				w.locked(func() { w.loaded = append(w.loaded, runner) })
			}
			return runner, err
		})
		w.runners[source] = get
	}
	w.mu.Unlock()
	return get()
}

func (w *workshop) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *workshop) close() {
	for _, runner := range w.loaded {
		runner.Close()
	}
	_ = os.RemoveAll(w.folder)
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
			made, err := w.shard(ctx, s)
			if err != nil {
				return err
			} else if got := made.digests[output]; got != want {
				return fmt.Errorf("%w: it makes %d bytes with the hash %.12s…, not %d with %.12s…", ErrWrongFile, got.Size, got.Hash, want.Size, want.Hash)
			}
			w.locked(func() { proved.add(s) })
			return nil
		},
		Read: func(ctx context.Context, file uint64, p []byte, within uint64) error {
			made, err := w.shard(ctx, sourceShard{source, file})
			if err == nil {
				copy(p, made.files[output][min(within, made.digests[output].Size):])
			}
			return err
		},
	}
}

func (w *workshop) shard(ctx context.Context, s sourceShard) (madeShard, error) {
	inputs.SetWaiting(ctx, true)
	defer inputs.SetWaiting(ctx, false)
	return w.recent.Get(ctx, s, func() (made madeShard, err error) {
		again, folder := false, ""
		w.locked(func() { again, folder = w.made.has(s), w.folder })
		if again && folder != "" {
			made.files = unspill(spillPath(folder, s), len(s.source.Contract.Outputs))
		}
		if made.files == nil {
			// The caller is inside an engine, whose thread's stack is its own.
			var running sync.WaitGroup
			running.Go(func() { made.files, err = w.run(ctx, s) })
			if running.Wait(); err != nil {
				return made, err
			}
			if w.locked(func() { w.made.add(s) }); again {
				w.spill(s, made.files)
			}
		}
		for _, file := range made.files {
			made.digests = append(made.digests, contract.DigestOf(file))
		}
		return made, nil
	})
}

// run does not wrap a shard's failure or timeout, which would pass for the reader's own.
func (w *workshop) run(ctx context.Context, s sourceShard) ([][]byte, error) {
	runner, err := w.runner(s.source)
	if err != nil {
		return nil, err
	}
	files, err := compute.ShardFiles(ctx, runner.Program, runner.Contract, s.shard, w.reader.Timeout)
	if failure, failed := errors.AsType[*compute.Failure](err); failed {
		return nil, fmt.Errorf("%w: its %s", ErrWrongFile, failure.Error())
	} else if timeout, late := errors.AsType[*compute.Timeout](err); late {
		return nil, errors.New("its source's " + timeout.Error())
	}
	return files, err
}

func spillPath(folder string, s sourceShard) string {
	return filepath.Join(folder, fmt.Sprint(filepath.Base(s.source.Folder), "-", s.shard))
}

// spill passes over a disk that is full: the shard is then run again.
func (w *workshop) spill(s sourceShard, files [][]byte) {
	var e contract.Encoder
	for _, file := range files {
		e.Text(string(file))
	}
	e.Hash(contract.HashOf(e))
	const leastFileBytes = 4 << 10
	folder := ""
	w.locked(func() {
		if w.folder == "" {
			w.folder, _ = os.MkdirTemp("", "tidepool-replay-")
		}
		if w.spilled += uint64(len(e)) + leastFileBytes; w.spilled <= spillBytes {
			folder = w.folder
		}
	})
	if folder != "" && os.WriteFile(spillPath(folder, s), e, 0o600) != nil {
		_ = os.Remove(spillPath(folder, s))
	}
}

// unspill returns nil unless the files are as they were written.
func unspill(path string, outputs int) (files [][]byte) {
	data, _ := os.ReadFile(path)
	d := contract.Decoder{Rest: data}
	for range outputs {
		files = append(files, []byte(d.Text()))
	}
	if written := data[:len(data)-len(d.Rest)]; d.Hash() != contract.HashOf(written) {
		return nil
	}
	return files
}
