package objects

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A hungShelf counts the writes that wait in it.
type hungShelf struct {
	Shelf
	waiting atomic.Int64
	wake    chan struct{}
}

func (h *hungShelf) Write(context.Context, Name, []byte) error {
	h.waiting.Add(1)
	<-h.wake
	return nil
}

func TestAHungDiskGathersNoWritesWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, data := &hungShelf{wake: make(chan struct{})}, []byte("depths")
		s := newStore(Config{Inventory: NewInventory(), Logger: slog.New(slog.DiscardHandler)}, disk)
		for stamp := range uint64(600) {
			go func() { _ = s.keep(t.Context(), NameOf(stamp, data), data) }()
			time.Sleep(time.Second)
		}
		if waiting := disk.waiting.Load(); waiting > 30 || s.describeTrouble() != errHung.Error() {
			t.Errorf("after ten minutes %d writes wait, and it reports %v", waiting, s.describeTrouble())
		}
		close(disk.wake)
		synctest.Wait()
		if err := s.keep(t.Context(), NameOf(1, data), data); err != nil {
			t.Errorf("once the disk is back: %v", err)
		}
	})
}

// A diskWithoutInodes has all its bytes free.
type diskWithoutInodes struct{ vfs.FS }

func (diskWithoutInodes) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 8 << 30}, nil
}

func (diskWithoutInodes) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, syscall.ENOSPC
}

func TestAWantOfRoomThatTheSpaceDoesNotShowIsReported(t *testing.T) {
	folder, data := must(OpenFolder(diskWithoutInodes{vfs.NewMem()}, "/")), []byte("depths")
	s := newStore(Config{Folder: folder, Inventory: NewInventory(), Group: func() Group { return Group{} }, Logger: slog.New(slog.DiscardHandler)}, folder)
	if err := s.keep(t.Context(), NameOf(1, data), data); s.Report().Trouble == "" {
		t.Errorf("it reports nothing of %v", err)
	}
}
