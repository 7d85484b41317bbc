package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A source is a backup file or a data folder, with its objects.
type source struct {
	*replica.Source
	file *os.File
	// rest is where the reading of the file stands.
	rest *bufio.Reader
	// remnants are as in [objects.ReadArchive].
	remnants []objects.Range
}

// openSource reads a backup once and in order unless something is lacking, so it may be a pipe.
func openSource(member replica.Config, path string) (s *source, err error) {
	s = &source{}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		s.Source, err = replica.OpenSurvivor(member, path)
		return s, err
	}
	if s.file, err = os.Open(path); err != nil {
		return nil, err
	}
	s.Source = replica.OpenBackup(path, func() (io.Reader, error) {
		if err := s.rewind(); err != nil {
			return nil, err
		}
		return snapshotIn(s.rest), nil
	})
	return s, nil
}

// rewind starts a reading with a position of its own, since an earlier one may yet be continued.
func (s *source) rewind() error {
	var reading io.ReadSeeker = s.file
	if _, err := s.file.Seek(0, io.SeekStart); err == nil {
		reading = io.NewSectionReader(s.file, 0, math.MaxInt64)
	} else if s.rest != nil {
		return fmt.Errorf("it must be read again, so save it as a file first: %w", err)
	}
	s.rest = bufio.NewReaderSize(failingFile{reading}, headBytes)
	return nil
}

// snapshotIn tells the formats apart by what follows the first line too, since that may be damaged.
func snapshotIn(backup *bufio.Reader) io.Reader {
	head, _ := backup.Peek(headBytes)
	if bytes.HasPrefix(head, []byte("tidepool snapshot")) {
		return backup
	}
	line, _ := backup.Discard(min(len(backupLine), len(head)))
	if string(head[:line]) == backupLine || hasSoundBlock(head[line:]) {
		return &parityReader{r: backup}
	}
	return backup
}

// A failingFile reads as zeros where its disk cannot read.
type failingFile struct{ io.ReadSeeker }

func (f failingFile) Read(data []byte) (int, error) {
	const sectorBytes = 4 << 10
	n, err := f.ReadSeeker.Read(data)
	if !wal.Unreadable(err) {
		return n, err
	}
	at, err := f.Seek(0, io.SeekCurrent)
	if err != nil || n > 0 {
		return n, err
	}
	n = min(len(data), int(sectorBytes-at%sectorBytes))
	clear(data[:n])
	_, err = f.Seek(int64(n), io.SeekCurrent)
	return n, err
}

func (s *source) close() {
	_ = s.Close() // nothing was written
	if s.file != nil {
		_ = s.file.Close()
	}
}

// giveTo passes on those of its objects that the intake lacks, the lasting ones first.
func (s *source) giveTo(ctx context.Context, in *intake) error {
	isLasting := func(name objects.Name) bool { return in.lacks(in.lasting, name) }
	isInterim := func(name objects.Name) bool { return in.lacks(in.interim, name) }
	take := func(name objects.Name, data []byte) error { return in.takeAlike(ctx, name, data) }
	if s.file != nil {
		return s.eachObject(ctx, func(objects.Name) bool { return true }, take)
	}
	if err := s.eachObject(ctx, isLasting, take); err != nil {
		return err
	}
	return s.eachObject(ctx, isInterim, take)
}

// searchRemnants finds objects that have lost only their headings, by the sizes that the ledger gives.
func (s *source) searchRemnants(ctx context.Context, in *intake) error {
	sizes := map[uint64]bool{}
	for name := range in.lasting {
		sizes[name.Size] = true
	}
	for _, remnant := range s.remnants {
		for size := range sizes {
			if size > remnant.Length {
				continue
			}
			data := make([]byte, size)
			_, _ = s.file.ReadAt(data, int64(remnant.End()-size)) // the hash tells
			if err := in.takeAlike(ctx, objects.NameOf(0, data), data); err != nil {
				return err
			}
		}
	}
	return nil
}

// eachObject passes on each that is wanted, and of which the source has a sound copy.
func (s *source) eachObject(ctx context.Context, wanted func(objects.Name) bool, take func(objects.Name, []byte) error) (err error) {
	if s.file != nil {
		_ = s.rewind() // a damaged snapshot may have been read past its end. A pipe goes on from there.
		s.remnants, err = objects.ReadArchive(s.rest, func(name objects.Name, data []byte) error {
			if !wanted(name) {
				return nil
			}
			return take(name, data)
		})
		return err
	}
	folder, unopened := objects.OpenFolder(kv.ReadOnlyFS{FS: vfs.Default}, s.Path)
	names, unlisted := folder.List(ctx)
	if err := errors.Join(unopened, unlisted); err != nil {
		slog.Warn("the objects of this folder cannot be listed", "folder", s.Path, "error", err)
	}
	for _, name := range names {
		if !wanted(name) {
			continue
		}
		if data, err := objects.ReadChecked(ctx, folder, name); err != nil {
			slog.Warn("an object cannot be read from this folder", "folder", s.Path, "error", err)
		} else if err := take(name, data); err != nil {
			return err
		}
	}
	return nil
}
