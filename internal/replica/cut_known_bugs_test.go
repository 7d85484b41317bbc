//go:build knownbugs

package replica

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKnownBug_cut_log_restores_an_older_ledger(t *testing.T) {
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
