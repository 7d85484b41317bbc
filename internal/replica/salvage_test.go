package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

type logDamage int

const (
	flippedBit logDamage = iota
	cutSegment
	cutLog
)

// spoilEntry damages a stopped member's log at an entry.
func (g *group) spoilEntry(m *member, number uint64, how logDamage) {
	segments, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
	for i, path := range segments {
		data, err := os.ReadFile(path)
		must(g.t, err)
		at := bytes.Index(data, numbered(number, g.acknowledged[number]))
		if at < 0 {
			continue
		}
		if data[at] ^= 1; how != flippedBit {
			data = data[:at]
		}
		must(g.t, os.WriteFile(path, data, 0o600))
		if how == cutLog {
			for _, later := range segments[i+1:] {
				must(g.t, os.Remove(later))
			}
		}
		return
	}
	g.t.Fatalf("the log of %s lacks entry %d", m.cfg.Name, number)
}

func TestDamagedLogsMakeUpForEachOther(t *testing.T) { restoreFromDamagedLogs(t, cutLog, 1) }

func TestACutSegmentWithASuccessorIsOnlyAHole(t *testing.T) { restoreFromDamagedLogs(t, cutSegment, 0) }

func restoreFromDamagedLogs(t *testing.T, cut logDamage, unranked int) {
	g := newGroup(t, 3, nil)
	g.sizes.Keep = g.sizes.Hold // so that each log goes back to the founding
	g.start(g.members...)
	var spoilt [4]uint64
	for i := range spoilt {
		g.write(6, 100)
		spoilt[i] = g.next
		// A slow member writes many entries in one frame, and a bad bit costs them all. Each hole must end before the next.
		g.converge()
		g.converge()
	}
	g.write(3, g.sizes.Segment)
	g.converge()
	g.stop(g.members...)
	for i, m := range g.members {
		stores, _ := filepath.Glob(filepath.Join(m.cfg.Dir, storePrefix+"*"))
		must(t, os.RemoveAll(stores[0]))
		g.spoilEntry(m, spoilt[2-i], flippedBit)
	}
	g.spoilEntry(g.members[0], spoilt[3], cut)
	var sources []*Source
	for _, m := range g.members {
		s, err := OpenSurvivor(m.cfg, m.cfg.Dir)
		must(t, err)
		defer s.Close()
		sources, m.cfg.Dir = append(sources, s), t.TempDir()
	}
	// A write may have been confirmed by a member whose log has lost its end, and by the one that is left out.
	if newest, err := Newest(sources[:2]...); err != nil || !slices.Equal(newest.Unranked, sources[:unranked]) {
		t.Errorf("from two folders: %+v, %v", newest, err)
	}
	newest, err := Newest(sources...)
	if must(t, err); len(newest.Unranked)+len(newest.Newer)+len(newest.Parted) > 0 {
		t.Errorf("from all folders: %+v", newest)
	}
	must(t, Restore(g.members[0].cfg, newest))
	g.start(g.members...)
	g.confirm(g.members[0])
	g.converge()
}

func TestADamagedChunkOfASnapshotCostsOnlyItsOwnRecords(t *testing.T) {
	var snapshot bytes.Buffer
	must(t, writeStream(&snapshot, checkpoint{}, func(visit func(key, value []byte) error, _ func(keyvalue.Gap, error) error) error {
		for _, key := range "abcdef" {
			must(t, visit([]byte{byte(key)}, make([]byte, chunkBytes/2)))
		}
		return nil
	}))
	snapshot.Bytes()[snapshot.Len()/2] ^= 1
	var read string
	must(t, openBackup(&snapshot).Records(func(key, _ []byte) error { read += string(key); return nil },
		func(gap keyvalue.Gap, _ error) error {
			read += "[" + string(gap.From) + string(gap.To) + ")"
			return nil
		}))
	if read != "ab[b\x00e)ef" {
		t.Errorf("it has read %q", read)
	}
}

func TestEveryCutOfALogIsNamed(t *testing.T) {
	g := newGroup(t, 1, nil)
	m := g.members[0]
	g.start(m)
	g.write(3, 100)
	segments, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
	last := segments[len(segments)-1]
	g.write(3, 100)
	g.stop(m)
	stores, _ := filepath.Glob(filepath.Join(m.cfg.Dir, storePrefix+"*"))
	must(t, os.RemoveAll(stores[0]))
	read := func() (end uint64, isNamed bool) {
		s, err := OpenSurvivor(m.cfg, m.cfg.Dir)
		must(t, err)
		defer s.Close()
		return s.logEnd().Index, s.log.Open
	}
	whole, _ := read()
	info, err := os.Stat(last)
	must(t, err)
	for size := min(info.Size(), 8<<10); size > 0; size-- {
		must(t, os.Truncate(last, size))
		if end, isNamed := read(); end < whole && !isNamed {
			t.Errorf("a cut at byte %d takes entries %d to %d, and is not named", size, end+1, whole)
			return
		}
	}
}
