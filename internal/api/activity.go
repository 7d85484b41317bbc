package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// The leader keeps an hour of samples, in memory. Longer records are for the metrics' collector.
	sampleEvery = 10 * time.Second
	maxSamples  = 360
	// shownOwners is as many of the largest as fit a page.
	shownOwners = 20
)

// activity is what an operator's page shows beyond the fleet's totals.
type activity struct {
	Owners  []ownerActivity `json:"owners"`
	Samples []sample        `json:"samples"`
}

type ownerActivity struct {
	Name      string `json:"name"`
	Workers   int    `json:"workers"`
	Connected int    `json:"connected"`
	Slots     int    `json:"slots"`
	Caught    int    `json:"caught"`
}

type sample struct {
	Time            time.Time `json:"time"`
	ShardsPerSecond float64   `json:"shards_per_second"`
	StoredBytes     uint64    `json:"stored_bytes"`

	computed uint64
}

// samples are those since this coordinator began to lead.
type samples struct {
	mu   sync.Mutex
	kept []sample
}

func (s *samples) add(next sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) > 0 {
		last := s.kept[len(s.kept)-1]
		next.ShardsPerSecond = float64(next.computed-min(last.computed, next.computed)) / next.Time.Sub(last.Time).Seconds()
	}
	s.kept = append(s.kept, next)
	s.kept = s.kept[max(len(s.kept)-maxSamples, 0):]
}

func (s *samples) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = nil
}

func (s *server) keepSampling(ctx context.Context) {
	for wait.For(ctx, sampleEvery) {
		if next, notLeading := read(s, func(l *ledger.Ledger) (sample, error) { return takeSample(l), nil }); notLeading == nil {
			s.samples.add(next)
		} else {
			s.samples.clear()
		}
	}
}

func takeSample(l *ledger.Ledger) sample {
	taken := sample{Time: time.Now(), computed: l.JobCounts().Computed}
	for _, bytes := range l.StoredBytes() {
		taken.StoredBytes += bytes
	}
	return taken
}

func (s *server) getActivity(*call) (any, error) {
	owners, err := s.owners.get(s, "", s.largestOwners)
	s.samples.mu.Lock()
	defer s.samples.mu.Unlock()
	return activity{owners, append([]sample{}, s.samples.kept...)}, err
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
