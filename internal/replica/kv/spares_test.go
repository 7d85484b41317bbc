package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

func stoppedStore(t *testing.T, count uint64) (dir string, records map[string]string) {
	dir, records = t.TempDir(), map[string]string{}
	store, err := Open(Config{FS: vfs.Default, Dir: dir, FlushBytes: 8 << 20}, true, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	batch, noise := store.NewBatch(), rand.NewChaCha8([32]byte{})
	for i := range count {
		key, value := binary.BigEndian.AppendUint64([]byte{1}, i), make([]byte, 200+i%10/9*2000) // the large ones go to a blob file
		_, _ = noise.Read(value)
		records[string(key)] = string(value)
		batch.Set(key, value)
	}
	if err := errors.Join(batch.Commit(), store.Flush(), store.Close()); err != nil {
		t.Fatal(err)
	}
	return dir, records
}

func recordsOfStopped(dir string) (map[string]string, error) {
	store, err := Open(Config{FS: ReadOnlyFS{vfs.Default}, Dir: dir}, false, func(error) {})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	records := map[string]string{}
	return records, store.Scan([]byte{1}, func(key, value []byte) error { records[string(key)] = string(value); return nil })
}

func damageEachFile(t *testing.T, dir string, want map[string]string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	random := rand.New(rand.NewPCG(1, 0))
	for _, path := range paths {
		sound, _ := os.ReadFile(path)
		for try := 0; try < 6 && len(sound) > 0; try++ {
			spoilt, at := bytes.Clone(sound), random.IntN(len(sound))
			switch try % 3 {
			case 0:
				spoilt[at] ^= 1
			case 1:
				clear(spoilt[at:min(len(sound), at+60<<10)])
			case 2:
				spoilt = spoilt[:max(at, len(sound)-60<<10)]
			}
			unwritten := os.WriteFile(path, spoilt, 0o600)
			got, err := recordsOfStopped(dir)
			if err = errors.Join(err, unwritten, os.WriteFile(path, sound, 0o600)); err != nil || !maps.Equal(got, want) {
				t.Errorf("try %d at %d of %s has left %d of %d records: %v", try, at, filepath.Base(path), len(got), len(want), err)
			}
		}
	}
}

func TestAStoppedStoreLosesNothingToARunOfDamageInAnyFile(t *testing.T) {
	for _, count := range []uint64{10, 3000} {
		dir, records := stoppedStore(t, count)
		damageEachFile(t, dir, records)
	}
}

func TestACheckGivesAnEarlierReleasesStoreItsSpares(t *testing.T) {
	dir, records := stoppedStore(t, 500)
	spares, _ := filepath.Glob(filepath.Join(dir, sparePrefix+"*"))
	stray := sparePath(vfs.Default, filepath.Join(dir, "000999.sst"))
	for _, spare := range spares {
		if err := os.Rename(spare, stray); err != nil {
			t.Fatal(err)
		}
	}
	store, err := Open(Config{FS: vfs.Default, Dir: dir}, false, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	batch := store.NewBatch()
	batch.Set([]byte{0}, nil)
	if err := errors.Join(batch.Commit(), store.Flush(), store.CheckFiles(func(int) error { return nil }), store.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(stray); err == nil {
		t.Error("a spare has outlived its table")
	}
	damageEachFile(t, dir, records)
}

func FuzzParity(f *testing.F) {
	p, _ := parityOf(bytes.NewReader([]byte("depths")), 6)
	f.Add(p.encode()[:sizeBytes+sumBytes+6], []byte("Depths"))
	f.Fuzz(func(t *testing.T, spare, file []byte) {
		if p, sound := decodeParity(appendSum(bytes.Clone(spare), spare)); sound {
			if mended := p.mend(bytes.NewReader(file)); mended != nil && len(mended) != p.size {
				t.Errorf("it has made %d bytes of %d", len(mended), p.size)
			}
		}
	})
}

func TestAMissingFileCostsAtMostItsOwnValues(t *testing.T) {
	for pattern, lost := range map[string]int{"*.sst": 0, "*.blob": 0, "*.blob*": 2} {
		dir, records := stoppedStore(t, 20)
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range paths {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
		store, err := Open(Config{FS: ReadOnlyFS{vfs.Default}, Dir: dir}, false, func(error) {})
		if err != nil {
			t.Fatalf("without %s: %v", pattern, err)
		}
		err = Salvage(store, []byte{1}, func(key, _ []byte) error { delete(records, string(key)); return nil }, func(keyvalue.Gap, error) error { return nil })
		if err = errors.Join(err, store.Close()); err != nil || len(records) != lost {
			t.Errorf("without %s, %d records are lost: %v", pattern, len(records), err)
		}
	}
}

func TestAStartAfterDamageDeletesNothingThatARestoreNeeds(t *testing.T) {
	flipNearTheEnd := func(path string) error {
		data, _ := os.ReadFile(path)
		data[len(data)-20] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for pattern, spoil := range map[string]func(string) error{"MANIFEST-*": flipNearTheEnd, "*.sst": os.Remove} {
		dir, want := stoppedStore(t, 20)
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		if err := spoil(paths[len(paths)-1]); err != nil {
			t.Fatal(err)
		}
		if store, err := Open(Config{FS: vfs.Default, Dir: dir}, false, func(error) {}); err == nil {
			store.Close()
		}
		if got, err := recordsOfStopped(dir); err != nil || !maps.Equal(got, want) {
			t.Errorf("after damage to %s, %d records are left: %v", pattern, len(got), err)
		}
	}
}

type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 100 << 20}, nil
}

func TestACheckWritesNoSpareIntoTheLastOfTheDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "000001.sst")
	if err := os.WriteFile(path, []byte("depths"), 0o600); err != nil {
		t.Fatal(err)
	}
	renewParity(nearlyFullDisk{vfs.Default}, path)
	if _, written := readParity(vfs.Default, path); written {
		t.Error("it has taken room that the log may need")
	}
}

func TestAManifestsSpareEndsAtAWriteThatFailed(t *testing.T) {
	disk, failing := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	file, _ := disk.Create("manifest", vfs.WriteCategoryUnspecified)
	spare, _ := errorfs.Wrap(disk, failing).Create("spare", vfs.WriteCategoryUnspecified)
	both := &copiedFile{File: file, spare: spare}
	for _, next := range []func(){failing.Off, failing.On, failing.Off} {
		next()
		if _, err := both.Write([]byte("record")); err != nil {
			t.Fatal(err)
		}
	}
	if info, _ := disk.Stat("spare"); info.Size() != int64(len("record")) {
		t.Error("it goes on after a gap, where it can pass for whole")
	}
}
