package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/edsrzf/mmap-go"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// partSuffix marks a download that has not finished, and can be resumed.
	partSuffix = ".part"
	// fetchAttempts in a row that bring no bytes end a download. Their waits outlast a fail-over.
	fetchAttempts = 6
	// A download that brings less than fetchStepBytes in fetchPatience starts again where it is.
	fetchStepBytes = 64 << 10
	fetchPatience  = 30 * time.Second
)

var errCacheFull = errors.New("the disk cap leaves no room")

// blob is a checked file, mapped read-only, so that all shards share its pages.
type blob struct {
	hash  contract.Hash
	bytes []byte
}

// cache keeps blobs in files named by their hashes, within a limit. It knows
// nothing but the folder and which blobs are open. One goroutine uses it at a time.
type cache struct {
	dir        string
	limitBytes func() uint64
	// makeRoom closes blobs that are open but idle, and reports whether there were any.
	makeRoom func() bool

	mu   sync.Mutex // guards only open, since any goroutine may close a blob
	open map[contract.Hash]int
}

// get returns a blob of at most maxBytes, downloading it if need be. It checks
// the hash every time, because a rotten file would make its volunteer a liar.
func (c *cache) get(ctx context.Context, source BlobSource, hash contract.Hash, maxBytes uint64) (blob, error) {
	if b, err := c.mapChecked(hash); err == nil {
		return b, nil
	}
	if err := c.download(ctx, source, hash, maxBytes); err != nil {
		return blob{}, fmt.Errorf("fetching %.12s: %w", hash, err)
	}
	return c.mapChecked(hash)
}

func (c *cache) path(hash contract.Hash) string { return filepath.Join(c.dir, hash.String()) }

func (c *cache) mapChecked(hash contract.Hash) (blob, error) {
	if hash == contract.HashOf(nil) {
		return blob{hash: hash}, nil // an empty file cannot be mapped
	}
	file, err := os.Open(c.path(hash))
	if err != nil {
		return blob{}, err
	}
	mapped, err := mmap.Map(file, mmap.RDONLY, 0)
	file.Close()
	if err == nil && contract.HashOf(mapped) != hash {
		err = errors.Join(fmt.Errorf("%.12s does not match its hash", hash), mapped.Unmap())
	}
	if err != nil {
		return blob{}, errors.Join(err, os.Remove(c.path(hash)))
	}
	_ = os.Chtimes(c.path(hash), time.Time{}, time.Now()) // only orders evictions
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[hash]++
	return blob{hash, mapped}, nil
}

func (c *cache) close(b blob) {
	if len(b.bytes) == 0 {
		return
	}
	_ = (*mmap.MMap)(&b.bytes).Unmap()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[b.hash]--; c.open[b.hash] == 0 {
		delete(c.open, b.hash)
	}
}

func (c *cache) download(ctx context.Context, source BlobSource, hash contract.Hash, maxBytes uint64) error {
	var waits backoff
	for failures := 1; ; failures++ {
		gained, err := c.extend(ctx, source, hash, maxBytes)
		if err == nil {
			return os.Rename(c.path(hash)+partSuffix, c.path(hash))
		}
		if gained > 0 {
			failures, waits = 0, backoff{}
		}
		_, onDisk := errors.AsType[*fs.PathError](err)
		if onDisk || failures == fetchAttempts || errors.Is(err, ErrNoBlob) || errors.Is(err, errCacheFull) {
			return err
		}
		if !wait.For(ctx, waits.after(0, err)) {
			return ctx.Err()
		}
	}
}

// extend adds what one request brings to a blob's partial file.
func (c *cache) extend(ctx context.Context, source BlobSource, hash contract.Hash, maxBytes uint64) (gained int64, err error) {
	part, err := os.OpenFile(c.path(hash)+partSuffix, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return 0, err
	}
	defer part.Close()
	had, err := part.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	// The last byte is fetched again, since a server refuses an empty range.
	offset := max(had-1, 0)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(fetchPatience, cancel)
	defer stalled.Stop()
	body, size, err := source.FetchBlob(ctx, hash, offset)
	if errors.Is(err, errNoResume) {
		return 0, errors.Join(err, part.Truncate(0))
	} else if err != nil {
		return 0, err
	}
	defer body.Close()
	if uint64(size) > maxBytes {
		return 0, fmt.Errorf("it has %d bytes, but may have %d", size, maxBytes)
	}
	if err := c.reserve(uint64(max(size-had, 0)), part.Name()); err != nil {
		return 0, err
	}
	for writer := io.NewOffsetWriter(part, offset); offset < size && err == nil; {
		var copied int64
		copied, err = io.CopyN(writer, body, min(size-offset, fetchStepBytes))
		offset += copied
		stalled.Reset(fetchPatience)
	}
	return offset - had, err
}

// reserve frees room for more bytes, keeping the file at spare.
func (c *cache) reserve(more uint64, spare string) error {
	for {
		err := c.evict(more, spare)
		if !errors.Is(err, errCacheFull) || !c.makeRoom() {
			return err
		}
	}
}

// evict deletes the files that were used longest ago, until more bytes fit.
func (c *cache) evict(more uint64, spare string) error {
	entries, err := os.ReadDir(c.dir)
	if err != nil {
		return err
	}
	var unused []fs.FileInfo
	needed, limit := more, c.limitBytes()
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		needed += uint64(info.Size())
		if !c.isOpen(info.Name()) && info.Name() != filepath.Base(spare) {
			unused = append(unused, info)
		}
	}
	slices.SortFunc(unused, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for ; needed > limit && len(unused) > 0; unused = unused[1:] {
		if err := os.Remove(filepath.Join(c.dir, unused[0].Name())); err != nil {
			return err
		}
		needed -= uint64(unused[0].Size())
	}
	if needed > limit {
		return fmt.Errorf("%w: %s of %s are needed", errCacheFull, humanize.IBytes(needed), humanize.IBytes(limit))
	}
	return nil
}

func (c *cache) isOpen(name string) bool {
	hash, err := contract.ParseHash(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	return err == nil && c.open[hash] > 0
}
