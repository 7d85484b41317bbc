package peer

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

const (
	addressesFile = "coordinators.v1"
	timelineFile  = "founded.v1"
)

// A Directory is what a gateway or a keeper knows of its pool: where the coordinators are, and which pool it is.
// It is kept on disk, so that the pool is still found after every configured coordinator has been replaced.
// It is safe for concurrent use.
type Directory struct {
	keys             string
	configured, dirs []string
	log              *slog.Logger
	// reused says that a folder had the notes of a pool with other keys.
	reused bool
	// saving is held while files are written, which mu never is.
	saving sync.Mutex
	saved  map[string]attempt // by path
	// refusals has the last reason of each leader that is being shown the receipts, by address.
	refusals sync.Map

	mu     sync.Mutex
	learnt []string
	// timeline is that of the last leader.
	timeline timeline.Timeline
	// roster has the addresses that the last leader gave.
	roster []string
	// receipts has the newest that a leader gave, or at first the one of each folder.
	receipts []string
	// revocations are kept likewise.
	revocations []Revocations
}

// OpenDirectory keeps a copy in each of dirs that is not empty, since a data folder may be emptied and the settings may be read-only.
// keys is a word for the pool's, so that what was noted of a pool with others does not count.
func OpenDirectory(keys string, configured []string, logger *slog.Logger, dirs ...string) *Directory {
	d := &Directory{keys: keys, configured: configured, log: logger, saved: map[string]attempt{}}
	for _, dir := range dirs {
		if dir != "" {
			d.dirs = append(d.dirs, dir)
			d.read(dir)
		}
	}
	return d
}

func (d *Directory) read(dir string) {
	addresses, words := readWords(filepath.Join(dir, addressesFile)), readWords(filepath.Join(dir, timelineFile))
	var keys, settings string
	var noted timeline.Timeline
	read, err := fmt.Sscan(strings.Join(words, " "), &keys, &noted.First, &noted.Epoch, &settings)
	if err == nil && keys != d.keys {
		d.reused = true
		return
	} else if err == nil {
		d.receipts = union(d.receipts, words[read:])
		// Release 0.5.0 wrote no epoch until that had changed.
		if noted.Epoch = cmp.Or(noted.Epoch, noted.First); noted.Epoch > d.timeline.Epoch {
			d.timeline = noted
		}
	}
	d.readRevocations(dir)
	d.roster = union(d.roster, addresses)
	// An operator who has since listed wholly other coordinators means those alone, as for a restore on new hosts.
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
	errReplacedPool = errors.New("a coordinator leads the pool as it was before a restore or a new epoch that this node has seen: " +
		"stop its group and start the newer one. To go on with it instead, restore the pool from its data folder while this node runs, " +
		"or delete " + timelineFile + " in this node's settings and data, and restart it")
)

// Check says why the leader of a timeline may not be followed, if so.
func (d *Directory) Check(line timeline.Timeline) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case line.Continues(d.timeline.Epoch):
		return nil
	case line.Epoch == line.First && line.First != d.timeline.First:
		return errSecondPool
	}
	return errReplacedPool
}

// HearFollower takes no address away, since its list may be old, as that of a retired coordinator is.
func (d *Directory) HearFollower(addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.learnt = union(d.learnt, addresses)
}

// HearLeader stores what a leader says of its pool, unless that is another. Call it every few seconds while it leads.
func (d *Directory) HearLeader(addresses []string, line timeline.Timeline) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if err := d.Check(line); err != nil {
		return err
	}
	addresses = union(addresses, nil)
	d.mu.Lock()
	d.learnt, d.roster, d.timeline = addresses, addresses, line
	d.mu.Unlock()
	d.saveTimeline()
	d.save(addressesFile, addresses)
	return nil
}

func (d *Directory) saveTimeline() {
	d.mu.Lock()
	words := append([]string{d.keys, fmt.Sprint(d.timeline.First), fmt.Sprint(d.timeline.Epoch), d.settings()}, d.receipts...)
	var list []string
	if len(d.revocations) > 0 {
		list = []string{d.revocations[0].Digest, d.revocations[0].Signed}
	}
	d.mu.Unlock()
	if d.reused { // first, or the next start would take the other pool's list for this one's
		d.save(revocationsFile, list)
	}
	d.save(timelineFile, words)
}

// save tries a write that has failed again at each call, and warns of it once.
func (d *Directory) save(file string, words []string) {
	for _, dir := range d.dirs {
		path := filepath.Join(dir, file)
		last, tried := d.saved[path]
		if tried && last.failed == nil && slices.Equal(last.words, words) {
			continue
		}
		err := atomicfile.Write(path, []byte(strings.Join(words, "\n")+"\n"), 0o600)
		if d.saved[path] = (attempt{words, err}); err != nil && last.failed == nil {
			d.log.Warn("cannot remember the pool's coordinators", "error", err)
		}
	}
}

type attempt struct {
	words  []string
	failed error
}
