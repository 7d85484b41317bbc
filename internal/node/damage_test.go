package node_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

var (
	damageSeed  = flag.Uint64("damage-seed", 1, "the first seed of the test of damaged sources")
	damageCases = flag.Uint64("damage-cases", 8, "how many seeds it runs")
)

// A damagedStock knows which jobs need each object.
type damagedStock struct {
	stock
	// earlier is a backup that the folder's log continues. Without one, the log goes back to the founding.
	earlier string
	users   map[string][]backup.Job
}

func TestARestoreSavesAllThatIsSoundAndNamesTheRest(t *testing.T) {
	tier.Long(t)
	p := newStockedPool(t, onDisks)
	p.addJobsOfEachKind()
	founded := p.learnUsers(p.takeStock(), "")
	// A restored pool has all that in its store, and only what follows in its log.
	must(p.salvage(founded.backup))
	p.resume()
	p.startAgents()
	p.deleteAndTrim()
	earlier := p.backUp()
	p.finish("later", kernels.Job{Shards: 3, Sums: 500, Input: noise(5000, 11)})
	restored := p.learnUsers(p.takeStock(), earlier)

	outcomes := map[string]int{}
	for seed := *damageSeed; seed < *damageSeed+*damageCases; seed++ {
		for _, hasSpares := range []bool{false, true} {
			c := damageCase{stockedPool: p, damagedStock: restored, random: rand.New(rand.NewPCG(seed, 0)), scratch: t.TempDir(), hasSpares: hasSpares}
			c.story = fmt.Sprintf("seed %d, spares %v", seed, hasSpares)
			if seed%4 == 0 {
				c.damagedStock = founded
			}
			outcomes[c.run()]++
			p.check(os.RemoveAll(c.scratch))
			if !c.spoiltAStore {
				break
			}
		}
	}
	t.Log(outcomes)
}

// learnUsers asks the restore itself. If that names too few, the cases find a job that is neither named nor whole.
func (p *stockedPool) learnUsers(s stock, earlier string) damagedStock {
	users := map[string][]backup.Job{}
	for _, path := range objectsIn(s.folder) {
		p.check(os.Rename(path, path+".away"))
		users[path] = must(p.salvage(s.folder)).Jobs
		p.check(os.Rename(path+".away", path))
	}
	return damagedStock{s, earlier, users}
}

type damageCase struct {
	*stockedPool
	damagedStock
	random         *rand.Rand
	scratch, story string
	sources        []string
	// hasLedger says that the sources are certain to have the stock's whole ledger between them.
	hasLedger               bool
	hasSpares, spoiltAStore bool
}

func (c *damageCase) chance(percent int) bool { return c.random.IntN(100) < percent }

// spoil damages one of the files, and reports whether it has at least its length.
func (c *damageCase) spoil(pattern string) (uncut bool) {
	paths := slices.DeleteFunc(must(filepath.Glob(pattern)), func(path string) bool { return must(os.Stat(path)).Size() == 0 })
	if len(paths) == 0 {
		return false
	}
	path := paths[c.random.IntN(len(paths))]
	data := must(os.ReadFile(path))
	at, how := c.random.IntN(len(data)), []string{"flip", "flip", "zeros", "cut"}[c.random.IntN(4)]
	c.story += fmt.Sprintf(", %s at %d of %d in %s", how, at, len(data), strings.TrimPrefix(path, c.scratch))
	switch how {
	case "flip":
		data[at] ^= 1 << c.random.IntN(8)
	case "zeros":
		clear(data[at:min(len(data), at+4096)])
	case "cut":
		data = data[:at]
	}
	c.check(os.WriteFile(path, data, 0o600))
	return how != "cut"
}

func (c *damageCase) newSource(kind string) string {
	c.sources = append(c.sources, filepath.Join(c.scratch, fmt.Sprint(kind, len(c.sources))))
	c.story += "; " + kind
	return c.sources[len(c.sources)-1]
}

func (c *damageCase) addBackup(kind, original string) (hasLedger bool) {
	path := c.newSource(kind)
	c.check(os.WriteFile(path, must(os.ReadFile(original)), 0o600))
	return c.chance(10) || c.spoil(path)
}

func (c *damageCase) addFolder(hasBase bool) (hasLedger bool) {
	path := c.newSource("folder")
	c.check(os.CopyFS(path, os.DirFS(c.folder)))
	if !c.hasSpares {
		c.removeSpares(path)
	}
	for range c.random.IntN(3) {
		c.spoil(filepath.Join(path, "objects", "*"))
	}
	spoilsLog, spoilsStore := c.chance(40), c.chance(60)
	if spoilsLog {
		c.spoil(filepath.Join(path, "log", "*.log"))
	}
	hasStore := !spoilsStore
	if spoilsStore {
		uncut := c.spoil(filepath.Join(path, "store-*", []string{"*", "*.sst", "*.blob", "*.blob"}[c.random.IntN(4)]))
		hasStore, c.spoiltAStore = uncut && c.hasSpares, true
	}
	return !spoilsLog && (hasStore || hasBase)
}

func (c *damageCase) run() (outcome string) {
	hasBase := c.earlier == "" || c.chance(40) && c.addBackup("earlier", c.earlier)
	for range 1 + c.random.IntN(3)/2 {
		if c.chance(35) {
			c.hasLedger = c.addBackup("backup", c.backup) || c.hasLedger
		} else {
			c.hasLedger = c.addFolder(hasBase) || c.hasLedger
		}
	}
	c.random.Shuffle(len(c.sources), func(i, k int) { c.sources[i], c.sources[k] = c.sources[k], c.sources[i] })
	restored, err := c.salvage(c.sources...)
	if err != nil {
		if c.hasLedger {
			c.t.Errorf("%s: %v", c.story, err)
		}
		return "no ledger"
	}
	c.story += fmt.Sprintf(": %q", restored.Losses)
	for _, job := range restored.Jobs {
		if c.hasLedger && !c.lacksAnObject(job) {
			c.t.Errorf("%s: %s has a sound copy", c.story, job.ID)
		}
	}
	c.resume()
	defer c.stop("g1", "c1")
	outcome = "whole"
	mayBeOlder := !c.hasLedger && strings.Contains(fmt.Sprint(restored.Losses), "later changes")
	for id, want := range c.contents {
		if isNamed(restored, id) {
			outcome = min(outcome, "some jobs named")
		} else if got, err := c.contentOf(id); got != want && mayBeOlder {
			outcome = "later changes named"
		} else if got != want || err != nil {
			c.t.Errorf("%s: %s of %v is neither named nor whole: %v", c.story, id, c.ids, err)
		}
	}
	return outcome
}

func (c *damageCase) lacksAnObject(job backup.Job) bool {
	var all []byte
	for _, source := range c.sources {
		for _, path := range append(objectsIn(source), source) {
			data, _ := os.ReadFile(path)
			all = append(all, data...)
		}
	}
	for path, users := range c.users {
		if slices.Contains(users, job) && !bytes.Contains(all, must(os.ReadFile(path))) {
			return true
		}
	}
	return false
}
