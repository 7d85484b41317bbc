package peer

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

const (
	addressesFile = "coordinators.v1"
	originFile    = "founded.v1"
)

// An Origin tells apart pools with the same keys. Coordinators that have lost both their disks and their notes
// can found a second, and those that were down during a restore can go on with the one that it replaced.
type Origin struct {
	// Founded is the first epoch, which is a date, or zero for a pool of release 0.4.0 or earlier.
	Founded uint64
	// Epoch is later if an operator has since restored the pool, or given it a new one. A leader of those releases gives none.
	Epoch uint64
	// Presumed says that no operator has told the last restore to leave out coordinators.
	Presumed bool
}

// adopted returns the epoch if an operator has chosen it, and otherwise zero.
func (o Origin) adopted() uint64 {
	if o.Epoch == o.Founded {
		return 0
	}
	return o.Epoch
}

// A Directory is what a gateway or a keeper knows of its pool: where the coordinators are, and which pool it is.
// It is kept on disk, so that the pool is still found after every configured coordinator has been replaced.
// It is safe for concurrent use.
type Directory struct {
	keys             string
	configured, dirs []string
	log              *slog.Logger
	// saving is held while files are written, which mu never is.
	saving sync.Mutex
	saved  map[string][]string // by file

	mu     sync.Mutex
	learnt []string
	// founded is that of the last leader, and adopted the latest of any.
	founded, adopted uint64
	// roster has the addresses that the last leader gave.
	roster []string
	// receipts has the newest that a leader gave, or at first the one of each folder.
	receipts []string
}

// OpenDirectory keeps a copy in each of dirs that is not empty, since a data folder may be emptied and the settings may be read-only.
// keys is a word for the pool's, so that what was noted of a pool with others does not count.
func OpenDirectory(keys string, configured []string, logger *slog.Logger, dirs ...string) *Directory {
	d := &Directory{keys: keys, configured: configured, log: logger, saved: map[string][]string{}, founded: math.MaxUint64}
	for _, dir := range dirs {
		if dir != "" {
			d.dirs = append(d.dirs, dir)
			d.read(dir)
		}
	}
	return d
}

func (d *Directory) read(dir string) {
	addresses, words := readWords(filepath.Join(dir, addressesFile)), readWords(filepath.Join(dir, originFile))
	var keys, settings string
	var founded, adopted uint64
	read, err := fmt.Sscan(strings.Join(words, " "), &keys, &founded, &adopted, &settings)
	if err == nil && keys != d.keys {
		return
	} else if err == nil {
		d.founded, d.adopted, d.receipts = min(d.founded, founded), max(d.adopted, adopted), union(d.receipts, words[read:])
	}
	d.roster = union(d.roster, addresses)
	// An operator who has since listed wholly other coordinators means those alone, as in a copy of the folder for a drill.
	edited := err == nil && len(d.configured) > 0 && settings != d.settings()
	if !edited || slices.ContainsFunc(addresses, func(known string) bool { return slices.Contains(d.configured, known) }) {
		d.learnt = union(d.learnt, addresses)
	}
}

// settings is one word for the configured addresses.
func (d *Directory) settings() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(strings.Join(union(d.configured, nil), " "))))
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

var (
	errSecondPool = errors.New("a coordinator leads a second, empty pool that was founded with the same keys: " +
		"restore the pool, or empty that coordinator's data folder while the others run")
	errReplacedPool = errors.New("a coordinator leads the pool as it was before a restore or a new epoch: " +
		"stop its group and start the newer one, or go back to it by deleting " + originFile + " on each gateway and keeper, and restarting them. " +
		"If it was restored last, its host's clock was behind that of the restore before: set the clock, and restore it again, " +
		"or if the earlier clock was the wrong one, delete those files")
	errLeavesOut = errors.New("a coordinator leads a restored copy that leaves out coordinators which the pool has had, and may be a drill: " +
		"if it is the pool, delete " + addressesFile + " in the settings' and data folders of this node, and restart it")
)

// Check says why the leader of such a pool may not be followed, if so.
func (d *Directory) Check(addresses []string, origin Origin) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case origin.Founded > d.founded && origin.adopted() == 0:
		return errSecondPool
	case origin.Epoch != 0 && origin.Epoch < d.adopted:
		return errReplacedPool
	case origin.Presumed && origin.adopted() > d.adopted && slices.ContainsFunc(d.roster, func(known string) bool { return !slices.Contains(addresses, known) }):
		return errLeavesOut
	}
	return nil
}

// HearFollower takes no address away, since its list may be old, as that of a retired coordinator is.
func (d *Directory) HearFollower(addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.learnt = union(d.learnt, addresses)
}

// HearLeader stores what a leader says of its pool, unless that is another. Call it every few seconds while it leads.
func (d *Directory) HearLeader(addresses []string, origin Origin) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if err := d.Check(addresses, origin); err != nil {
		return err
	}
	addresses = union(addresses, nil)
	d.mu.Lock()
	d.learnt, d.founded, d.adopted = addresses, origin.Founded, max(d.adopted, origin.adopted())
	d.roster = addresses
	d.mu.Unlock()
	d.saveOrigin()
	d.save(addressesFile, addresses)
	return nil
}

func (d *Directory) saveOrigin() {
	d.mu.Lock()
	words := append([]string{d.keys, fmt.Sprint(d.founded), fmt.Sprint(d.adopted), d.settings()}, d.receipts...)
	d.mu.Unlock()
	d.save(originFile, words)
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
