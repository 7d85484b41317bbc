package objects

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A holder is one coordinator's store, on a real folder and socket.
type holder struct {
	*Store
	down   atomic.Bool
	disk   *sizedDisk
	bucket *BucketConfig
	// Puts wait while slow is locked.
	slow sync.RWMutex
	puts atomic.Int64
	// While learning is set, it takes itself for a learner, and with cramped for one that has no room.
	learning, cramped atomic.Bool
}

type sizedDisk struct {
	vfs.FS
	full atomic.Bool
	room atomic.Pointer[sizedRoom]
}

// A sizedRoom is so many bytes, less what an inventory holds.
type sizedRoom struct {
	bytes     uint64
	inventory *Inventory
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if room := d.room.Load(); room != nil {
		return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 1<<30 + room.bytes - room.inventory.Counts().HeldBytes}, nil
	} else if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 8 << 30}, nil
}

func startHolders(t testing.TB, count int, bucket *BucketConfig) []*holder {
	t.Helper()
	return startHoldersOf(t, slices.Repeat([]*BucketConfig{bucket}, count)...)
}

// startHoldersOf starts one for each bucket, which may be nil.
func startHoldersOf(t testing.TB, buckets ...*BucketConfig) []*holder {
	t.Helper()
	count := len(buckets)
	holders, members := make([]*holder, count), make([]Member, count)
	servers := make([]*httptest.Server, count)
	for i := range holders {
		h := &holder{disk: &sizedDisk{FS: vfs.Default}, bucket: buckets[i]}
		servers[i] = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if h.down.Load() {
				panic(http.ErrAbortHandler)
			}
			if r.Method == http.MethodPut {
				h.puts.Add(1)
				h.slow.RLock()
				defer h.slow.RUnlock()
			}
			h.ServeHTTP(w, r)
		}))
		holders[i], members[i] = h, Member{Name: "c" + strconv.Itoa(i), Address: servers[i].Listener.Addr().String(), Voter: true}
	}
	for i, h := range holders {
		config := Config{
			Name: members[i].Name, Inventory: NewInventory(), Logger: slog.New(slog.DiscardHandler),
			Group: func() Group {
				if h.learning.Load() {
					learner := slices.Clone(members)
					learner[i].Voter = false
					return Group{Members: learner, Teacher: members[0].Name, Cramped: h.cramped.Load()}
				}
				return Group{Members: members, Leading: i == 0}
			},
			Lead: func(context.Context) error { return nil },
		}
		config.Folder = must(OpenFolder(h.disk, t.TempDir()))
		if buckets[i] != nil {
			config.Bucket = must(OpenBucket(*buckets[i]))
		}
		h.Store = must(Open(t.Context(), config))
		servers[i].Start()
		t.Cleanup(servers[i].Close)
	}
	for _, h := range holders {
		ended := make(chan struct{})
		go func() { h.Run(t.Context()); close(ended) }()
		t.Cleanup(func() {
			<-ended
			eventually(t, "late copies ended", func() bool { return h.lateBytes.Load() == 0 })
		})
	}
	return holders
}

// restarted runs another store on the holder's shelf, which has only a ledger to go by.
func (h *holder) restarted(t *testing.T, ledger Change, fromCopies bool) *Store {
	config, group := h.Config, h.Group()
	group.FromCopies = fromCopies
	config.Inventory, config.Group = NewInventory(), func() Group { return group }
	if h.Bucket != nil {
		config.Bucket = must(OpenBucket(*h.bucket))
	}
	s := must(Open(t.Context(), config))
	s.Inventory.Replace(ledger)
	var running sync.WaitGroup
	running.Go(func() { s.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func (h *holder) has(name Name) bool {
	_, err := ReadChecked(context.Background(), h.home, name)
	return err == nil
}

func follow(holders []*holder, change Change) {
	for _, h := range holders {
		change.Epoch = h.Inventory.currentEpoch()
		h.Inventory.Follow(change)
	}
}

// keepEverywhere puts an object as a leader would, and waits for every copy.
func keepEverywhere(t *testing.T, holders []*holder, data []byte) Name {
	t.Helper()
	name := NameOf(1, data)
	if err := holders[0].Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	follow(holders, Change{Added: []Name{name}})
	for _, h := range holders {
		eventually(t, h.Name+" had the object", func() bool { return h.has(name) })
	}
	return name
}

func TestPutNeedsAMajority(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	holders[2].down.Store(true)
	name := NameOf(1, data)
	if err := holders[0].Put(t.Context(), name, data); err != nil || !holders[0].has(name) || !holders[1].has(name) {
		t.Fatalf("with one down, the others must have it: %v", err)
	}
	holders[1].disk.full.Store(true)
	if err := holders[0].Put(t.Context(), NameOf(2, data), data); !errors.Is(err, ErrFull) {
		t.Fatalf("with one down and one full: %v", err)
	}
}

func TestAbsentCoordinatorCatchesUp(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	late, name := holders[2], NameOf(1, data)
	late.disk.full.Store(true)
	if err := holders[0].Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the late copy was refused", func() bool { late.mu.Lock(); defer late.mu.Unlock(); return late.troubles[writing].err != nil })
	follow(holders, Change{Added: []Name{name}})
	if got, err := late.Get(t.Context(), name); late.Report().Missing == 0 || !bytes.Equal(got, data) {
		t.Fatalf("it lacks the object, but should read another's: %q, %v", got, err)
	}
	late.disk.full.Store(false)
	eventually(t, "it caught up", func() bool { return late.Report().Missing == 0 && late.has(name) })
}

func TestDamageIsNeverServedAndIsMended(t *testing.T) {
	for _, damaged := range []string{"", "dep", "dePths"} {
		holders := startHolders(t, 3, nil)
		name := keepEverywhere(t, holders, []byte("depths"))
		for _, h := range holders[:2] {
			if err := os.WriteFile(h.Folder.path(name), []byte(damaged), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := holders[0].Get(t.Context(), name); string(got) != "depths" {
			t.Fatalf("read %q, %v", got, err)
		}
		eventually(t, "the copy was mended", func() bool { return holders[0].has(name) })
	}
}

func TestNotFoundTakesAMajority(t *testing.T) {
	holders, name := startHolders(t, 3, nil), NameOf(1, []byte("lost"))
	holders[1].down.Store(true)
	holders[2].down.Store(true)
	if _, err := holders[0].Get(t.Context(), name); err == nil || errors.Is(err, ErrNotFound) {
		t.Fatalf("the others may have it: %v", err)
	}
	holders[1].down.Store(false)
	if _, err := holders[0].Get(t.Context(), name); !errors.Is(err, ErrNotFound) {
		t.Fatalf("two of three lack it: %v", err)
	}
	holders[2].down.Store(false)
	follow(holders[:1], Change{Added: []Name{name}})
	eventually(t, "it was reported lost", func() bool { return holders[0].Report().Lost == 1 && holders[0].Report().Missing == 0 })
}

func TestOneReadThatMissesFindsAllThatIsLost(t *testing.T) {
	holders := startHolders(t, 3, nil)
	var names []Name
	for _, data := range []string{"depths", "losses", "levels"} {
		names = append(names, keepEverywhere(t, holders, []byte(data)))
	}
	time.Sleep(2 * roundPause) // for the first listing
	for _, h := range holders {
		for _, name := range names {
			if err := os.Remove(h.Folder.path(name)); err != nil {
				t.Fatal(err)
			}
		}
	}
	_, _ = holders[0].Get(t.Context(), names[0])
	eventually(t, "any were reported lost", func() bool { return holders[0].Report().Lost > 0 })
	if report := holders[0].Report(); report.Lost+report.Missing != len(names) {
		t.Errorf("it knows that it lacks %d of %d", report.Lost+report.Missing, len(names))
	}
}

func TestOnlyTheDeadAreDeleted(t *testing.T) {
	v := NewInventory()
	wanted, dropped, pinned, underWay := NameOf(1, []byte("a")), NameOf(1, []byte("b")), NameOf(1, []byte("c")), NameOf(2, []byte("b"))
	v.SetHeld(true, wanted, dropped, pinned, underWay)
	if dead := v.Dead(); len(dead) > 0 {
		t.Fatalf("without a ledger, %v are dead", dead)
	}
	pin := v.PinAll()
	v.Follow(Change{Added: []Name{pinned}})
	pin.Names()
	v.Follow(Change{Added: []Name{wanted, dropped}})
	v.Follow(Change{Dropped: []Name{dropped, pinned}, Floor: 2})
	if dead := v.Dead(); !slices.Equal(dead, []Name{dropped}) {
		t.Fatalf("%v are dead", dead)
	}
	if pin.Release(); len(v.Dead()) != 2 {
		t.Fatalf("%v are dead", v.Dead())
	}
}

// checkStore is what holds for either kind of store.
func checkStore(t *testing.T, holders []*holder) {
	t.Helper()
	data := bytes.Repeat([]byte("0123456789"), 300_000)
	name := keepEverywhere(t, holders, data)
	keepEverywhere(t, holders, nil)
	if got, err := holders[1].Read(t.Context(), name, Range{Offset: 13, Length: 4}); string(got) != "3456" {
		t.Fatalf("a range is %q, %v", got, err)
	}
	if _, err := holders[1].Read(t.Context(), name, Range{Offset: name.Size, Length: 1}); err == nil {
		t.Fatal("read past the end")
	}
	follow(holders, Change{Dropped: []Name{name}, Floor: 2})
	eventually(t, "the object was deleted", func() bool {
		_, err := holders[2].Get(t.Context(), name)
		return errors.Is(err, ErrNotFound)
	})
}

func TestOwnDisks(t *testing.T) { checkStore(t, startHolders(t, 3, nil)) }

func TestWriteSurvivesAPowerCut(t *testing.T) {
	disk, data := vfs.NewCrashableMem(), []byte("depths")
	name := NameOf(1, data)
	if err := must(OpenFolder(disk, "/")).Write(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadChecked(t.Context(), must(OpenFolder(disk.CrashClone(vfs.CrashCloneCfg{}), "/")), name); err != nil {
		t.Fatal(err)
	}
}

func TestDamageToAnArchiveCostsOnlyTheObjectsThatItTouches(t *testing.T) {
	holders := startHolders(t, 1, nil)
	names := []Name{keepEverywhere(t, holders, []byte("one")), keepEverywhere(t, holders, []byte("two\n\n"))}
	var archive bytes.Buffer
	if err := holders[0].WriteArchive(t.Context(), &archive, names, nil, func() bool { return true }, 0); err != nil {
		t.Fatal(err)
	}
	read := func(data []byte) (got []Name, err error) {
		_, err = ReadArchive(bufio.NewReader(bytes.NewReader(data)), func(n Name, _ []byte) error { got = append(got, n); return nil })
		return got, err
	}
	if got, err := read(archive.Bytes()); err != nil || !slices.Equal(got, names) {
		t.Fatalf("read %v, %v", got, err)
	}
	second, end := len(heading(names[0])+"one"), archive.Len()-1
	for at := range archive.Len() {
		before, others := names, names
		if at < second {
			before, others = nil, names[1:]
		} else if at < end {
			before, others = names[:1], names[:1]
		}
		if got, err := read(archive.Bytes()[:at]); err != nil || !slices.Equal(got, before) {
			t.Errorf("cut at %d, it gives %v, %v", at, got, err)
		}
		for _, wrong := range []byte{archive.Bytes()[at] ^ 1, '7', '\n'} {
			changed := bytes.Clone(archive.Bytes())
			changed[at] = wrong
			if got, err := read(changed); wrong != archive.Bytes()[at] && (err != nil || !slices.Equal(got, others)) {
				t.Errorf("%q gives %v, %v", changed, got, err)
			}
		}
		if got, _ := read(slices.Delete(bytes.Clone(archive.Bytes()), at, at+1)); at < second && !slices.Equal(got, others) {
			t.Errorf("without byte %d, it gives %v", at, got)
		}
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(NameOf(7, []byte("x")).String())
	f.Add("../LOCK")
	f.Fuzz(func(t *testing.T, text string) {
		if name, err := ParseName(text); err == nil && name.String() != text {
			t.Errorf("%q reads as %s", text, name)
		}
	})
}

func TestAServerThatKnowsNoCoordinatorsCallsNothingLost(t *testing.T) {
	s := OpenRemote(func() Group { return Group{} }, nil, slog.New(slog.DiscardHandler))
	if _, err := s.Get(t.Context(), NameOf(1, []byte("a value"))); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("got %v", err)
	}
}
