package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

var small = Limits{SegmentBytes: 16 << 10, CacheBytes: 4 << 10}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A model is what a log should hold.
type model struct {
	base    uint64
	entries []*pb.Entry
	state   string
}

func (m model) last() uint64 { return m.base + uint64(len(m.entries)) }

// matches allows the log to have compacted less than the model.
func (m model) matches(l *Log, state []byte) bool {
	first, _ := l.FirstIndex()
	if last, _ := l.LastIndex(); string(state) != m.state || last != m.last() || first > m.base+1 {
		return false
	}
	entries, err := l.Entries(m.base+1, m.last()+1, 1<<30)
	return err == nil && slices.EqualFunc(entries, m.entries, func(a, b *pb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
	})
}

// after drops the entries that a log says it has lost to damage.
func (m model) after(l *Log, found Found) model {
	if first, _ := l.FirstIndex(); found.Shortened != nil && first > m.base+1 && first <= m.last()+1 {
		if dropped := m.entries[first-m.base-2]; l.Holds(Position{dropped.GetIndex(), dropped.GetTerm()}) {
			m.base, m.entries = first-1, m.entries[first-m.base-1:]
		}
	}
	return m
}

// step makes one random change to the log, and returns the model after it.
func (m model) step(random *rand.Rand, l *Log, term uint64) (model, error) {
	switch choice := random.IntN(20); {
	case choice == 0:
		m = model{base: m.last() + 5, state: fmt.Sprint(term)}
		return m, l.Reset(Position{m.base, term}, []byte(m.state))
	case choice < 4:
		dropped := random.IntN(len(m.entries) + 1)
		m.base, m.entries = m.base+uint64(dropped), m.entries[dropped:]
		return m, errors.Join(l.Compact(m.base, []byte(m.state)), l.RemoveUnused())
	case choice == 4:
		m.state = fmt.Sprint(term)
		return m, l.Append(nil, []byte(m.state))
	case choice < 8:
		m.entries = m.entries[:random.IntN(len(m.entries)+1)]
	}
	kept := len(m.entries)
	m.entries, m.state = slices.Clone(m.entries), fmt.Sprint(term)
	for range 1 + random.IntN(4) {
		data := bytes.Repeat([]byte{byte(term)}, random.IntN(5000))
		m.entries = append(m.entries, &pb.Entry{Index: new(m.last() + 1), Term: new(term), Data: data})
	}
	return m, l.Append(m.entries[kept:], []byte(m.state))
}

func TestPowerCutKeepsWholeWrites(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var before, after model
		var term uint64
		for range 30 {
			fuse := -1
			fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if fuse > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					fuse--
				}
				if fuse == 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))
			l, found, err := Open(fs, "/log", small)
			must(t, errors.Join(err, found.Damage))
			if after.matches(l, found.State) {
				before = after
			} else if after = before; !before.matches(l, found.State) || found.Copied {
				t.Fatalf("seed %d: the log is neither as before its last write, nor as after it", seed)
			}
			fuse = 1 + random.IntN(60)
			for err = l.Rotate([]byte(before.state)); err == nil; {
				term++
				before = after
				after, err = before.step(random, l, term)
			}
			if random.IntN(4) > 0 { // otherwise it was only killed
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			}
		}
	}
}

// written returns a closed log of three segments.
func written(t testing.TB, fs vfs.FS, dir string) model {
	l, _, err := Open(fs, dir, small)
	must(t, err)
	m := model{state: "state"}
	for range 3 {
		must(t, l.Rotate([]byte(m.state)))
		for range 2 {
			m.entries = append(m.entries, &pb.Entry{Index: new(m.last() + 1), Term: new(uint64(1)), Data: []byte("data")})
			must(t, l.Append(m.entries[len(m.entries)-1:], []byte(m.state)))
		}
	}
	must(t, l.Close())
	return m
}

// matchesPast is for a log of [written] with damage in one segment. That may cost no later segment's entries,
// but for the first, which can become the base.
func (m model) matchesPast(segment int, l *Log, found Found) bool {
	first, _ := l.FirstIndex()
	return first <= uint64(2*segment+2) && m.after(l, found).matches(l, found.State)
}

func (f Found) blames(path string) bool { return blames(cmp.Or(f.Damage, f.Shortened), path) }

func blames(err error, path string) bool {
	return errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), path)
}

func rewrite(t testing.TB, fs vfs.FS, path string, edit func([]byte) []byte) {
	data, _, err := (&Log{fs: fs}).readFile(path, 1<<30)
	must(t, err)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(edit(data))
	must(t, errors.Join(err, file.Close()))
}

func TestEveryFlippedByteIsFoundOrHarmless(t *testing.T) {
	for number := range 3 {
		path := fmt.Sprintf("/log/%012d.log", number+1)
		for at, size := 0, 1; at < size; at++ {
			fs := vfs.NewMem()
			m := written(t, fs, "/log")
			rewrite(t, fs, path, func(data []byte) []byte { size = len(data); data[at] ^= 0x10; return data })
			l, found, err := Open(fs, "/log", small)
			must(t, err)
			damage := cmp.Or(found.Damage, found.Shortened)
			if found.Damage == nil && !m.matchesPast(number+1, l, found) || damage != nil && !blames(damage, path) {
				t.Fatalf("byte %d of %s: %v", at, path, damage)
			}
			if number < 2 && found.Damage != nil {
				t.Fatalf("byte %d of %s has cost the sound entries after it: %v", at, path, found.Damage)
			}
		}
	}
}

func TestAnOpenLogFindsEachFlipThatWouldSpoilItsNextStart(t *testing.T) {
	for number := range 3 {
		path := fmt.Sprintf("/log/%012d.log", number+1)
		for at, size := 0, 1; at < size; at++ {
			fs := vfs.NewMem()
			written(t, fs, "/log")
			l, _, err := Open(fs, "/log", small)
			must(t, errors.Join(err, check(l)))
			rewrite(t, fs, path, func(data []byte) []byte { size = len(data); data[at] ^= 0x10; return data })
			through, checked := l.Check(unpaced)
			if _, found, _ := Open(fs, "/log", small); cmp.Or(found.Damage, found.Shortened) != nil && checked == nil {
				t.Fatalf("byte %d of %s: the check says %v, and a start %+v", at, path, checked, found)
			}
			// A start may get past a flip that the check reports. But that must be this one, and cost no later segment's entries.
			if checked != nil && (!blames(checked, path) || through > uint64(2*(number+1))) {
				t.Fatalf("byte %d of %s: the check would drop %d entries, as %v", at, path, through, checked)
			}
		}
	}
}

func TestASoundLogPassesItsCheckBesideTheWriter(t *testing.T) {
	l, _, err := Open(vfs.NewMem(), "/log", small)
	must(t, errors.Join(err, l.Rotate(nil)))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	checked := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = check(l)
		}
		checked <- err
	}()
	m, random := model{}, rand.New(rand.NewPCG(1, 0))
	for term := range uint64(2000) {
		m, err = m.step(random, l, term+1)
		must(t, err)
	}
	stop()
	must(t, <-checked)
}

func TestMissingSegmentIsNamed(t *testing.T) {
	for number := range 3 {
		fs, path := vfs.NewMem(), fmt.Sprintf("/log/%012d.log", number+1)
		m, newest := written(t, fs, "/log"), number == 2
		must(t, fs.Remove(path))
		l, found, err := Open(fs, "/log", small)
		if must(t, err); !found.blames(path) || newest != (found.Damage != nil) || !newest && !m.matchesPast(number+1, l, found) {
			t.Errorf("without %s: %+v", path, found)
		}
	}
}

// The mark that ends a segment once filled a torn write's hole, and brought the rest of it back.
func TestTornWriteStaysDropped(t *testing.T) {
	fs := vfs.NewMem()
	m := written(t, fs, "/log")
	rewrite(t, fs, "/log/000000000003.log", func(data []byte) []byte {
		h, _ := readHeader(data)
		synced := len(data) - frameHead - 1
		clear(data[synced:])
		torn := framer{offset: len(data), synced: synced, salt: h.salt()}
		torn.add(kindState, []byte("never synced"))
		return append(data, torn.buf...)
	})
	for range 2 {
		l, found, err := Open(fs, "/log", small)
		if must(t, err); !m.matches(l, found.State) {
			t.Fatalf("found %q, %v", found.State, found.Damage)
		}
		must(t, l.Rotate(found.State))
	}
}

func TestDamageAfterOpenIsNotServed(t *testing.T) {
	fs := vfs.NewMem()
	written(t, fs, "/log")
	l, _, err := Open(fs, "/log", small)
	must(t, err)
	rewrite(t, fs, "/log/000000000002.log", func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("data"), []byte("date")) })
	if _, err := l.Entries(1, 7, 1<<30); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestCopiesAreNoticed(t *testing.T) {
	// keepingTime rewrites a file as cp -a would, over itself or by a rename.
	keepingTime := func(from, to string) {
		info, err := os.Stat(from)
		must(t, err)
		data, err := os.ReadFile(from)
		must(t, errors.Join(err, os.WriteFile(to, data, 0o600), os.Chtimes(to, info.ModTime(), info.ModTime()), os.Rename(to, from)))
	}
	for name, test := range map[string]struct {
		move   func(dir string) string
		copied bool
	}{
		"renamed": {func(dir string) string { must(t, os.Rename(dir, dir+"2")); return dir + "2" }, false},
		"copied":  {func(dir string) string { must(t, os.CopyFS(dir+"2", os.DirFS(dir))); return dir + "2" }, true},
		"overwritten in place": {func(dir string) string {
			keepingTime(filepath.Join(dir, formatName), filepath.Join(dir, formatName))
			return dir
		}, true},
		"only the changed file written over": {func(dir string) string {
			time.Sleep(200 * time.Millisecond)
			keepingTime(filepath.Join(dir, "000000000003.log"), filepath.Join(dir, "000000000003.log"))
			if _, _, err := Open(vfs.Default, dir, small); err != nil { // a start that is killed must leave the sign
				t.Fatal(err)
			}
			return dir
		}, true},
		"only the changed file replaced": {func(dir string) string {
			keepingTime(filepath.Join(dir, "000000000003.log"), filepath.Join(dir, "part"))
			return dir
		}, true},
	} {
		dir := filepath.Join(t.TempDir(), "log")
		written(t, vfs.Default, dir)
		time.Sleep(20 * time.Millisecond) // file times are as coarse as the kernel's tick
		if _, found, err := Open(vfs.Default, test.move(dir), small); err != nil || found.Copied != test.copied {
			t.Errorf("%s: %+v, %v", name, found, err)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	written(t, fs, "/log")
	rewrite(t, fs, "/log/FORMAT", func([]byte) []byte { return []byte("tidepool log 2\n") })
	if _, _, err := Open(fs, "/log", small); err == nil || !strings.Contains(err.Error(), "/log/FORMAT says format 2") {
		t.Errorf("got %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(uint16(70), []byte("junk"))
	f.Add(uint16(1000), []byte{0})
	f.Fuzz(func(t *testing.T, at uint16, junk []byte) {
		fs := vfs.NewMem()
		m := written(t, fs, "/log")
		rewrite(t, fs, "/log/000000000002.log", func(data []byte) []byte { return slices.Insert(data, min(int(at), len(data)), junk...) })
		l, found, err := Open(fs, "/log", small)
		if must(t, err); found.Damage == nil && !m.matchesPast(2, l, found) {
			t.Fatal("wrong data was served")
		}
	})
}
