package poolsim

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk is a file system that forgets what was not synced. Unlike Pebble's own
// it draws from the world's dice, in a fixed order. It has only the calls that
// a node makes.
type disk struct {
	vfs.FS
	w             *world
	live, durable map[string]*inode
	// fuse is how many more changes succeed before the power fails, or unlit.
	fuse int
}

const unlit = -1

var errPower = errors.New("the power failed")

type inode struct {
	born   time.Time // stands for the number and change time of a real inode
	data   []byte
	synced int
}

func newDisk(w *world) *disk {
	return &disk{w: w, live: map[string]*inode{}, durable: map[string]*inode{}, fuse: unlit}
}

func (d *disk) newInode() *inode { return &inode{born: time.Unix(0, d.w.rand.Int64())} }

func (d *disk) change() error {
	if d.fuse == 0 {
		return errPower
	} else if d.fuse > 0 {
		d.fuse--
	}
	return nil
}

func (d *disk) names() []string { return slices.Sorted(maps.Keys(d.live)) }

// losePower keeps what was synced, and any part of the rest.
func (d *disk) losePower() {
	names := slices.AppendSeq(d.names(), maps.Keys(d.durable))
	slices.Sort(names)
	kept := map[string]*inode{}
	for _, name := range slices.Compact(names) {
		node, parent := pick(d.w, d.live[name], d.durable[name]), path.Dir(name)
		if node != nil && (parent == dataDir || kept[parent] != nil) {
			kept[name] = d.torn(node)
		}
	}
	d.live, d.durable = kept, maps.Clone(kept)
}

func (d *disk) torn(node *inode) *inode {
	somewhere := func() int { return node.synced + d.w.rand.IntN(len(node.data)-node.synced+1) }
	data := slices.Clone(node.data[:pick(d.w, node.synced, somewhere(), len(node.data))])
	if from, to := somewhere(), min(somewhere(), len(data)); from < to {
		clear(data[from:to]) // later blocks can land before earlier ones
	}
	return &inode{node.born, data, len(data)}
}

// image returns the disk as a snapshot of the whole device would keep it.
func (d *disk) image() *disk {
	image := newDisk(d.w)
	for name, node := range d.live {
		image.live[name] = &inode{node.born, slices.Clone(node.data), len(node.data)}
	}
	image.durable = maps.Clone(image.live)
	return image
}

// copied returns the disk as cp would keep it.
func (d *disk) copied() *disk {
	copied := d.image()
	for _, name := range copied.names() {
		copied.live[name].born = d.newInode().born
	}
	return copied
}

func (d *disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.change(); err != nil {
		return nil, err
	}
	d.live[name] = d.newInode()
	return d.Open(name)
}

func (d *disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if d.live[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{d: d, node: d.live[name]}, nil
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if d.live[name] == nil {
		return d.Create(name, category)
	}
	return d.Open(name)
}

func (*disk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (d *disk) OpenDir(name string) (vfs.File, error) { return &file{d: d, dir: name}, nil }

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	file, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return file.Stat()
}

func (d *disk) Remove(name string) error { return d.RemoveAll(name) }

func (d *disk) RemoveAll(name string) error {
	if err := d.change(); err != nil {
		return err
	}
	maps.DeleteFunc(d.live, func(other string, _ *inode) bool { return other == name || strings.HasPrefix(other, name+"/") })
	return nil
}

func (d *disk) Rename(from, to string) error {
	if err := d.change(); err != nil {
		return err
	}
	d.live[to] = d.live[from]
	delete(d.live, from)
	return nil
}

func (d *disk) MkdirAll(dir string, _ fs.FileMode) error {
	err := d.change()
	if err == nil && d.live[dir] == nil {
		d.live[dir] = d.newInode()
	}
	return err
}

func (d *disk) List(dir string) (names []string, _ error) {
	for name := range d.live {
		if isIn(name, dir) {
			names = append(names, name[len(dir)+1:])
		}
	}
	slices.Sort(names)
	return names, nil
}

func isIn(name, dir string) bool { return name[:strings.LastIndexByte(name, '/')] == dir }

func (*disk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, vfs.ErrUnsupported }

func (*disk) PathJoin(parts ...string) string { return strings.Join(parts, "/") }
func (*disk) PathDir(name string) string      { return path.Dir(name) }

type file struct {
	vfs.File
	d      *disk
	node   *inode
	dir    string
	offset int64
}

func (f *file) Close() error { return nil }

func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Read(data []byte) (int, error) {
	n, err := f.ReadAt(data, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	n := copy(data, f.node.data[min(int(offset), len(f.node.data)):])
	if n < len(data) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(data []byte) (int, error) { return f.WriteAt(data, int64(len(f.node.data))) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.d.change(); err != nil {
		return 0, err
	}
	// Bytes that are written again unchanged stay durable.
	if !bytes.HasPrefix(f.node.data[offset:], data) {
		f.node.synced = min(f.node.synced, int(offset))
	}
	over := copy(f.node.data[offset:], data)
	f.node.data = append(f.node.data, data[over:]...)
	return len(data), nil
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	if err := f.d.change(); err != nil {
		return err
	}
	if f.node != nil {
		f.node.synced = len(f.node.data)
		return nil
	}
	maps.DeleteFunc(f.d.durable, func(name string, _ *inode) bool { return isIn(name, f.dir) })
	for name, node := range f.d.live {
		if isIn(name, f.dir) {
			f.d.durable[name] = node
		}
	}
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{node: f.node}, nil }

type fileInfo struct {
	vfs.FileInfo
	node *inode
}

func (i fileInfo) Size() int64        { return int64(len(i.node.data)) }
func (i fileInfo) ModTime() time.Time { return i.node.born }
func (fileInfo) Sys() any             { return nil }
