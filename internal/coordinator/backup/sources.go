package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// A source is a backup file or a data folder, with its objects.
type source struct {
	*replica.Source
	file *os.File
	// archive is set for a backup that has objects after its snapshot.
	archive *bufio.Reader
}

// openSource reads a backup only once and in order, so it may be a pipe.
func openSource(member replica.Config, path string) (s source, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		s.Source, err = replica.OpenSurvivor(member, path)
		return s, err
	}
	if s.file, err = os.Open(path); err != nil {
		return s, err
	}
	backup := bufio.NewReader(s.file)
	if line, _ := backup.Peek(len(backupLine)); string(line) == backupLine {
		_, _ = backup.Discard(len(line)) // they are buffered
		s.archive = backup
	}
	if s.Source, err = replica.OpenBackup(path, backup); err != nil {
		return s, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func (s source) close() {
	_ = s.Close() // nothing was written
	if s.file != nil {
		_ = s.file.Close()
	}
}

// giveTo passes on those of its objects that the intake lacks.
func (s source) giveTo(ctx context.Context, in *intake) error {
	if s.file == nil {
		return s.giveFromFolder(ctx, in)
	} else if s.archive == nil {
		return nil
	}
	if err := s.SkipSnapshot(); err != nil {
		return err
	}
	return objects.ReadArchive(s.archive, func(name objects.Name, data []byte) error { return in.take(ctx, name, data) })
}

func (s source) giveFromFolder(ctx context.Context, in *intake) error {
	folder, err := objects.OpenFolder(kv.ReadOnlyFS{FS: vfs.Default}, s.Path)
	if err != nil {
		return err
	}
	for _, name := range in.lastingFirst() {
		data, err := objects.ReadChecked(ctx, folder, name)
		switch {
		case errors.Is(err, objects.ErrNotFound):
		case err != nil:
			slog.Warn("an object cannot be read from this folder", "folder", s.Path, "error", err)
		default:
			if err := in.take(ctx, name, data); err != nil {
				return fmt.Errorf("storing %s: %w", name, err)
			}
		}
	}
	return nil
}
