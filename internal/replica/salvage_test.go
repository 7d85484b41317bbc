package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

// spoilEntry flips a bit of an entry in a stopped member's log, or cuts the log there.
func (g *group) spoilEntry(m *member, number uint64, cut bool) {
	segments, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "log", "*.log"))
	for i, path := range segments {
		data, err := os.ReadFile(path)
		must(g.t, err)
		if at := bytes.Index(data, numbered(number, g.acknowledged[number])); at >= 0 {
			if data[at] ^= 1; cut {
				data = data[:at]
				for _, later := range segments[i+1:] { // or the cut would only be a hole
					must(g.t, os.Remove(later))
				}
			}
			must(g.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
}

func TestDamagedLogsMakeUpForEachOther(t *testing.T) {
	g := startGroup(t, 3)
	g.write(30, 100)
	g.converge()
	g.stop(g.members...)
	for i, m := range g.members {
		stores, _ := filepath.Glob(filepath.Join(m.cfg.Dir, storePrefix+"*"))
		must(t, os.RemoveAll(stores[0]))
		g.spoilEntry(m, g.next-uint64(10+5*i), false)
	}
	g.spoilEntry(g.members[0], g.next-2, true)
	var sources []*Source
	for _, m := range g.members {
		s, err := OpenSurvivor(m.cfg, m.cfg.Dir)
		must(t, err)
		defer s.Close()
		sources, m.cfg.Dir = append(sources, s), t.TempDir()
	}
	// A write may have been confirmed by the member whose log is cut, and by the one that is left out.
	if newest, err := Newest(sources[:2]...); err != nil || !slices.Equal(newest.Unranked, sources[:1]) {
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
