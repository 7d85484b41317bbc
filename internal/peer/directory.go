package peer

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

const (
	addressesFile = "coordinators.v1"
	foundedFile   = "founded.v1"
)

// An Origin tells apart pools with the same keys. Coordinators that have lost both their disks and their
// notes can found a second, so the leader of a pool that is younger than the known one is refused.
type Origin struct {
	// Founded is the date of the founding, or zero for a pool of release 0.4.0 or earlier.
	Founded uint64
	// Adopted says that an operator has since restored the pool, or given it a new epoch. It is then never refused.
	Adopted bool
}

// A Directory is what a gateway or a keeper knows of its pool: where the coordinators are, and which pool it is.
// It is kept on disk, so that the pool is still found after every configured coordinator has been replaced.
// It is safe for concurrent use.
type Directory struct {
	configured, dirs []string
	log              *slog.Logger
	// saving is held while files are written, which mu never is.
	saving sync.Mutex
	saved  map[string][]string // by file

	mu      sync.Mutex
	learnt  []string
	founded uint64
}

// OpenDirectory keeps a copy in each of dirs that is not empty, since a data folder may be emptied and the settings may be read-only.
func OpenDirectory(configured []string, logger *slog.Logger, dirs ...string) *Directory {
	d := &Directory{configured: configured, log: logger, saved: map[string][]string{}, founded: math.MaxUint64}
	for _, dir := range dirs {
		if dir == "" {
			continue
		}
		d.dirs, d.learnt = append(d.dirs, dir), union(d.learnt, readWords(filepath.Join(dir, addressesFile)))
		for _, word := range readWords(filepath.Join(dir, foundedFile)) {
			if founded, err := strconv.ParseUint(word, 10, 64); err == nil {
				d.founded = min(d.founded, founded)
			}
		}
	}
	return d
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func readWords(path string) []string {
	text, _ := os.ReadFile(path) // the next leader writes it again
	return strings.Fields(string(text))
}

// Addresses returns those of all coordinators that are known.
func (d *Directory) Addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return union(d.configured, d.learnt)
}

// ErrOtherPool refuses the leader of a pool that was founded a second time.
var ErrOtherPool = errors.New("a coordinator leads a second, empty pool that was founded with the same keys: " +
	"restore the pool, or empty that coordinator's data folder while the others run")

// Check returns [ErrOtherPool] unless the leader of such a pool may be followed.
func (d *Directory) Check(origin Origin) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if origin.Founded > d.founded && !origin.Adopted {
		return ErrOtherPool
	}
	return nil
}

// HearFollower takes no address away, since its list may be old, as that of a retired coordinator is.
func (d *Directory) HearFollower(addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.learnt = union(d.learnt, addresses)
}

// HearLeader stores what a leader says of its pool, unless that is another.
func (d *Directory) HearLeader(addresses []string, origin Origin) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if err := d.Check(origin); err != nil {
		return err
	}
	addresses = union(addresses, nil)
	d.mu.Lock()
	d.learnt, d.founded = addresses, origin.Founded
	d.mu.Unlock()
	d.save(foundedFile, []string{fmt.Sprint(origin.Founded)})
	d.save(addressesFile, addresses)
	return nil
}

func (d *Directory) save(file string, words []string) {
	if slices.Equal(d.saved[file], words) {
		return
	}
	d.saved[file] = words
	for _, dir := range d.dirs {
		if err := atomicfile.Write(filepath.Join(dir, file), []byte(strings.Join(words, "\n")+"\n"), 0o600); err != nil {
			d.log.Warn("cannot remember the pool's coordinators", "error", err)
		}
	}
}
