package wal

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format file gives the version of the segments and of the state in them.
// It is never written again, so its inode and change time also stamp the folder.
const (
	formatName    = "FORMAT"
	formatLine    = "tidepool log %d\n"
	formatVersion = 1
)

// readFormat returns 0 if the file is missing, or names no version.
func (l *Log) readFormat() (version int, err error) {
	const maxFormatBytes = 256
	text, _, err := l.readFile(l.fs.PathJoin(l.dir, formatName), maxFormatBytes)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if _, unread := fmt.Sscanf(string(text), formatLine, &version); unread != nil {
		version = 0
	}
	return version, nil
}

func (l *Log) errFormat(version int) error {
	return fmt.Errorf("%s says format %d, and this program reads format %d", l.fs.PathJoin(l.dir, formatName), version, formatVersion)
}

func (l *Log) checkFormat() error {
	path := l.fs.PathJoin(l.dir, formatName)
	version, err := l.readFormat()
	if err != nil {
		return err
	}
	if version == 0 {
		// Any segments will now count as copies, which is doubt enough.
		version = formatVersion
		if err := l.writeFormat(path); err != nil {
			return err
		}
	}
	if version != formatVersion {
		return l.errFormat(version)
	}
	// The process that wrote it may have been killed before it synced.
	if err := l.syncFormat(path); err != nil {
		return err
	}
	info, err := l.fs.Stat(path)
	if err != nil {
		return err
	}
	inode, changed := inodeOf(info)
	l.stamp = mix(inode, changed, uint64(info.ModTime().UnixNano()))
	return nil
}

func (l *Log) writeFormat(path string) error {
	if err := l.fs.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	file, err := l.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, formatLine, formatVersion)
	return errors.Join(err, file.Close())
}

func (l *Log) syncFormat(path string) error {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDir(l.fs, l.dir), SyncDir(l.fs, l.fs.PathDir(l.dir)))
}

// identity changes when the folder is copied, even over itself, and when a tool
// such as rsync replaces only this segment.
func (l *Log) identity(segmentPath string) (uint64, error) {
	info, err := l.fs.Stat(segmentPath)
	if err != nil {
		return 0, err
	}
	inode, _ := inodeOf(info)
	return mix(l.stamp, inode), nil
}

// putBack finds a segment that was written over in its own inode, as by rsync --inplace, which skips the format
// file. A write sets a file's two times alike. A tool that puts the old modification time back cannot set the other.
func (l *Log) putBack(segmentPath string) (bool, error) {
	const slack = time.Second / 10 // for file systems that read the clock twice
	info, err := l.fs.Stat(segmentPath)
	if err != nil {
		return false, err
	}
	_, changed := inodeOf(info)
	return int64(changed) > info.ModTime().Add(slack).UnixNano(), nil
}

func mix(words ...uint64) uint64 {
	hash := fnv.New64a()
	for _, word := range words {
		hash.Write(le.AppendUint64(nil, word))
	}
	return hash.Sum64()
}
