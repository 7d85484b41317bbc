package api

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// An office is told when each of its machines was last seen, and a later leader must know that too. Heartbeats never reach
// the leader, so it surveys who is connected. It logs those that have gone since the last survey, and each of the others
// once in sightingLasts. So the time is early by up to surveyEvery, or by sightingLasts if the leader went when the machine did.
const (
	surveyEvery   = 10 * time.Second
	sightingLasts = time.Hour
	// workersInASighting may each have to be read from the store, in one step of every ledger.
	workersInASighting = 200
)

// A survey is the offices' machines that were connected at a Unix time. It never changes, and nil is one that found none.
type survey struct {
	time      int64
	connected map[ledger.WorkerID]bool
}

func (s *survey) lastSeen(w *ledger.Worker) int64 {
	if s != nil && s.connected[w.ID()] {
		return s.time
	}
	return max(w.SeenAt(), w.Joined())
}

func (s *server) keepSurveying(ctx context.Context) {
	for wait.For(ctx, surveyEvery) {
		s.lastSurvey.Store(s.takeSurvey(ctx, s.lastSurvey.Load()))
	}
}

// takeSurvey returns nil after an error, since another may lead before the next.
func (s *server) takeSurvey(ctx context.Context, last *survey) *survey {
	if hasOffices, _ := read(s, func(l *ledger.Ledger) (bool, error) { return l.HasOffices(), nil }); !hasOffices {
		return nil
	}
	now := &survey{s.node.Date().Unix(), map[ledger.WorkerID]bool{}}
	var due, gone []uint32
	err := s.node.WalkPresentWorkers(func(l *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) {
		if _, _, connected := d.Presence(w.ID()); connected && l.OfficeOf(w) != nil {
			now.connected[w.ID()] = true
			if (time.Duration(now.time-max(w.SeenAt(), w.Joined())) * time.Second).Abs() >= sightingLasts {
				due = append(due, uint32(w.ID()))
			}
		}
	})
	if err == nil && last != nil {
		for _, id := range slices.Sorted(maps.Keys(last.connected)) {
			if !now.connected[id] {
				gone = append(gone, uint32(id))
			}
		}
		err = s.logSightings(ctx, last.time, gone)
	}
	if err != nil || s.logSightings(ctx, now.time, due) != nil {
		return nil
	}
	return now
}

func (s *server) logSightings(ctx context.Context, unix int64, workers []uint32) error {
	for some := range slices.Chunk(workers, workersInASighting) {
		if _, err := s.node.Do(ctx, &schema.Command{Op: &schema.Command_Sighting{Sighting: &schema.Sighting{Time: unix, Workers: some}}}); err != nil {
			return err
		}
	}
	return nil
}
