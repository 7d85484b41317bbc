package flood

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Store is a folder of the floods that this machine has solved. Any part of it may be deleted between runs.
//
// It has a folder for each job's stem, with each shard's file and the values of some blocks of shards.
type Store string

const (
	// StoreVariable names another folder for the user's store.
	StoreVariable = "TIDEPOOL_FLOODS"
	// A store is trimmed to storeBytes, but for what has been used within recentUse, which a run may yet price.
	storeBytes, recentUse = 20 << 30, 24 * time.Hour
)

// UserStore returns the one that all of a user's studies share, or none if that cannot be written.
func UserStore() Store {
	dir := os.Getenv(StoreVariable)
	if cache, err := os.UserCacheDir(); dir == "" && err == nil {
		dir = filepath.Join(cache, "tidepool", "floods")
	}
	if os.MkdirAll(dir, 0o700) != nil {
		return ""
	}
	trial, err := os.MkdirTemp(dir, ".trial")
	if err != nil || os.Remove(trial) != nil {
		return ""
	}
	return Store(dir)
}

// stemTurns has a turn for each of a store's folders, so that two jobs of one contract are computed once.
var stemTurns sync.Map

// runKept is Run for a job that keeps its floods. It solves only the shards that the store lacks.
func (l Local) runKept(ctx context.Context, job *Job) error {
	store := cmp.Or(l.Store, Store(job.note(filepath.Join("..", "floods.cache"))))
	room := int64(storeBytes)
	if !job.keepsWater() { // losses stay in their study's folder
		store, room = Store(job.note("parts.cache")), 0
	}
	folder := storedJob{filepath.Join(string(store), job.stem()), job.File.Contract, job.stem(), job.keptOutput()}
	job.stored = folder.path
	turn, _ := stemTurns.LoadOrStore(folder.path, make(chan struct{}, 1))
	select {
	case turn.(chan struct{}) <- struct{}{}:
		defer func() { <-turn.(chan struct{}) }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := os.MkdirAll(folder.path, 0o755); err != nil {
		return err
	}
	folder.touch()
	values := reduce.NewFolder(job.File.Contract, 0)
	for more := !l.Afresh; more; {
		more = folder.addNext(ctx, values)
	}
	if values.Next() < job.File.Contract.Shards {
		store.trim(room)
		if err := l.withRunner(ctx, job, values.Next(), func(runner *compute.Runner) error { return folder.solveRest(ctx, job, runner, values) }); err != nil {
			return err
		}
	}
	root, err := values.Value()
	if err != nil {
		return err
	}
	job.Result = client.Computed(job.File.Name, job.File.Contract, root)
	return job.KeptIn(folder.path)
}

// A storedJob is one of a store's folders, as a job sees it.
type storedJob struct {
	path         string
	terms        *contract.Contract
	stem, output string
}

const anyLevel = 63

func (s storedJob) touch() { _ = os.Chtimes(s.path, time.Now(), time.Now()) } // or it is only trimmed sooner

func (s storedJob) pathOf(block reduce.Block) string {
	return filepath.Join(s.path, fmt.Sprint(block.Start, "-", block.End()))
}

// checksum shows that a value is whole, and of this job and block.
func (s storedJob) checksum(block reduce.Block, encoded []byte) []byte {
	sum := contract.HashOf(fmt.Appendln(nil, s.stem, block.Start, block.End(), contract.HashOf(encoded)))
	return sum[:]
}

// addNext adds the largest next block whose value and files are all sound, and reports whether there is one.
func (s storedJob) addNext(ctx context.Context, values *reduce.Folder) bool {
	if values.Next() == s.terms.Shards {
		return false
	}
	for level := int(reduce.Largest(values.Next(), s.terms.Shards, anyLevel).Level); level >= 0; level-- {
		block := reduce.Block{Start: values.Next(), Level: uint8(level)}
		data, _ := os.ReadFile(s.pathOf(block))
		size := min(len(contract.Hash{}), len(data))
		if !slices.Equal(data[:size], s.checksum(block, data[size:])) {
			continue
		}
		value, err := reduce.Decode(s.terms, block, data[size:])
		files, unread := inputs.KeptFolder(filepath.Join(s.path, s.output)).Digests(ctx, block.Start, block.End())
		if cmp.Or(err, unread) == nil && contract.JoinAll(files) == value.Digest(s.terms.OutputIndex(s.output)) {
			return values.Add(block, value) == nil
		}
	}
	return false
}

// solveRest adds all further shards, and stores them.
func (s storedJob) solveRest(ctx context.Context, job *Job, runner *compute.Runner, values *reduce.Folder) error {
	var blocks []reduce.Block
	for start := values.Next(); start < s.terms.Shards; start = blocks[len(blocks)-1].End() {
		blocks = append(blocks, reduce.Largest(start, s.terms.Shards, anyLevel))
	}
	running, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	runner.Keep = func(output string, shard uint64, file []byte) error {
		err := compute.KeepIn(s.path)(output, shard, file)
		if shard == blocks[0].Start {
			watcher.Go(func() { s.watch(running, job) })
		}
		return err
	}
	err := runner.Blocks(ctx, blocks, func(i int, value *reduce.Value) error {
		encoded := value.Encode()
		return errors.Join(values.Add(blocks[i], value), atomicfile.Write(s.pathOf(blocks[i]), append(s.checksum(blocks[i], encoded), encoded...), 0o644))
	})
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return fmt.Errorf("%w; %s names another folder for the solved floods", err, StoreVariable)
	}
	return err
}

// watch looks at a running job's first files, and keeps other runs from trimming them.
func (s storedJob) watch(ctx context.Context, job *Job) {
	for looks := (pollTimer{wanted: job.interimFiles != nil, began: time.Now()}); ; {
		s.touch()
		looks.ifDue(func() {
			job.interimFiles(func(shard uint64) ([]byte, error) {
				return os.ReadFile(filepath.Join(s.path, s.output, strconv.FormatUint(shard, 10)))
			})
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second / 4):
		}
	}
}

var stemName = regexp.MustCompile(`^[0-9a-f]{32}$`)

// trim deletes the jobs that were used longest ago, until the rest take no more than some bytes. It passes over what it cannot read or delete.
func (s Store) trim(most int64) {
	var folders []fs.FileInfo
	entries, _ := os.ReadDir(string(s))
	for _, entry := range entries {
		_, notOurs := os.Stat(filepath.Join(string(s), entry.Name(), sim.WaterOutput))
		if notOurs != nil {
			_, notOurs = os.Stat(filepath.Join(string(s), entry.Name(), sim.PartsOutput))
		}
		if info, err := entry.Info(); cmp.Or(err, notOurs) == nil && stemName.MatchString(entry.Name()) {
			folders = append(folders, info)
		}
	}
	slices.SortFunc(folders, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	if len(folders) == 0 || time.Since(folders[len(folders)-1].ModTime()) < recentUse {
		return
	}
	for _, folder := range folders {
		path := filepath.Join(string(s), folder.Name())
		if most -= bytesIn(path); most < 0 && time.Since(folder.ModTime()) > recentUse {
			_ = os.RemoveAll(path)
		}
	}
}

func bytesIn(folder string) (bytes int64) {
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
