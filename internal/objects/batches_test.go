package objects

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

// A heldShelf answers a read only when the test says so.
type heldShelf struct {
	Shelf
	data map[Name][]byte

	mu      sync.Mutex
	waiting map[Name]chan error
}

func (h *heldShelf) Read(ctx context.Context, name Name, _ Range) ([]byte, error) {
	answer := make(chan error, 1)
	h.mu.Lock()
	h.waiting[name] = answer
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.waiting, name)
	}()
	select {
	case err := <-answer:
		return h.data[name], err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// asked returns the reads that wait, once no more can begin.
func (h *heldShelf) asked() (names []Name) {
	synctest.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	for name := range h.waiting {
		names = append(names, name)
	}
	return setOf(names).sorted()
}

// answer ends the reads that wait, which must be just these, and the last of them first.
func (h *heldShelf) answer(t *testing.T, names []Name, err error) {
	t.Helper()
	if asked := h.asked(); !slices.Equal(asked, names) {
		t.Fatalf("%d reads wait, and not the %d that should", len(asked), len(names))
	}
	for _, name := range slices.Backward(names) {
		h.mu.Lock()
		h.waiting[name] <- err
		h.mu.Unlock()
		synctest.Wait()
	}
}

// startArchive begins to write an archive of objects of these sizes.
func startArchive(ctx context.Context, w io.Writer, sizes ...int) (shelf *heldShelf, names []Name, ended <-chan error) {
	shelf = &heldShelf{data: map[Name][]byte{}, waiting: map[Name]chan error{}}
	for i, size := range sizes {
		data := bytes.Repeat([]byte{byte('a' + i)}, size)
		names = append(names, NameOf(uint64(i+1), data))
		shelf.data[names[i]] = data
	}
	alone := func() Group { return Group{Members: []Member{{Name: "c0", Voter: true}}} }
	s := newStore(Config{Name: "c0", Inventory: NewInventory(), Group: alone, Logger: slog.New(slog.DiscardHandler)}, shelf)
	result := make(chan error, 1)
	go func() { result <- s.WriteArchive(ctx, w, names, nil, func() bool { return true }, 0) }()
	return shelf, names, result
}

func TestAnArchiveReadsSmallObjectsAtOnceAndKeepsTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var archive, want strings.Builder
		sizes := append(slices.Repeat([]int{5}, batchObjects+2), batchBytes+1, batchBytes/2, batchBytes/2, 1)
		shelf, names, ended := startArchive(t.Context(), &archive, sizes...)
		rest := names
		for _, count := range []int{batchObjects, 2, 1, 2, 1} {
			shelf.answer(t, rest[:count], nil)
			rest = rest[count:]
		}
		for _, name := range names {
			want.WriteString(heading(name) + string(shelf.data[name]))
		}
		if err := <-ended; err != nil || archive.String() != want.String()+"\n" {
			t.Errorf("the archive has %d bytes, and begins with %.300q: %v", archive.Len(), archive.String(), err)
		}
	})
}

func TestAnArchiveFailsOnlyForAnObjectThatCannotBeReadAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var archive strings.Builder
		broken := errors.New("broken")
		shelf, names, ended := startArchive(t.Context(), &archive, 1, 1, 1)
		shelf.answer(t, names, errors.New("too many at once"))
		shelf.answer(t, names[:1], nil)
		shelf.answer(t, names[1:2], broken)
		if err := <-ended; !errors.Is(err, broken) || archive.String() != heading(names[0])+"a" {
			t.Errorf("the archive is %q: %v", archive.String(), err)
		}
	})
}

func TestAnArchiveLeavesNoReadBehindWhenItsCallerHangsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		shelf, _, ended := startArchive(ctx, io.Discard, slices.Repeat([]int{1}, 2*batchObjects)...)
		before := shelf.asked()
		hangUp()
		if err := <-ended; !errors.Is(err, context.Canceled) || len(before) != batchObjects || len(shelf.asked()) > 0 {
			t.Errorf("%d reads of %d are left: %v", len(shelf.asked()), len(before), err)
		}
	})
}
