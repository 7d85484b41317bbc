package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Caches ask whether their jobs were deleted, since news would miss a machine that was off. The leader may have to
// read each job from its disk. So each deletionsPeriod, a gateway asks after a few of its own, and a few of its agents'.
const (
	deletionsPeriod               = 2 * time.Second
	ownJobsAsked, agentsJobsAsked = 16, 32
	maxKnownDeletions             = 1 << 16
)

// deletions are guarded by Gateway.mu.
type deletions struct {
	known map[uint64]bool
	// askers wait for the leader's next answer. One that finds no place there asks again later.
	askers map[uint64]map[*session]bool
}

// askAfter tells an agent which of some jobs are deleted, now or after the leader's next answer.
func (g *Gateway) askAfter(s *session, jobs []uint64) {
	if len(jobs) == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	askers := g.deletions.askers
	for _, id := range jobs {
		switch {
		case s.welcomedBy == nil || g.jobs[id] != nil:
		case g.deletions.known[id]:
			s.send(&wire.ToAgent{DeletedJobs: []uint64{id}})
		case askers[id] != nil:
			askers[id][s] = true
		case len(askers) < agentsJobsAsked:
			askers[id] = map[*session]bool{s: true}
		}
	}
}

func (g *Gateway) followDeletions() {
	for wait.For(g.ctx, deletionsPeriod) {
		g.mu.Lock()
		askers := g.deletions.askers
		g.deletions.askers = map[uint64]map[*session]bool{}
		g.mu.Unlock()
		for _, id := range g.deletedAmong(slices.AppendSeq(g.cache.users.SomeJobs(ownJobsAsked), maps.Keys(askers))) {
			g.noteDeletion(id, askers[id])
			g.cache.dropFilesOf(id)
		}
	}
}

// deletedAmong returns none if the leader does not answer, as one before 0.7.0 does not.
func (g *Gateway) deletedAmong(jobs []uint64) (deleted []uint64) {
	ctx, cancel := context.WithTimeout(g.ctx, wire.LinkSilence)
	defer cancel()
	if leader, isLed := g.Leader(); isLed && len(jobs) > 0 {
		_ = g.toKeepers.Call(ctx, leader+wire.LinkDeletedPath, jobs, &deleted)
	}
	return deleted
}

func (g *Gateway) noteDeletion(id uint64, askers map[*session]bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.deletions.known) >= maxKnownDeletions {
		clear(g.deletions.known)
	}
	g.deletions.known[id] = true
	for s := range askers {
		s.send(&wire.ToAgent{DeletedJobs: []uint64{id}})
	}
}
