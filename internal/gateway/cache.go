package gateway

import (
	"container/list"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/disk"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cacheusers"
)

// recheckAfter bounds how long a file that has rotted on disk is served.
// Agents check hashes too, so rot costs time and never an answer.
const recheckAfter = 5 * time.Minute

// inUseFor is how long after its last use a file counts as one that agents are still fetching.
const inUseFor = time.Minute

// A fetchFunc returns a blob's bytes from an offset on, and how many those are.
type fetchFunc func(hash contract.Hash, offset int64) (body io.ReadCloser, size int64, err error)

// noRoom says that the disk cannot take a blob of so many bytes, since it is full or has failed.
type noRoom int64

func (noRoom) Error() string { return "the gateway's disk has no room for it" }

// A cache keeps blobs in files named by their hashes, and drops the least
// recently used. It syncs nothing, as it trusts no file that it has not hashed.
//
// A coordinator may share the disk. So the cache always leaves it twice its reserve,
// and keeps files that are not in use only while they take less than is free.
type cache struct {
	dir      string
	maxBytes int64
	users    *cacheusers.Users
	fetch    fetchFunc
	measure  func(dir string) (*disk.UsageStat, error)
	fault    atomic.Pointer[fs.PathError]

	mu      sync.Mutex
	entries map[contract.Hash]*entry
	byUse   list.List // of hashes, oldest first
	bytes   int64
	// booked is the part of bytes that is being written, and so may not show on the disk yet.
	booked int64
}

type entry struct {
	size    int64
	checked time.Time
	used    time.Time
	place   *list.Element
	// filling is set while one goroutine checks or fetches the file for all who want it.
	filling *filling
}

type filling struct {
	done   chan struct{}
	booked int64
	err    error
}

func openCache(dir string, maxBytes int64, fetch fetchFunc) (*cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	c := &cache{dir: dir, maxBytes: maxBytes, fetch: fetch, measure: disk.Usage, entries: map[contract.Hash]*entry{}}
	for _, file := range files {
		hash, notOurs := contract.ParseHash(file.Name())
		if info, err := file.Info(); notOurs == nil && err == nil {
			c.entries[hash] = &entry{size: info.Size(), place: c.byUse.PushBack(hash)}
			c.bytes += info.Size()
		}
	}
	c.users = cacheusers.Open(dir+".users", func(hash contract.Hash) bool { return c.entries[hash] != nil })
	c.trim()
	return c, nil
}

func (c *cache) path(hash contract.Hash) string { return filepath.Join(c.dir, hash.String()) }

// open returns a job's blob, after fetching it if need be. Giving up does not stop the fetch.
func (c *cache) open(ctx context.Context, job uint64, hash contract.Hash) (io.ReadSeekCloser, error) {
	return c.openFrom(ctx, job, hash, c.fetch)
}

// openFrom is open for a file that its hash alone does not fetch.
func (c *cache) openFrom(ctx context.Context, job uint64, hash contract.Hash, fetch fetchFunc) (io.ReadSeekCloser, error) {
	for ctx.Err() == nil {
		file, f := c.tryOpen(job, hash, fetch)
		if file != nil {
			return file, nil
		}
		select {
		case <-f.done:
			if size, tooLarge := errors.AsType[noRoom](f.err); tooLarge {
				return &uncachedBlob{fetch: fetch, hash: hash, size: int64(size)}, nil
			} else if f.err != nil {
				return nil, f.err
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (c *cache) tryOpen(job uint64, hash contract.Hash, fetch fetchFunc) (*os.File, *filling) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[hash]
	if e == nil {
		e = &entry{place: c.byUse.PushBack(hash)}
		c.entries[hash] = e
	}
	c.byUse.MoveToBack(e.place)
	e.used = time.Now()
	c.users.Note(hash, job)
	if e.filling == nil && time.Since(e.checked) < recheckAfter {
		if file, err := os.Open(c.path(hash)); err == nil {
			return file, nil
		}
	}
	if e.filling == nil {
		e.filling = &filling{done: make(chan struct{})}
		go c.fill(hash, e, fetch)
	}
	return nil, e.filling
}

func (c *cache) fill(hash contract.Hash, e *entry, fetch fetchFunc) {
	size, err := checkFile(c.path(hash), hash)
	if err != nil {
		size, err = c.download(hash, e, fetch)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resize(e, size)
	if err != nil {
		c.remove(hash)
	}
	c.booked -= e.filling.booked
	e.filling.err = err
	close(e.filling.done)
	e.filling, e.checked = nil, time.Now()
}

func (c *cache) download(hash contract.Hash, e *entry, fetch fetchFunc) (size int64, err error) {
	// A new file, since an agent may still be reading the old one.
	_ = os.Remove(c.path(hash))
	body, size, err := fetch(hash, 0)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if !c.book(e, size) {
		return 0, noRoom(size)
	}
	written, err := c.write(hash, body)
	if fault, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		c.fault.Store(fault)
		return 0, noRoom(size)
	} else if err == nil {
		c.fault.Store(nil)
	}
	return written, err
}

func (c *cache) write(hash contract.Hash, body io.Reader) (size int64, err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(c.path(hash), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(file, io.LimitReader(body, contract.MaxWholeInputBytes))
	file.Close() // a lost write shows in the hash
	if err != nil {
		return 0, err
	}
	return checkFile(c.path(hash), hash)
}

// trouble is empty unless the disk has failed the last file that was written.
func (c *cache) trouble() string {
	if fault := c.fault.Load(); fault != nil {
		return fmt.Sprintf("cannot write its cache (%v), so each of its agents' downloads comes from the leader", fault.Err)
	}
	return ""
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

// book makes room for a file that is about to be written. It drops no others if that would be in vain.
func (c *cache) book(e *entry, size int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resize(e, 0)
	room := c.room()
	if size > 0 && size > room+c.bytes-c.booked {
		return false
	}
	c.resize(e, size)
	e.filling.booked, c.booked = size, c.booked+size
	c.evict(room - size)
	return true
}

// trim gives the disk back to others as they come to need it.
func (c *cache) trim() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(c.room())
}

// dropFilesOf leaves those that are being fetched for the next time. It lets downloads in between, since a job may have very many files.
func (c *cache) dropFilesOf(job uint64) {
	for _, hash := range c.users.FilesOf(job) {
		c.mu.Lock()
		if e := c.entries[hash]; e != nil && e.filling == nil {
			c.remove(hash)
		}
		c.mu.Unlock()
	}
}

// room, resize, remove and evict need c.mu.

// room returns how many more bytes the cache may write, which can be less than none.
func (c *cache) room() int64 {
	const mostReserved, reservedShare = 2 << 30, 4
	usage, err := c.measure(c.dir)
	if err != nil || usage.Total == 0 {
		return c.maxBytes
	}
	return int64(usage.Free) - int64(min(mostReserved, usage.Total/reservedShare)) - c.booked
}

func (c *cache) resize(e *entry, size int64) { c.bytes, e.size = c.bytes-e.size+size, size }

func (c *cache) remove(hash contract.Hash) {
	_ = os.Remove(c.path(hash)) // whoever has it open reads on
	c.bytes -= c.entries[hash].size
	c.byUse.Remove(c.entries[hash].place)
	delete(c.entries, hash)
	c.users.Forget(hash)
}

func (c *cache) evict(room int64) {
	for next := c.byUse.Front(); next != nil; {
		hash := next.Value.(contract.Hash)
		e := c.entries[hash]
		if c.bytes <= c.maxBytes && room >= 0 && (c.bytes <= room || time.Since(e.used) < inUseFor) {
			return
		}
		if next = next.Next(); e.filling == nil {
			room += e.size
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
