package replica

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func openBackup(backup io.Reader) *Source {
	return OpenBackup("backup", func() (io.Reader, error) { return backup, nil })
}

func (g *group) backUp(w io.Writer) {
	must(g.t, g.onLeader(func(h *Host) error { _, err := h.Backup(g.t.Context(), w); return err }))
}

func restoreFrom(cfg Config, backup io.Reader, first ...[]byte) error {
	source := openBackup(backup)
	return Restore(cfg, Salvage{Store: source, Log: source}, first...)
}

func salvageFrom(cfg Config, folder string, first ...[]byte) error {
	source, err := OpenSurvivor(cfg, folder)
	if err != nil {
		return err
	}
	defer source.Close()
	newest, err := Newest(source)
	if err != nil {
		return err
	}
	return Restore(cfg, newest, first...)
}

func TestARestoreThatWasKilledAtAnyPointCanBeRunAgain(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 1)
	m := g.members[0]
	var backup bytes.Buffer
	g.backUp(&backup)
	g.stop(m)
	restore := func(fs vfs.FS) error {
		m.cfg.FS, m.cfg.Dir = fs, "/data"
		return restoreFrom(m.cfg, bytes.NewReader(backup.Bytes()), numbered(1000, 16))
	}
	g.acknowledged[1000] = 16

	var mu sync.Mutex
	var killed []*vfs.MemFS
	disk := vfs.NewCrashableMem()
	must(t, restore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			killed = append(killed, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRand()}))
		}
		mu.Unlock()
		return nil
	}))))

	if m.cfg.FS = vfs.NewMem(); restoreFrom(m.cfg, bytes.NewReader(backup.Bytes()[:backup.Len()-1]), nil) == nil || !m.cfg.restoring() {
		t.Error("a restore that failed has left no mark")
	}

	// After its last writes the restore is whole, and a second must not undo it.
	for i, left := range killed {
		if i == len(killed)/2 {
			m.cfg.FS = left
			if _, err := Open(m.cfg, new(ledger)); err == nil || !strings.Contains(err.Error(), "run the restore again") {
				t.Errorf("a coordinator on half a restore: %v", err)
			}
		}
		if err := restore(left); err != nil && i < len(killed)-2 {
			t.Fatalf("after write %d of %d: %v", i, len(killed), err)
		}
		if i%10 == 0 || i >= len(killed)-2 {
			g.start(m)
			g.confirm(m)
			g.converge()
			delete(g.acknowledged, g.next) // the next disk is restored afresh
			g.stop(m)
		}
	}
}

func TestSalvageFromADiskThatHasBecomeReadOnly(t *testing.T) {
	g := startGroup(t, 1)
	g.fillStores()
	m := g.members[0]
	g.stop(m)
	survivor, disk := m.cfg.Dir, m.cfg.FS
	m.cfg.Dir = t.TempDir()
	m.cfg.FS = errorfs.Wrap(cmp.Or(disk, vfs.Default), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpMkdirAll && strings.HasPrefix(op.Path, survivor) {
			return syscall.EROFS
		}
		return nil
	}))
	must(t, salvageFrom(m.cfg, survivor))
	m.cfg.FS = disk
	g.start(m)
	g.confirm(m)
	g.converge()
}

// A leader of release 0.5.0 tells of no timeline.
func TestAnEmptiedMemberRejoinsItsOwnGroupThoughThatTellsOfNoTimeline(t *testing.T) {
	g := startGroup(t, 3)
	m := g.members[0]
	m.cfg.Noted = Note{Group: m.host().Holding().Group, Epoch: 1}
	g.stop(m)
	m.cfg.Dir = t.TempDir()
	g.start(m)
	g.converge()
}

// The store comes from a backup, so only the log knows of the later changes.
func TestARestoreKnowsTheMembersThatItsLogHasAddedAndRemoved(t *testing.T) {
	g := startGroup(t, 1)
	m := g.members[0]
	must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), "removed", "127.0.0.1:1") }))
	var backup bytes.Buffer
	g.backUp(&backup)
	must(t, g.onLeader(func(h *Host) error { return h.RemoveMember(t.Context(), "removed") }))
	must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), "added", "127.0.0.1:2") }))
	g.stop(m)
	log, err := OpenSurvivor(m.cfg, m.cfg.Dir)
	must(t, err)
	defer log.Close()
	m.cfg.Dir = t.TempDir()
	log.Unusable = ErrDamaged
	newest, err := Newest(openBackup(&backup), log)
	must(t, err)
	must(t, Restore(m.cfg, newest))
	g.start(m)
	if former := m.host().Holding().Former[0]; former["added"] == "" || former["removed"] != "" {
		t.Errorf("it takes the members for %v", former)
	}
}

func TestAnEntryThatARestoreAddsHidesNoFork(t *testing.T) {
	g := startGroup(t, 1)
	m := g.members[0]
	g.write(1, 8)
	var backup bytes.Buffer
	g.backUp(&backup)
	g.write(1, 8)
	g.stop(m)
	restored := m.cfg
	restored.Dir = t.TempDir()
	must(t, restoreFrom(restored, &backup, numbered(1000, 16)))
	var sources []*Source
	for _, dir := range []string{m.cfg.Dir, restored.Dir} {
		source, err := OpenSurvivor(m.cfg, dir)
		must(t, err)
		defer source.Close()
		sources = append(sources, source)
	}
	// A restore that was never started has only what it was made from, so its added entry must not pass for the survivor's next.
	for _, order := range [][]*Source{{sources[0], sources[1]}, {sources[1], sources[0]}} {
		if newest, err := Newest(order...); err != nil || newest.Log != sources[0] && !slices.Contains(newest.Parted, sources[0]) {
			t.Errorf("the survivor has an entry that the restore lacks, and is neither used nor named: %+v, %v", newest, err)
		}
	}
}
