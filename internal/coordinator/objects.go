package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Objects tells a [Core] how the disks that keep large values stand.
type Objects interface {
	// Reports must not block.
	Reports() []objects.Report
}

// floorInterval is how often the floor rises while objects are put, and so about how long a dropped one stays.
const floorInterval = 500 * time.Millisecond

func nameOf(object *schema.Object) objects.Name { return objects.Name(ledger.NameOf(object)) }

func objectOf(name objects.Name) *schema.Object {
	return &schema.Object{Stamp: name.Stamp, Hash: name.Hash[:], Size: name.Size}
}

// useLedger starts from a ledger that was loaded.
func (c *Core) useLedger(l *ledger.Ledger) {
	c.setLedger(l)
	c.publish()
	if c.config.Inventory == nil {
		return
	}
	c.config.Inventory.Replace(c.changeOf(slices.AppendSeq(l.Dropped(), l.Objects())))
}

// followObjects tells the inventory what a command has done.
func (c *Core) followObjects(outcome ledger.Outcome) {
	if c.config.Inventory == nil {
		return
	}
	change := c.changeOf(outcome.Objects)
	for _, name := range outcome.Erased {
		change.Erased = append(change.Erased, objects.Name(name))
	}
	c.config.Inventory.Follow(change)
}

// changeOf says how the ledger now stands to some objects.
func (c *Core) changeOf(names []ledger.ObjectName) objects.Change {
	change := objects.Change{Floor: c.ledger.Pool().ObjectFloor, Epoch: c.ledger.Pool().Epoch}
	for _, name := range names {
		if !c.ledger.Holds(name) {
			change.Dropped = append(change.Dropped, objects.Name(name))
			continue
		}
		change.Added = append(change.Added, objects.Name(name))
		if c.ledger.Spares(c.config.Shelf, name) {
			change.Spared = append(change.Spared, objects.Name(name))
		}
	}
	return change
}

// stamps keeps the ledger's floor below every object that this leader is still putting.
type stamps struct {
	current uint64
	inUse   map[uint64]int
	// used says that an object may have the current stamp.
	used     bool
	proposed uint64
	due      time.Duration
}

func newStamps(l *ledger.Ledger) stamps {
	floor := l.Pool().ObjectFloor
	s := stamps{current: floor, proposed: floor, inUse: map[uint64]int{}}
	for name := range l.Objects() {
		s.current, s.used = max(s.current, name.Stamp), true
	}
	return s
}

// A permit lets its holder put objects under one stamp.
type permit struct {
	stamp uint64
	disks []uint64
	// voters counts those of the disks that a put needs a majority of.
	voters int
}

func (r *keeperPool) takePermit() permit {
	r.stamps.used = true
	r.stamps.inUse[r.stamps.current]++
	status := r.log.Status()
	return permit{r.stamps.current, DiskIDs(status), countVoters(status)}
}

func countVoters(status replica.Status) (voters int) {
	for _, member := range status.Members {
		if member.Voter {
			voters++
		}
	}
	return voters
}

// returnPermit must be followed at once by the proposal that names the objects,
// which then comes before any higher floor in the log.
//
// It reports whether the objects can still be taken as safe. They cannot if the members
// have changed: a disk that had them may have been emptied, and have caught up without them. Or learners may have got their votes.
func (r *keeperPool) returnPermit(p permit) (safe bool) {
	r.stamps.inUse[p.stamp]--
	if r.stamps.inUse[p.stamp] == 0 {
		delete(r.stamps.inUse, p.stamp)
	}
	status := r.log.Status()
	return slices.Equal(p.disks, DiskIDs(status)) && p.voters == countVoters(status)
}

// Fence returns a floor that the ledger will soon reach. By then it names each object
// whose put has begun so far, or never will. It is false unless this coordinator leads.
func (c *Core) Fence() (floor uint64, ok bool) {
	if c.reign == nil {
		return 0, false
	}
	c.reign.stamps.used = true
	return c.reign.stamps.current + 1, true
}

// DiskIDs returns the disks that a coordinator counts its majorities among.
func DiskIDs(status replica.Status) (ids []uint64) {
	for _, member := range status.Members {
		ids = append(ids, member.ID)
	}
	return ids
}

func (r *keeperPool) raiseFloor(now time.Duration) {
	s := &r.stamps
	inventory := r.config.Inventory
	if now < s.due || inventory != nil && !inventory.Claimed() {
		return
	}
	s.due = now + floorInterval
	if s.used || inventory != nil && inventory.HasDroppedFrom(s.current) {
		s.current, s.used = s.current+1, false
	}
	if floor := slices.Min(append(slices.Collect(maps.Keys(s.inUse)), s.current)); floor > s.proposed {
		s.proposed = floor
		r.Propose(&schema.Command{Op: &schema.Command_ObjectFloor{ObjectFloor: floor}}, nil)
	}
}
