package replay

import (
	"container/list"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/shirou/gopsutil/v4/disk"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	memoryBytes, firstDiskBytes = 256 << 20, 8 << 30
	// A shard counts as so much more in memory and on disk, which bounds the number of small ones.
	shardBytesInMemory, shardBytesOnDisk = 512, 32 << 10
	// mostRepeats is how often the average shard may run again for want of a disk. In a chain, each step multiplies that.
	mostRepeats = 3
	// The engines load each step's code through the temporary folder, so they keep a quarter of its room, up to enginesBytes.
	enginesBytes = 1 << 30
)

// A fileStore has the kept files that were used last, in memory and then in a temporary folder. Nobody can tell
// which file a shard will open next. So each that had to be made again raises the bound on that folder by its size,
// until what is in use fits: a job that reads each file once takes little disk, and no job runs its sources over and over.
type fileStore struct {
	mu            sync.Mutex
	memory, disk  level
	folder        string
	room          uint64
	diskFault     error
	made          bitSet
	firsts, again int
}

// A level holds shards' files in the order of their use.
type level struct {
	byUse               list.List // of *madeShard, oldest first
	places              map[sourceShard]*list.Element
	bytes, limit, extra uint64
}

// A madeShard has a file and a digest for each output. Nothing changes it.
type madeShard struct {
	sourceShard
	digests []contract.Digest
	bytes   uint64
	// It has either the files, or the start of their paths.
	files [][]byte
	path  string
}

// A bitSet holds shards, at a bit each if they are neighbours.
type bitSet map[sourceShard]uint64

func (b bitSet) has(s sourceShard) bool {
	return b[sourceShard{s.source, s.shard / 64}]>>(s.shard%64)&1 != 0
}
func (b bitSet) add(s sourceShard) { b[sourceShard{s.source, s.shard / 64}] |= 1 << (s.shard % 64) }

func newFileStore() *fileStore {
	return &fileStore{
		memory: level{places: map[sourceShard]*list.Element{}, limit: memoryBytes, extra: shardBytesInMemory},
		disk:   level{places: map[sourceShard]*list.Element{}, limit: firstDiskBytes, extra: shardBytesOnDisk},
		made:   bitSet{},
		room:   math.MaxUint64,
	}
}

func (f *fileStore) close() { _ = os.RemoveAll(f.folder) }

func (f *fileStore) wasMade(s sourceShard) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.made.has(s)
}

// get returns nil unless the store has the shard's files.
func (f *fileStore) get(s sourceShard) *madeShard {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range []*level{&f.memory, &f.disk} {
		if place := l.places[s]; place != nil {
			l.byUse.MoveToBack(place)
			return place.Value.(*madeShard)
		}
	}
	return nil
}

// forget drops files that were damaged on disk.
func (f *fileStore) forget(s sourceShard) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if place := f.disk.places[s]; place != nil {
		f.disk.take(place).removeFiles()
	}
}

func (f *fileStore) put(s sourceShard, files [][]byte) (*madeShard, error) {
	made := &madeShard{sourceShard: s, files: files}
	for _, file := range files {
		made.digests, made.bytes = append(made.digests, contract.DigestOf(file)), made.bytes+uint64(cap(file))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.made.has(s) {
		f.again++
		f.disk.limit += made.bytes + f.disk.extra
	} else {
		f.firsts++
		f.made.add(s)
	}
	if f.diskFault != nil && f.again > mostRepeats*f.firsts {
		return nil, fmt.Errorf("the earlier jobs' files need more room in the temporary folder: make some, or set TMPDIR (TMP on Windows) to another: %w", f.diskFault)
	}
	for f.memory.add(made); f.memory.isOverfull(); {
		f.spill(f.memory.takeOldest())
	}
	return made, nil
}

// spill gives up older files for a newer one, as far as the bound or a full disk demands.
func (f *fileStore) spill(made *madeShard) {
	for {
		err := f.write(made)
		if err == nil {
			break
		}
		if f.diskFault = err; f.disk.bytes == 0 {
			return
		}
		for goal := f.disk.bytes - min(f.disk.bytes, made.bytes+1); f.disk.bytes > goal; {
			f.disk.takeOldest().removeFiles()
		}
	}
	for f.disk.isOverfull() {
		f.disk.takeOldest().removeFiles()
	}
}

func (f *fileStore) write(made *madeShard) (err error) {
	if f.folder == "" {
		if f.folder, err = os.MkdirTemp("", "tidepool-replay-"); err != nil {
			return err
		}
		if usage, unknown := disk.Usage(f.folder); unknown == nil && usage.Total > 0 { // one with no limit has no size
			f.room = usage.Free - min(usage.Free/4, enginesBytes)
		}
	}
	if f.disk.bytes+made.bytes > f.room {
		return syscall.ENOSPC
	}
	written := *made
	written.files, written.path = nil, filepath.Join(f.folder, fmt.Sprint(filepath.Base(made.source.Folder), "-", made.shard, "-"))
	for output, file := range made.files {
		if len(file) == 0 {
			continue
		}
		if err := os.WriteFile(written.pathOf(output), file, 0o600); err != nil {
			written.removeFiles()
			return err
		}
	}
	f.disk.add(&written)
	return nil
}

func (l *level) add(made *madeShard) {
	if place := l.places[made.sourceShard]; place != nil {
		l.take(place)
	}
	l.places[made.sourceShard] = l.byUse.PushBack(made)
	l.bytes += made.bytes + l.extra
}

// isOverfull never holds for the newest alone.
func (l *level) isOverfull() bool { return l.bytes > l.limit && l.byUse.Len() > 1 }

func (l *level) takeOldest() *madeShard { return l.take(l.byUse.Front()) }

func (l *level) take(place *list.Element) *madeShard {
	made := l.byUse.Remove(place).(*madeShard)
	delete(l.places, made.sourceShard)
	l.bytes -= made.bytes + l.extra
	return made
}

func (m *madeShard) pathOf(output int) string { return fmt.Sprint(m.path, output) }

func (m *madeShard) removeFiles() {
	for output := range m.digests {
		_ = os.Remove(m.pathOf(output))
	}
}

// readAt checks nothing, since a shard's reader does.
func (m *madeShard) readAt(output int, p []byte, within uint64) error {
	if m.path == "" {
		copy(p, m.files[output][min(within, m.digests[output].Size):])
		return nil
	}
	file, err := os.Open(m.pathOf(output))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(p, int64(within))
	return err
}
