package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func unpaced(int) error { return nil }

func check(l *Log) error {
	_, err := l.Check(unpaced)
	return err
}

// spoil overwrites some bytes of a random segment in place, as a bad sector would.
func spoil(t *testing.T, random *rand.Rand, l *Log) {
	s := l.segments[random.IntN(len(l.segments))]
	file, err := l.fs.OpenReadWrite(l.path(s.number), vfs.WriteCategoryUnspecified)
	must(t, err)
	at := random.IntN(s.bytes)
	if random.IntN(10) == 0 {
		at = 0
	}
	_, err = file.WriteAt([]byte(strings.Repeat("\xa5", min(1+random.IntN(3000), s.bytes-at))), int64(at))
	must(t, errors.Join(err, file.Close()))
}

func randomLog(t *testing.T, random *rand.Rand) (*Log, model) {
	l, _, err := Open(vfs.NewMem(), "/log", small)
	must(t, errors.Join(err, l.Rotate(nil)))
	l.SetNote([]byte("note"))
	return l, model{}.steps(t, random, l, 1, 30)
}

func (m model) steps(t *testing.T, random *rand.Rand, l *Log, from, count uint64) model {
	for term := from; term < from+count; term++ {
		var err error
		m, err = m.step(random, l, term)
		must(t, err)
	}
	return m
}

func TestDamageCostsOnlyTheEntriesBeforeIt(t *testing.T) {
	survived := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, m := randomLog(t, random)
		for range 1 + random.IntN(2) {
			spoil(t, random, l)
		}
		for start := range uint64(3) { // a hole stays where it is, and is met again
			var found Found
			var err error
			l, found, err = Open(l.fs, "/log", small)
			if must(t, err); found.Damage != nil && start == 0 {
				break
			}
			if m = m.after(l, found); !m.matches(l, found.State) {
				t.Fatalf("seed %d, start %d: the log is not the end of what was written: %+v", seed, start, found)
			}
			must(t, l.Rotate(found.State))
			m = m.steps(t, random, l, 100+10*start, random.Uint64N(4))
			survived++
		}
	}
	if survived < 600 {
		t.Errorf("only %d of 1200 starts went on", survived)
	}
}

func TestDamageThatCostsNoEntryLeavesTheNote(t *testing.T) {
	survived := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, m := randomLog(t, random)
		note := strings.Repeat("newest", 100)
		l.SetNote([]byte(note))
		must(t, l.Rotate([]byte(m.state)))
		m = m.steps(t, random, l, 100, random.Uint64N(8))
		spoil(t, random, l)
		must(t, l.Append(nil, []byte(m.state))) // damage to the last batch may have cost a promise
		_, found, err := Open(l.fs, "/log", small)
		if must(t, err); found.Damage != nil || found.Shortened != nil {
			continue
		}
		if survived++; string(found.Note) != note {
			t.Fatalf("seed %d: the note is %.20q", seed, found.Note)
		}
	}
	if survived < 100 {
		t.Errorf("only %d logs lost no entry", survived)
	}
}

func TestATrimmedLogOpensWhateverItsCheckHadFound(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, m := randomLog(t, random)
		spoil(t, random, l)
		for round := uint64(0); ; round++ {
			through, err := l.Check(unpaced)
			if err == nil {
				break
			} else if round > 2 || !errors.Is(err, ErrDamaged) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if through > m.base {
				m.base, m.entries = through, m.entries[through-m.base:]
			}
			must(t, l.Trim(through, []byte(m.state)))
		}
		l, found, err := Open(l.fs, "/log", small)
		if must(t, err); found.Shortened != nil || !m.matches(l, found.State) || string(found.Note) != "note" {
			t.Fatalf("seed %d: %+v", seed, found)
		}
	}
}

func TestASectorThatCannotBeReadIsAHole(t *testing.T) {
	for path, fatal := range map[string]bool{"/log/000000000002.log": false, "/log/000000000003.log": true} {
		disk := vfs.NewMem()
		m := written(t, disk, "/log")
		l, found, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == path && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
			}
			return nil
		})), "/log", small)
		must(t, err)
		if !found.blames(path) || fatal != (found.Damage != nil) || !fatal && !m.matchesPast(2, l, found) {
			t.Errorf("%s: %+v", path, found)
		}
	}
}

// Members that cannot elect a leader go on storing votes, and no entry.
func TestAHoleAfterTheLastEntryCostsNothingIfAVoteFollows(t *testing.T) {
	l, m := randomLog(t, rand.New(rand.NewPCG(1, 0)))
	must(t, errors.Join(l.Rotate(nil), l.Append(nil, []byte("lost"))))
	m.state = "kept"
	must(t, errors.Join(l.Append(nil, []byte(m.state)), l.Close()))
	rewrite(t, l.fs, l.path(l.header.Number), func(data []byte) []byte { return bytes.Replace(data, []byte("lost"), []byte("last"), 1) })
	l, found, err := Open(l.fs, "/log", small)
	if must(t, err); found.Shortened != nil || !m.matches(l, found.State) {
		t.Errorf("%+v", found)
	}
}

func TestADamagedMarkBetweenBatchesCostsNoEntry(t *testing.T) {
	for at := range markBytes {
		l, _, err := Open(vfs.NewMem(), "/log", small)
		m := model{state: "state"}
		must(t, errors.Join(err, l.Rotate([]byte(m.state))))
		var markAt int
		for range 3 {
			markAt = l.segments[0].bytes
			m.entries = append(m.entries, &pb.Entry{Index: new(m.last() + 1), Term: new(uint64(1)), Data: []byte("data")})
			must(t, l.Append(m.entries[len(m.entries)-1:], []byte(m.state)))
		}
		must(t, l.Close())
		rewrite(t, l.fs, l.path(1), func(data []byte) []byte { data[markAt+at] ^= 1; return data })
		l, found, err := Open(l.fs, "/log", small)
		if must(t, err); !m.matches(l, found.State) {
			t.Errorf("byte %d of the mark: %+v", at, found)
		}
	}
}
