package api

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// shownOwners is as many of the largest as fit a page.
const shownOwners = 20

// activity is what an operator's page shows beyond the fleet's totals.
type activity struct {
	Owners []ownerActivity `json:"owners"`
	// Samples are of the day before Now, which is the pool's date.
	Samples []sample  `json:"samples"`
	Now     time.Time `json:"now"`
}

type ownerActivity struct {
	Name      string `json:"name"`
	Workers   int    `json:"workers"`
	Connected int    `json:"connected"`
	Slots     int    `json:"slots"`
	Caught    int    `json:"caught"`
}

type sample struct {
	Time time.Time `json:"time"`
	// Seconds is how long before that the rate covers.
	Seconds         float64 `json:"seconds"`
	ShardsPerSecond float64 `json:"shards_per_second"`
	Agents          uint64  `json:"agents"`
	Slots           uint64  `json:"slots"`
	BusySlots       uint64  `json:"busy_slots"`
	StoredBytes     uint64  `json:"stored_bytes"`
}

func (s *server) getActivity(*call) (any, error) {
	owners, err := s.owners.get(s, "", s.largestOwners)
	if err != nil {
		return nil, err
	}
	view := activity{owners, []sample{}, s.node.Date().UTC()}
	day, err := ledger.ActivityIn(s.node.Replica().Store(), view.Now.Unix())
	for _, a := range day {
		seconds := float64(max(a.ElapsedMs, 1)) / 1000
		view.Samples = append(view.Samples, sample{timeOf(a.Time), seconds, float64(a.AcceptedShards) / seconds, a.Agents, a.Slots, a.BusySlots, a.StoredBytes})
	}
	return view, err
}

func (s *server) largestOwners() ([]ownerActivity, error) {
	byName := map[string]ownerActivity{}
	err := s.node.WalkPresentWorkers(func(l *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) {
		owner := byName[w.OwnerName()]
		owner.Name, owner.Workers = w.OwnerName(), w.OwnersWorkers()
		if presence, _, connected := d.Presence(w.ID()); connected {
			owner.Connected, owner.Slots = owner.Connected+1, owner.Slots+presence.Capacity.Slots
		}
		if l.Standing(w) == ledger.Caught {
			owner.Caught++
		}
		byName[owner.Name] = owner
	})
	owners := slices.AppendSeq([]ownerActivity{}, maps.Values(byName))
	slices.SortFunc(owners, func(a, b ownerActivity) int {
		return cmp.Or(b.Slots-a.Slots, b.Workers-a.Workers, cmp.Compare(a.Name, b.Name))
	})
	return slices.Clone(owners[:min(len(owners), shownOwners)]), err
}

// noteBackup is told by the client, since only that knows whether a backup was whole, and is saved.
func (s *server) noteBackup(c *call) (any, error) {
	keepsRecord, err := read(s, func(l *ledger.Ledger) (bool, error) { return l.RulesVersion() >= ledger.ActivityRules, nil })
	if keepsRecord {
		_, err = s.node.Do(c.Context(), &schema.Command{Op: &schema.Command_NoteBackup{NoteBackup: true}})
	}
	return struct{}{}, err
}
