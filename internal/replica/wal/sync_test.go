package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A cachedFS fails a sync as Linux does: the data stays readable, but counts as
// clean, so no later sync writes it.
type cachedFS struct {
	vfs.FS
	failing bool
	// The offsets that a power cut would lose, and those that a sync would save, by file.
	unwritten, dirty map[string]map[int64]bool
}

type cachedFile struct {
	vfs.File
	fs   *cachedFS
	name string
}

func (c *cachedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if c.dirty[name] == nil {
		c.dirty[name], c.unwritten[name] = map[int64]bool{}, map[int64]bool{}
	}
	file, err := c.FS.OpenReadWrite(name, category)
	return cachedFile{file, c, name}, err
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	for i := range int64(len(data)) {
		f.fs.dirty[f.name][offset+i], f.fs.unwritten[f.name][offset+i] = true, true
	}
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) SyncData() error {
	defer clear(f.fs.dirty[f.name])
	if f.fs.failing {
		return syscall.EIO
	}
	for offset := range f.fs.dirty[f.name] {
		delete(f.fs.unwritten[f.name], offset)
	}
	return nil
}

func TestBatchThatOutlivesAFailedSyncIsMadeDurable(t *testing.T) {
	disk := &cachedFS{FS: vfs.NewMem(), unwritten: map[string]map[int64]bool{}, dirty: map[string]map[int64]bool{}}
	m := written(t, disk, "/log")
	l, _, err := Open(disk, "/log", small)
	must(t, errors.Join(err, l.Rotate([]byte(m.state))))
	m.entries = append(m.entries, &pb.Entry{Index: new(m.last() + 1), Term: new(uint64(1)), Data: []byte("data")})
	disk.failing = true
	if l.Append(m.entries[len(m.entries)-1:], []byte(m.state)) == nil {
		t.Fatal("a failed sync was not reported")
	}
	disk.failing = false

	// The process starts again, finds the entry, and may acknowledge it.
	l, found, err := Open(disk, "/log", small)
	if must(t, err); !m.matches(l, found.State) {
		t.Fatal("the entry was not found")
	}
	must(t, l.Rotate(found.State))
	for name, offsets := range disk.unwritten {
		if strings.HasSuffix(name, segmentSuffix) {
			rewrite(t, disk.FS, name, func(data []byte) []byte {
				for offset := range offsets {
					data[offset] = 0
				}
				return data
			})
		}
	}
	if l, found, err = Open(disk.FS, "/log", small); err != nil || !m.matches(l, found.State) {
		t.Errorf("after a power cut: %v, %v", found.Damage, err)
	}
}
