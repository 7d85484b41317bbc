package kv

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/pagecache"
)

// CheckFiles reads every block of the store's files, as a scan would be answered from Pebble's cache.
// pace hears of each read, and may wait. An error from it ends the check before the next file.
// A sound file whose parity is missing or damaged gets a new one.
func (s *Pebble) CheckFiles(pace func(bytes int) error) error {
	paths, pin, err := s.pinFiles()
	if err != nil {
		return err
	}
	defer pin.Close()
	fs := &checkedFS{FS: pacedFS{s.files, pace}}
	for _, path := range paths {
		if err := pace(0); err != nil {
			return err
		}
		pagecache.Drop(s.files.FS, path)
		if strings.HasSuffix(path, blobSuffix) {
			err = fs.checkBlob(path, readBlocks)
		} else {
			err = s.checkTable(fs, path)
		}
		if err != nil {
			return openingError(path, err)
		}
		renewParity(s.files.FS, path)
	}
	return s.files.check()
}

// pinFiles lists the tables and blob files, none of which is deleted until pin is closed.
func (s *Pebble) pinFiles() (paths []string, pin io.Closer, err error) {
	for {
		version := s.db.DebugCurrentVersion()
		if pin, err = s.db.NewIter(nil); err != nil {
			return nil, nil, err
		}
		if s.db.DebugCurrentVersion() != version { // the iterator may hold another
			_ = pin.Close() // it has read nothing
			continue
		}
		for _, level := range version.Levels {
			for table := range level.All() {
				paths = append(paths, s.files.PathJoin(s.dir, table.TableBacking.DiskFileNum.String()+tableSuffix))
			}
		}
		for file := range version.BlobFiles.All() {
			paths = append(paths, s.files.PathJoin(s.dir, file.Physical.FileNum.String()+blobSuffix))
		}
		return paths, pin, nil
	}
}

func (s *Pebble) checkTable(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := s.options.Clone()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	return checkValueBlocks(reader, file)
}

// checkValueBlocks reads the blocks that Pebble's own check leaves out. They hold the
// older values of keys that were written again while a snapshot was being sent.
func checkValueBlocks(table *sstable.Reader, file io.ReaderAt) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock {
		data := make([]byte, handle.Length+block.TrailerLen)
		if _, err := file.ReadAt(data, int64(handle.Offset)); err != nil {
			return err
		} else if err := block.ValidateChecksum(table.BlockReader().ChecksumType(), data, handle); err != nil {
			return err
		}
	}
	return nil
}

type pacedFS struct {
	vfs.FS
	pace func(bytes int) error
}

func (p pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return pacedFile{file, p.pace}, nil
}

type pacedFile struct {
	vfs.File
	pace func(bytes int) error
}

func (f pacedFile) ReadAt(data []byte, offset int64) (int, error) {
	_ = f.pace(len(data)) // Pebble could take its error for damage
	return f.File.ReadAt(data, offset)
}
