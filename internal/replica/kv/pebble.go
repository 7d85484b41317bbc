package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Pebble is a [Store]. It has no write-ahead log of its own: the Raft log is that. So a
// crash takes it back to its last flushed table, which is a whole number of batches.
type Pebble struct {
	pebbleReader
	db      *pebble.DB
	options *pebble.Options
	files   *summingFS
	// stuck is closed once background work has failed, so a flush may never end.
	stuck chan struct{}
	err   error

	stopReclaiming context.CancelFunc
	reclaiming     sync.WaitGroup
}

func pebbleOptions(cfg Config) *pebble.Options {
	const (
		cacheBytes = 32 << 20 // most values are read once, at sealing
		// Values past this go to blob files, which compactions do not rewrite.
		blobBytes = 1 << 10
		// Each block is one system call, and values are read in order.
		blockBytes = 32 << 10
		// Each file is synced, and the log's syncs wait behind those.
		fileBytes = 16 << 20
	)
	// There is room for keys and checkpoints too, so that the node flushes first, in its turn.
	tableBytes := max(cfg.FlushBytes*5/4, 1<<20)
	options := &pebble.Options{
		FS:                 cfg.FS,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble takes two memory tables out of this: one in use, and a spare.
		CacheSize:                   int64(cacheBytes + 2*tableBytes),
		MemTableSize:                uint64(tableBytes),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100, // a stall costs more than slower reads
		MaxOpenFiles:                1000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, min(4, runtime.GOMAXPROCS(0)/4)) },
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = max(fileBytes, int64(2<<20)<<level) // the second is Pebble's own
	}
	options.Levels[0].BlockSize = blockBytes // the other levels follow
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.DBCompressionFastest // votes shrink by a third
	})
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: blobBytes, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: time.Minute, TargetGarbageRatio: cfg.garbageRatio(),
		}
	}
	return options
}

// Open opens a store, which must exist unless create is set. failed hears once if its background work fails.
func Open(cfg Config, create bool, failed func(error)) (*Pebble, error) {
	s, dir := &Pebble{stuck: make(chan struct{})}, cfg.Dir
	var once sync.Once
	fail := func(err error) {
		once.Do(func() {
			s.err = pebbleError(dir, err)
			close(s.stuck)
			failed(s.err)
		})
	}
	options := pebbleOptions(cfg)
	options.ErrorIfNotExists, options.ErrorIfExists = !create, create
	_, options.ReadOnly = cfg.FS.(ReadOnlyFS)
	options.Logger = pebbleLogger{fail}
	options.EventListener = failureListener(fail)
	// Opening may end in Fatalf, and then never returns.
	opened, abandoned := make(chan error), make(chan struct{})
	go func() {
		err := s.open(dir, options)
		select {
		case opened <- err:
		case <-abandoned:
			if err == nil {
				s.Close()
			}
		}
	}()
	select {
	case <-s.stuck:
		close(abandoned)
		return nil, s.err
	case err := <-opened:
		if err == nil {
			return s, nil
		} else if create {
			return nil, fmt.Errorf("making %s: %w", dir, err)
		}
		return nil, openingError(dir, err)
	}
}

// failureListener tells fail of each error in Pebble's background work.
func failureListener(fail func(error)) *pebble.EventListener {
	report := func(err error) {
		const retryPause = 50 * time.Millisecond // Pebble has none, and would spin until it is closed
		fail(err)
		time.Sleep(retryPause)
	}
	return &pebble.EventListener{
		BackgroundError: report,
		// A rewrite's error never becomes a background error.
		BlobFileRewriteEnd: func(rewrite pebble.BlobFileRewriteInfo) {
			if rewrite.Err != nil && !errors.Is(rewrite.Err, pebble.ErrCancelledCompaction) {
				report(rewrite.Err)
			}
		},
		DataCorruption: func(pebble.DataCorruptionInfo) {}, // the reader or the work that met it reports it
	}
}

func (s *Pebble) open(dir string, options *pebble.Options) (err error) {
	if options.ReadOnly {
		options.FS = mendingFS{options.FS, new(sync.Map)}
	} else {
		if err := mendManifests(options.FS, dir); err != nil {
			return err
		}
		options.FS = sparingFS{options.FS}
	}
	s.options, s.files = options, &summingFS{FS: options.FS, sums: map[string]*fileSum{}}
	options.FS = s.files
	if fs := guard(options, dir); options.ErrorIfNotExists {
		err = fs.findBlobs(options)
	} else {
		err = fs.MkdirAll(dir, 0o700) // Pebble would let all users read it
	}
	if err == nil {
		s.db, err = pebble.Open(dir, options)
		s.pebbleReader = pebbleReader{s.db, dir}
	}
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stopReclaiming = stop
	if !options.ReadOnly {
		removeStraySpares(s.files.FS, dir) // only now, since the store may have needed a missing file
		s.reclaiming.Go(func() { s.keepReclaiming(ctx, options) })
	}
	return nil
}

// Close implements [Store].
func (s *Pebble) Close() error {
	s.stopReclaiming()
	s.reclaiming.Wait()
	return s.db.Close()
}

// openingError takes any failure for damage, unless the system has refused something.
func openingError(dir string, err error) error {
	if errors.Is(err, ErrDamaged) {
		return err
	}
	if errno, refused := errors.AsType[syscall.Errno](err); refused && errno != syscall.ENOENT && !wal.Unreadable(err) {
		return fmt.Errorf("opening %s: %w", dir, err)
	}
	return damagedFile(dir, err)
}

// pebbleError names the file, and marks wrong data as damage.
func pebbleError(dir string, err error) error {
	switch info := pebble.ExtractDataCorruptionInfo(err); {
	case err == nil || errors.Is(err, ErrDamaged):
		return err
	case info != nil:
		return damagedFile(info.Path, info.Details)
	case pebble.IsCorruptionError(err):
		return damagedFile(dir, err)
	}
	return fmt.Errorf("%s: %w", dir, err)
}

func damagedFile(path string, err error) error {
	firstLine, _, _ := strings.Cut(err.Error(), "\n")
	return fmt.Errorf("%s is %w: %s", path, ErrDamaged, firstLine)
}

type pebbleLogger struct{ fail func(error) }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf may not return. The host stops without waiting for this goroutine.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.fail(fmt.Errorf(format, args...))
	select {}
}

// NewBatch implements [Store].
func (s *Pebble) NewBatch() Batch { return pebbleBatch{s.db.NewBatch()} }

// Flush implements [Store].
func (s *Pebble) Flush() error {
	done, err := s.db.AsyncFlush()
	if err != nil {
		return pebbleError(s.dir, err)
	}
	select {
	case <-done:
	case <-s.stuck:
	}
	// Pebble tries a failed flush again, and a second sync proves nothing.
	select {
	case <-s.stuck:
		return s.err
	default:
		return nil
	}
}

// View implements [Store].
func (s *Pebble) View() View { return pebbleReader{s.db.NewSnapshot(), s.dir} }

// A pebbleBatch drops its changes' errors: only an indexed batch has any.
type pebbleBatch struct{ batch *pebble.Batch }

func (b pebbleBatch) Set(key, value []byte) { _ = b.batch.Set(key, value, nil) }
func (b pebbleBatch) Delete(key []byte)     { _ = b.batch.Delete(key, nil) }

func (b pebbleBatch) DeletePrefix(prefix []byte) {
	_ = b.batch.DeleteRange(prefix, afterPrefix(prefix), nil)
	b.Set(deletedKey(prefix), nil)
}

func (b pebbleBatch) Commit() error {
	return errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close())
}

// afterPrefix returns the lowest key above all with the prefix. Ours never start with 0xff.
func afterPrefix(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

type pebbleReader struct {
	reader pebble.Reader
	dir    string
}

func (r pebbleReader) Close() error { return r.reader.Close() }

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	value, closer, err := r.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, pebbleError(r.dir, err)
	}
	value = bytes.Clone(value)
	// Only closing tells that a blob file could not be read.
	if err := closer.Close(); err != nil {
		return nil, pebbleError(r.dir, err)
	}
	return value, nil
}

func (r pebbleReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r pebbleReader) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) (err error) {
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: afterPrefix(prefix)})
	if err != nil {
		return pebbleError(r.dir, err)
	}
	defer func() { // visit may panic
		if closing := iterator.Close(); err == nil {
			err = pebbleError(r.dir, closing)
		}
	}()
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			err = pebbleError(r.dir, err)
		} else {
			err = visit(iterator.Key(), value)
		}
	}
	return err
}
