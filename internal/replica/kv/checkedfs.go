package kv

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checkedFS finds damage to a store's files before Pebble does. Pebble 2.1 panics,
// also in goroutines of its own, if a blob file is missing or has a bad footer
// (github.com/cockroachdb/pebble/issues/5127), or if its rewriting fails half-way.
// An error from opening or creating a file it only passes on.
type checkedFS struct {
	vfs.FS
	dir string
	// checkRewrites reads each blob file whose rewriting has begun, once.
	checkRewrites atomic.Pointer[func() error]
}

const blobSuffix, tableSuffix = ".blob", ".sst"

var errMissing = errors.New("it is missing")

// guard puts a checkedFS under the store in dir.
func guard(options *pebble.Options, dir string) *checkedFS {
	c := &checkedFS{FS: options.FS, dir: dir}
	c.checkRewrites.Store(new(func() error { return nil }))
	options.FS, options.EventListener.BlobFileRewriteBegin = c, c.expectRewrite
	return c
}

func (c *checkedFS) Unwrap() vfs.FS { return c.FS }

func (c *checkedFS) blobPath(number string) string { return c.PathJoin(c.dir, number+blobSuffix) }

func (c *checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		if err := c.checkBlob(name, func(*blob.FileReader) error { return nil }); err != nil {
			return nil, err
		}
	}
	return c.open(name, options...)
}

func (c *checkedFS) open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return checkedFile{file, name}, nil
}

// expectRewrite runs under Pebble's lock, so it leaves the reading to Create.
func (c *checkedFS) expectRewrite(rewrite pebble.BlobFileRewriteInfo) {
	earlier := *c.checkRewrites.Load()
	c.checkRewrites.Store(new(sync.OnceValue(func() error {
		if err := earlier(); err != nil {
			return err
		}
		return c.checkBlob(c.blobPath(rewrite.Input.DiskFileNum.String()), readBlocks)
	})))
}

func (c *checkedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-blob-file-rewrite" {
		if err := (*c.checkRewrites.Load())(); err != nil {
			return nil, err
		}
	}
	return c.FS.Create(name, category)
}

// findBlobs looks for each blob file that the store needs, as Pebble does only for tables.
func (c *checkedFS) findBlobs(options *pebble.Options) (err error) {
	options = options.Clone()
	options.ReadOnly = true // so that no compaction starts
	db, err := pebble.Open(c.dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		path := c.blobPath(file.Physical.FileNum.String())
		if _, err := c.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return damagedFile(path, errMissing)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkBlob reads a blob file's footer, and then whatever read does.
func (c *checkedFS) checkBlob(path string, read func(*blob.FileReader) error) error {
	file, err := c.open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return damagedFile(path, errMissing)
	} else if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err == nil {
		err = read(reader)
	}
	if pebble.IsCorruptionError(err) {
		return damagedFile(path, err)
	}
	return err
}

// readBlocks follows a blob file's index, whose decoder Pebble does not export.
func readBlocks(reader *blob.FileReader) error {
	const indexHeadBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	columns := colblk.DecodeBlock(index.BlockData(), indexHeadBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

type checkedFile struct {
	vfs.File
	name string
}

// ReadAt is never asked for more than the file once held.
func (f checkedFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	switch {
	case n < len(data) && errors.Is(err, io.EOF):
		return n, damagedFile(f.name, errors.New("it is cut short"))
	case errors.Is(err, syscall.EIO):
		return n, damagedFile(f.name, syscall.EIO)
	}
	return n, err
}
