package faults

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// damageBytes is a sector.
const damageBytes = 512

func emptyDisk(s *server) error { return errors.Join(os.RemoveAll(s.Data), os.Mkdir(s.Data, 0o700)) }

// copyDisk copies a coordinator's folder as it is at one instant.
func copyDisk(s *server) (copied string, err error) {
	s.pause()
	defer s.resume()
	copied = s.Data + ".earlier"
	return copied, os.CopyFS(copied, os.DirFS(s.Data))
}

// restoreCopy puts the copied files in the folder's place, as a restore with cp or tar would.
func restoreCopy(s *server, copied string) error {
	return errors.Join(os.RemoveAll(s.Data), os.Rename(copied, s.Data))
}

// rollBack gives the folder's own files their earlier contents, as the snapshot of a
// whole device would. They keep their inodes, so only a peer can tell.
func rollBack(s *server, copied string) error {
	now, errNow := filesIn(s.Data)
	earlier, errEarlier := filesIn(copied)
	err := errors.Join(errNow, errEarlier)
	for _, name := range now {
		if !slices.Contains(earlier, name) {
			err = errors.Join(err, os.Remove(filepath.Join(s.Data, name)))
		}
	}
	for _, name := range earlier {
		if filepath.Base(name) != "FORMAT" { // it never changes, and a write would show in its times
			path := filepath.Join(s.Data, name)
			bytes, unread := os.ReadFile(filepath.Join(copied, name))
			err = errors.Join(err, unread, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, bytes, 0o600))
		}
	}
	return errors.Join(err, os.RemoveAll(copied))
}

func filesIn(dir string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

var (
	storeFiles = []string{"store-*/*.sst", "store-*/*.blob", "store-*/MANIFEST-*"}
	allFiles   = append([]string{"log/*.log", "log/*"}, storeFiles...)
)

// damageFile deletes one of a coordinator's files, flips a bit of it or zeroes a sector.
func damageFile(random *rand.Rand, s *server, patterns []string) (path, how string, err error) {
	var paths []string
	for _, pattern := range shuffled(random, patterns) {
		if paths, _ = filepath.Glob(filepath.Join(s.Data, pattern)); len(paths) > 0 {
			break
		}
	}
	if len(paths) == 0 {
		return "", "", fmt.Errorf("%s has no files to damage", s.Name)
	}
	path = pick(random, paths)
	how, err = damagePath(random, path)
	return path, how, err
}

func damagePath(random *rand.Rand, path string) (how string, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	at, sector := random.Int64N(max(size, 1)), make([]byte, damageBytes)
	read, _ := file.ReadAt(sector, at)
	switch way := random.IntN(3); {
	case way == 0 || read == 0:
		return "deleted", os.Remove(path)
	case way == 1:
		sector[0] ^= 1 << random.IntN(8)
		how = "flipped a bit"
	default:
		clear(sector)
		how = "zeroed a sector"
	}
	_, err = file.WriteAt(sector[:read], at)
	return fmt.Sprintf("%s at %d of %d in", how, at, size), err
}
