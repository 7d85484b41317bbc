package inputs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/syspath"
)

// clutter is what file browsers leave in folders. With it, two copies of a folder would make two contracts.
var clutter = []string{".DS_Store", "Thumbs.db", "desktop.ini"}

// Content is one input's bytes on this machine. Nobody has checked them. It is safe for concurrent use.
type Content struct {
	folder bool
	files  []File // a lone file has no path
	starts []uint64
	size   uint64
	read   ReadFunc

	root  string      // where it is on disk, if it is
	times []time.Time // when each file was last written

	kept   *Kept // nil unless it is an earlier job's files, and then in place of all the above
	keptAs contract.Input
}

// A ReadFunc fills p from one of a content's files.
type ReadFunc func(file int, p []byte, offset int64) error

// NewFile returns the content of a single file.
func NewFile(size uint64, read ReadFunc) *Content {
	return &Content{files: []File{{Size: size}}, starts: []uint64{0}, size: size, read: read}
}

// NewFolder returns the files, joined end to end.
func NewFolder(files []File, read ReadFunc) *Content {
	c := &Content{folder: true, files: files, starts: make([]uint64, len(files)), read: read}
	for i, file := range files {
		c.starts[i], c.size = c.size, c.size+file.Size
	}
	return c
}

// FromBytes returns data as a single file.
func FromBytes(data []byte) *Content {
	return NewFile(uint64(len(data)), func(_ int, p []byte, offset int64) error {
		copy(p, data[offset:])
		return nil
	})
}

// FromPath returns a file, or a folder with all files in and below it. It follows links, but none that leads out of the folder.
func FromPath(root string) (*Content, error) {
	root = syspath.Clean(root)
	info, err := statInput(root)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		c := NewFile(uint64(info.Size()), func(_ int, p []byte, offset int64) error { return readFile(root, p, offset) })
		c.root, c.times = root, []time.Time{info.ModTime()}
		return c, nil
	}
	w := walk{root: root}
	if err := w.visit(""); err != nil {
		return nil, err
	}
	if len(w.files) == 0 {
		return nil, fmt.Errorf("the folder %q holds no file", root)
	}
	c := NewFolder(w.files, func(file int, p []byte, offset int64) error {
		return readFile(filepath.Join(root, w.files[file].Path), p, offset)
	})
	c.root, c.times = root, w.times
	return c, nil
}

// checkListing fails if a file has been added, removed or written to since [FromPath]. No read can tell that a file has grown.
func (c *Content) checkListing() error {
	now, err := FromPath(c.root)
	if err != nil {
		return fmt.Errorf("%q changed while it was being read: %w", c.root, err)
	}
	if !slices.Equal(c.files, now.files) || !slices.EqualFunc(c.times, now.times, time.Time.Equal) {
		return c.errChanged()
	}
	return nil
}

// checkBytes hashes all again, since a writer may put a file's time back, and one that maps the file sets none.
func (c *Content) checkBytes(input contract.Input) error {
	hash, _, err := c.describe(input, &room{entries: MaxEntries})
	if err == nil && hash != input.Hash {
		return c.errChanged()
	}
	return err
}

func (c *Content) errChanged() error {
	return fmt.Errorf("%q changed while it was being read: try again once nothing is writing to it", c.root)
}

// Paths yields where each of its files is on disk, if [FromPath] found them.
func (c *Content) Paths(yield func(string) bool) {
	for _, file := range c.files {
		if c.root == "" || !yield(filepath.Join(c.root, file.Path)) {
			return
		}
	}
}

// Size returns the size of all files together.
func (c *Content) Size() uint64 { return c.size }

// Read fills p with the bytes from offset on, which must all be inside the content.
func (c *Content) Read(p []byte, offset uint64) error {
	for i := sort.Search(len(c.starts), func(i int) bool { return c.starts[i] > offset }) - 1; len(p) > 0; i++ {
		within := offset - c.starts[i]
		if n := min(uint64(len(p)), c.files[i].Size-within); n > 0 {
			if err := c.read(i, p[:n], int64(within)); err != nil {
				return err
			}
			p, offset = p[n:], offset+n
		}
	}
	return nil
}

// Open returns a reader of all the bytes.
func (c *Content) Open() io.Reader { return io.NewSectionReader(readerAt{c}, 0, int64(c.size)) }

type readerAt struct{ *Content }

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.Read(p, uint64(offset)); err != nil {
		return 0, err
	}
	return len(p), nil
}

// readFile keeps no file open, since a folder has more of them than a process may hold.
func readFile(name string, p []byte, offset int64) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.ReadAt(p, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%q changed while it was being read", name)
	}
	return err
}

// statInput refuses what would take for ever to read: a pipe or a device.
func statInput(name string) (os.FileInfo, error) {
	info, err := os.Stat(name)
	switch {
	case os.IsNotExist(err):
		return nil, fmt.Errorf("there is no file or folder %q", name)
	case err == nil && !info.IsDir() && !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not a plain file or a folder", name)
	}
	return info, err
}

// A walk lists a folder's files in the order of [ComparePaths]. Its limits also end a loop of links.
type walk struct {
	root    string
	files   []File
	times   []time.Time
	entries int
}

func (w *walk) visit(folder string) error {
	entries, err := os.ReadDir(filepath.Join(w.root, folder))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if slices.Contains(clutter, entry.Name()) {
			continue
		}
		name := path.Join(folder, entry.Name())
		info, err := statInput(filepath.Join(w.root, name))
		switch w.entries++; {
		case err != nil:
		case w.entries > MaxEntries:
			err = errTooManyEntries
		case len(name) > MaxPathBytes:
			err = fmt.Errorf("the path %q has over %d bytes", name, MaxPathBytes)
		case entry.Type()&os.ModeSymlink != 0 && !syspath.Holds(w.root, filepath.Join(w.root, name)), isJunction(entry, info):
			err = fmt.Errorf("%q is a link that leads out of its folder, so volunteers and exports would get a file from elsewhere: "+
				"remove the link, or put a copy in its place", filepath.Join(w.root, name))
		case info.IsDir():
			err = w.visit(name)
		default:
			w.files, w.times = append(w.files, File{name, uint64(info.Size())}), append(w.times, info.ModTime())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isJunction reports a kind of link to a folder that only Windows has. Go does not resolve it.
func isJunction(entry os.DirEntry, target os.FileInfo) bool {
	return target.IsDir() && !entry.IsDir() && entry.Type()&os.ModeSymlink == 0
}
