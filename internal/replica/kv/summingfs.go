package kv

import (
	"errors"
	"hash/crc32"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A summingFS remembers what was written to a store's manifest and other small files, which Pebble writes
// anew when it opens the store. It reads them only then, and takes a damaged record for the manifest's end.
type summingFS struct {
	vfs.FS
	mu   sync.Mutex
	sums map[string]*fileSum // by path
}

type fileSum struct {
	bytes int64
	crc   uint32
}

func (s *summingFS) Unwrap() vfs.FS { return s.FS }

func (s *summingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || strings.HasSuffix(name, blobSuffix) || strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sums[name] = new(fileSum)
	return summingFile{file, s, s.sums[name]}, nil
}

func (s *summingFS) forget(name string) *fileSum {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.sums, name)
	return s.sums[name]
}

func (s *summingFS) Remove(name string) error {
	s.forget(name)
	return s.FS.Remove(name)
}

func (s *summingFS) Rename(from, to string) error {
	sum := s.forget(from)
	err := s.FS.Rename(from, to)
	if err == nil && sum != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sums[to] = sum
	}
	return err
}

func (s *summingFS) sumsNow() map[string]fileSum {
	s.mu.Lock()
	defer s.mu.Unlock()
	sums := map[string]fileSum{}
	for path, sum := range s.sums {
		sums[path] = *sum
	}
	return sums
}

// check reads those files again. It may run beside their writer.
func (s *summingFS) check() error {
	for path, sum := range s.sumsNow() {
		err := s.checkFile(path, sum)
		if _, kept := s.sumsNow()[path]; err != nil && kept {
			return openingError(path, err)
		}
	}
	return nil
}

func (s *summingFS) checkFile(path string, written fileSum) error {
	file, err := s.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	crc := crc32.NewIEEE()
	bytes, err := io.Copy(crc, io.LimitReader(file, written.bytes))
	if err == nil && (fileSum{bytes, crc.Sum32()}) != written {
		return errors.New("it is not as it was written")
	}
	return err
}

type summingFile struct {
	vfs.File
	fs  *summingFS
	sum *fileSum
}

func (f summingFile) Write(data []byte) (int, error) {
	// A file may change the data that it is given.
	next := fileSum{f.sum.bytes + int64(len(data)), crc32.Update(f.sum.crc, crc32.IEEETable, data)}
	written, err := f.File.Write(data)
	if err == nil {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		*f.sum = next
	}
	return written, err
}
