package gateway

import (
	"bytes"
	"maps"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// unannouncedAfter is how long a new leader has to mention a job. One that it
// does not mention may have ended while the gateway was not listening.
const unannouncedAfter = time.Minute

// A job is what the gateway needs to check a job's values and serve its blobs.
type job struct {
	contract *contract.Contract // never changes

	// Guarded by Gateway.mu.
	message   *wire.Job
	files     *listing
	announcer *leader
	// told has the secret that each session was last given.
	told map[*session]wire.CacheSecret
}

func (g *Gateway) decodeJobs(messages []*wire.Job) (jobs []*job) {
	for _, message := range messages {
		c, err := contract.Decode(message.Contract)
		if err != nil {
			g.log.Error("cannot read a job's contract: upgrade this gateway", "job", message.Id, "error", err)
			continue
		}
		jobs = append(jobs, &job{contract: c, message: message, told: map[*session]wire.CacheSecret{}})
	}
	return jobs
}

// announceJob records a job of the current leader. The caller holds g.mu.
func (g *Gateway) announceJob(fresh *job) {
	j := g.jobs[fresh.message.Id]
	if j == nil {
		j = fresh
		g.jobs[j.message.Id] = j
		j.files = g.holdListing(j.message.Id, j.contract, j.message.CacheSecret)
	}
	j.announcer = g.leader
	if !bytes.Equal(j.message.CacheSecret, fresh.message.CacheSecret) {
		g.dropListing(j.files)
		j.files = g.holdListing(j.message.Id, j.contract, fresh.message.CacheSecret)
	}
	if j.message.TimeoutMs != fresh.message.TimeoutMs || j.message.IsLong != fresh.message.IsLong {
		for s, secret := range j.told {
			news := &wire.Job{Id: j.message.Id, Contract: j.message.Contract, TimeoutMs: fresh.message.TimeoutMs, IsLong: fresh.message.IsLong, CacheSecret: secret}
			s.send(&wire.ToAgent{Jobs: []*wire.Job{news}})
		}
	}
	j.message = fresh.message
}

// tell adds a job to frame, unless the session has had it with its present secret. The caller holds g.mu.
//
// A secret changes to shut out a machine that was banned, and the gateway may not have heard which.
// So a session gets the new one only here, when the leader has just leased it work or welcomed it.
func (g *Gateway) tell(s *session, id uint64, frame *wire.ToAgent) {
	j := g.jobs[id]
	if j == nil || s.refused || s.jobs[id] != nil && bytes.Equal(j.told[s], j.message.CacheSecret) {
		return
	}
	s.jobs[id], j.told[s] = j, j.message.CacheSecret
	s.pulse.setBusy(true)
	frame.Jobs = append(frame.Jobs, j.message)
}

// endJob forgets a job, and tells the agents that had it. The caller holds g.mu.
func (g *Gateway) endJob(id uint64) {
	j := g.jobs[id]
	if j == nil {
		return
	}
	delete(g.jobs, id)
	g.dropListing(j.files)
	ended := &wire.ToAgent{EndedJobs: []uint64{id}}
	for s := range j.told {
		delete(s.jobs, id)
		s.pulse.setBusy(len(s.jobs) > 0)
		maps.DeleteFunc(s.held, func(block wire.BlockKey, _ heldLease) bool { return block.Job == id })
		s.send(ended)
	}
}

func (g *Gateway) endUnannouncedJobs() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader == nil || uptime()-g.leader.since < unannouncedAfter {
		return
	}
	for id, j := range g.jobs {
		if j.announcer != g.leader {
			g.endJob(id)
		}
	}
}
