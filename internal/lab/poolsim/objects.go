package poolsim

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A shelf is one process's objects. Its folder, its inventory and the count of a majority are
// the real ones. It stands in for the store's goroutines and sockets, and moves an object in an instant.
type shelf struct {
	p         *process
	folder    *objects.Folder
	inventory *objects.Inventory
}

// The simulated disk never waits, so nothing needs a deadline.
var forever = context.Background()

func (p *process) openShelf() (err error) {
	p.shelf = &shelf{p: p, inventory: objects.NewInventory()}
	if p.shelf.folder, err = objects.OpenFolder(p.disk, dataDir); err != nil {
		return err
	}
	names, err := p.shelf.folder.List(forever)
	p.shelf.inventory.SetHeld(true, names...)
	return err
}

func (h *shelf) incomplete() bool { return h.inventory.Counts().Missing > 0 }

// reach returns the shelf of the coordinator at an address, or nil if it would not answer.
func (h *shelf) reach(address string) *shelf {
	s, to := h.p.s, h.p.s.byAddress[address]
	if to.process == nil || !to.process.awake() || to != h.p.member && (!s.open(h.p.name, to.name) || !s.open(to.name, h.p.name)) {
		return nil
	}
	return to.process.shelf
}

// seats returns the coordinators' addresses, and which of them vote.
func (h *shelf) seats() (addresses []string, votes map[string]bool) {
	votes = map[string]bool{}
	for _, member := range h.p.node.Status().Members {
		if !slices.Contains(addresses, member.Address) {
			addresses, votes[member.Address] = append(addresses, member.Address), member.Voter
		}
	}
	return addresses, votes
}

func (h *shelf) full() bool { return h.p.s.now < h.p.stalledUntil }

func (h *shelf) write(name objects.Name, data []byte) error {
	if h == nil {
		return errBroken
	} else if h.full() {
		return objects.ErrFull
	}
	defer h.p.checkPower()
	err := h.folder.Write(forever, name, data)
	if err == nil {
		h.inventory.SetHeld(true, name)
	}
	return err
}

func (h *shelf) read(name objects.Name) ([]byte, error) {
	if h == nil {
		return nil, errBroken
	}
	data, err := objects.ReadChecked(forever, h.folder, name)
	if err != nil {
		h.inventory.SetHeld(false, name)
		return nil, objects.ErrNotFound
	}
	return data, nil
}

// PutSparing often stops at a bare majority, so that the others must fetch the object.
func (h *shelf) PutSparing(name objects.Name, data []byte, spare string) (spared bool, err error) {
	s := h.p.s
	addresses, votes := h.seats()
	s.rand.Shuffle(len(addresses), func(i, k int) { addresses[i], addresses[k] = addresses[k], addresses[i] })
	var majority objects.Majority
	for _, address := range addresses {
		if votes[address] {
			majority.Voters++
		}
	}
	reserve := slices.Index(addresses, addressOf(spare))
	if spared = reserve >= 0 && objects.MaySpare(majority.Voters); spared {
		addresses = append(slices.Delete(addresses, reserve, reserve+1), addressOf(spare))
	}
	safe, failures := false, errBroken
	for _, address := range addresses {
		if safe && (s.chance(0.7) || spared && address == addressOf(spare)) {
			continue
		}
		spared = spared && address != addressOf(spare)
		err := h.reach(address).write(name, data)
		if failures = errors.Join(failures, err); votes[address] {
			_, safe = majority.Count(err == nil)
		}
	}
	if !safe {
		return false, failures
	}
	if s.count("object put"); spared {
		s.count("coordinator spared an object")
	}
	return spared, nil
}

func (h *shelf) ReadParts(parts []objects.Part) [][]byte {
	found := make([][]byte, len(parts))
	addresses, _ := h.seats()
	for i, part := range parts {
		for _, address := range addresses {
			if other := h.reach(address); other != nil && found[i] == nil {
				found[i], _ = other.folder.Read(forever, part.Name, part.Range)
			}
		}
		h.p.s.count("value read from a batch")
	}
	return found
}

// Get returns [objects.ErrNotFound] only if every coordinator says so.
func (h *shelf) Get(name objects.Name) ([]byte, error) {
	addresses, _ := h.seats()
	if len(addresses) == 0 {
		return nil, errBroken
	}
	failure := objects.ErrNotFound
	for _, address := range addresses {
		data, err := h.reach(address).read(name)
		if err == nil {
			return data, nil
		} else if !errors.Is(err, objects.ErrNotFound) {
			failure = err
		}
	}
	return nil, failure
}

func (h *shelf) Reports() (reports []objects.Report) {
	addresses, _ := h.seats()
	for _, address := range addresses {
		if other := h.reach(address); other != nil {
			reports = append(reports, objects.Report{Space: other.space()})
		}
	}
	return reports
}

func (h *shelf) space() objects.Space {
	s, space := h.p.s, objects.Space{TotalBytes: 1 << 40, FreeBytes: 1 << 40}
	if h.full() {
		space.FreeBytes = 0
	} else if s.now < s.tightUntil {
		space.FreeBytes = space.Reserve() + s.tightRoom
	}
	return space
}

func (h *shelf) keepUp() {
	s := h.p.s
	if s.healed { // the store's scrub, which also meets the flipped bits of a restored copy
		for _, name := range h.inventory.Held() {
			_, _ = h.read(name)
		}
	}
	for _, name := range h.inventory.Dead() {
		if h.folder.Delete(forever, name) == nil {
			h.inventory.SetHeld(false, name)
		}
	}
	missing := h.inventory.Missing(math.MaxInt, true)
	for _, name := range missing[:s.rand.IntN(len(missing)+1)] {
		if data, err := h.Get(name); errors.Is(err, objects.ErrNotFound) {
			h.inventory.SetLost(name)
		} else if err == nil && h.write(name, data) == nil {
			s.count("object fetched")
		}
	}
	h.p.after(s.outage(), h.keepUp)
}

// tighten leaves the disks room for a few values or none, so that jobs leave values with their voters, or crawl.
func (s *sim) tighten(*member) bool {
	s.tightUntil, s.tightRoom = s.now+3*s.outage(), pick[uint64](&s.world, 0, 30, 100)
	return true
}

func objectPath(name objects.Name) string {
	return dataDir + "/" + objects.FolderName + "/" + name.String()
}

// has reports whether the disk has a sound copy that would survive a power cut.
func (d *disk) has(name objects.Name) bool {
	node := d.durable[objectPath(name)]
	return node != nil && name.Check(node.data[:node.synced]) == nil
}

// rotObject flips a bit of one object. Its coordinator finds out when it reads it, or else when it scrubs.
func (s *sim) rotObject(m *member) bool {
	if m.process == nil || len(m.process.shelf.inventory.Held()) == 0 || !s.mayForget(m) {
		return false
	}
	name := pick(&s.world, m.process.shelf.inventory.Held()...)
	node := m.disk.live[objectPath(name)]
	node.data[s.rand.IntN(len(node.data))] ^= 1 << s.rand.IntN(8)
	m.forgetful, m.everRotted = true, append(m.everRotted, name)
	s.awaitScrub(m, name)
	return true
}

// awaitScrub counts a member as having lost data until it has mended a damaged object, or has no use for it.
func (s *sim) awaitScrub(m *member, name objects.Name) {
	m.rotten++
	var scrub func()
	scrub = func() {
		if p := m.process; p != nil && m.whole() {
			l := p.core().Ledger()
			// Nothing raises the floor of an idle pool.
			unused := !l.Holds(ledger.ObjectName(name)) && (name.Stamp < l.Pool().ObjectFloor || s.healed && s.work.unfinished() == "")
			if _, _ = p.shelf.read(name); m.disk.has(name) || unused {
				m.rotten--
				return
			}
		} else if m.retired {
			return
		}
		s.after(100*time.Millisecond, scrub)
	}
	s.after(s.outage(), scrub)
}

// checkObjects runs when an entry is applied for the first time. Whatever the ledger then counts
// on must be on a majority of disks, but for those that have lost data and not caught up.
func (s *sim) checkObjects(l *ledger.Ledger, index uint64) {
	for _, m := range s.members {
		m.forgetful = m.forgetful && (m.rotten > 0 || !m.whole())
	}
	for held := range l.Objects() {
		name, copies := objects.Name(held), 0
		for _, m := range s.members {
			if m.forgetful || m.disk.has(name) {
				copies++
			}
		}
		if 2*copies <= s.size {
			s.violate("promise 2: at entry %d the ledger counts on a value that is on %d of %d disks", index, copies, s.size)
		}
	}
}

// mayLeave stands in for [coordinator.Coordinator.RemoveMember], and sees only what that can: the lists of those that answer the leader.
func (p *process) mayLeave(old *member) bool {
	leader, ok := p.app.(*coreApp)
	if !ok {
		return true
	}
	fence, ok := leader.Fence() // each time, since a new leader must raise the floor too
	if old.fence = cmp.Or(old.fence, fence); !ok || leader.Ledger().Pool().ObjectFloor < old.fence {
		return false
	}
	var wanted []objects.Name
	for name := range leader.Ledger().Objects() {
		wanted = append(wanted, objects.Name(name))
	}
	var going objects.Holding
	var staying []objects.Holding
	addresses, votes := p.shelf.seats()
	for _, address := range addresses {
		var holding objects.Holding
		if other := p.shelf.reach(address); other != nil {
			holding = objects.Holding{Held: other.inventory.Held(), Space: other.space()}
		}
		if address == old.address() {
			going = holding
		} else if votes[address] {
			staying = append(staying, holding)
		}
	}
	stranded := objects.Stranded(wanted, going, staying)
	slices.SortFunc(stranded, func(a, b objects.Name) int { return cmp.Compare(a.String(), b.String()) })
	for _, name := range stranded {
		if data, err := p.shelf.Get(name); err == nil {
			_, _ = p.shelf.PutSparing(name, data, "")
		}
	}
	return len(stranded) == 0
}

// untidy says which shelf does not yet hold exactly what its ledger wants.
func (s *sim) untidy() string {
	for _, m := range s.members {
		inventory := m.process.shelf.inventory
		if len(inventory.Missing(1, true))+len(inventory.Dead()) > 0 {
			return m.name + " lacks an object, or keeps a dead one"
		} else if slices.ContainsFunc(inventory.Held(), func(name objects.Name) bool { return !m.disk.has(name) }) {
			return m.name + " has a damaged object"
		}
	}
	return ""
}
