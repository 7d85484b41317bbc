package gateway

import (
	"container/list"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// recheckAfter bounds how long a file that has rotted on disk is served.
// Agents check hashes too, so rot costs time and never an answer.
const recheckAfter = 5 * time.Minute

// A fetchFunc writes a blob into file. It calls makeRoom before it writes much.
type fetchFunc func(hash contract.Hash, file *os.File, makeRoom func(size int64)) error

// A cache keeps blobs in files named by their hashes, and drops the least
// recently used. It syncs nothing, as it trusts no file that it has not hashed.
type cache struct {
	dir      string
	maxBytes int64
	fetch    fetchFunc

	mu      sync.Mutex
	entries map[contract.Hash]*entry
	byUse   list.List // of hashes, oldest first
	bytes   int64
}

type entry struct {
	size    int64
	checked time.Time
	place   *list.Element
	// filling is set while one goroutine checks or fetches the file for all who want it.
	filling *filling
}

type filling struct {
	done chan struct{}
	err  error
}

func openCache(dir string, maxBytes int64, fetch fetchFunc) (*cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	c := &cache{dir: dir, maxBytes: maxBytes, fetch: fetch, entries: map[contract.Hash]*entry{}}
	for _, file := range files {
		hash, notOurs := contract.ParseHash(file.Name())
		if info, err := file.Info(); notOurs == nil && err == nil {
			c.entries[hash] = &entry{size: info.Size(), place: c.byUse.PushBack(hash)}
			c.bytes += info.Size()
		}
	}
	c.evict()
	return c, nil
}

func (c *cache) path(hash contract.Hash) string { return filepath.Join(c.dir, hash.String()) }

// open returns the blob, after fetching it if need be. Giving up does not stop the fetch.
func (c *cache) open(ctx context.Context, hash contract.Hash) (*os.File, error) {
	for ctx.Err() == nil {
		file, f := c.tryOpen(hash)
		if file != nil {
			return file, nil
		}
		select {
		case <-f.done:
			if f.err != nil {
				return nil, f.err
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (c *cache) tryOpen(hash contract.Hash) (*os.File, *filling) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[hash]
	if e == nil {
		e = &entry{place: c.byUse.PushBack(hash)}
		c.entries[hash] = e
	}
	c.byUse.MoveToBack(e.place)
	if e.filling == nil && time.Since(e.checked) < recheckAfter {
		if file, err := os.Open(c.path(hash)); err == nil {
			return file, nil
		}
	}
	if e.filling == nil {
		e.filling = &filling{done: make(chan struct{})}
		go c.fill(hash, e)
	}
	return nil, e.filling
}

func (c *cache) fill(hash contract.Hash, e *entry) {
	size, err := checkFile(c.path(hash), hash)
	if err != nil {
		size, err = c.download(hash, e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resize(e, size)
	if err != nil {
		c.remove(hash)
	}
	e.filling.err = err
	close(e.filling.done)
	e.filling, e.checked = nil, time.Now()
}

func (c *cache) download(hash contract.Hash, e *entry) (size int64, err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return 0, err
	}
	// A new file, since an agent may still be reading the old one.
	_ = os.Remove(c.path(hash))
	file, err := os.OpenFile(c.path(hash), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	err = c.fetch(hash, file, func(size int64) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.resize(e, size)
	})
	file.Close() // a lost write shows in the hash
	if err != nil {
		return 0, err
	}
	return checkFile(c.path(hash), hash)
}

func checkFile(path string, want contract.Hash) (size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sum := sha256.New()
	if size, err = io.Copy(sum, file); err != nil {
		return 0, err
	}
	if contract.Hash(sum.Sum(nil)) != want {
		return 0, fmt.Errorf("%s does not have its hash", path)
	}
	return size, nil
}

// resize, remove and evict need c.mu.

func (c *cache) resize(e *entry, size int64) {
	c.bytes, e.size = c.bytes-e.size+size, size
	c.evict()
}

func (c *cache) remove(hash contract.Hash) {
	_ = os.Remove(c.path(hash)) // whoever has it open reads on
	c.bytes -= c.entries[hash].size
	c.byUse.Remove(c.entries[hash].place)
	delete(c.entries, hash)
}

func (c *cache) evict() {
	for next := c.byUse.Front(); next != nil && c.bytes > c.maxBytes; {
		hash := next.Value.(contract.Hash)
		next = next.Next()
		if c.entries[hash].filling == nil {
			c.remove(hash)
		}
	}
}

// wait returns once the fills that are under way have ended.
func (c *cache) wait() {
	c.mu.Lock()
	var fills []*filling
	for _, e := range c.entries {
		if e.filling != nil {
			fills = append(fills, e.filling)
		}
	}
	c.mu.Unlock()
	for _, f := range fills {
		<-f.done
	}
}
