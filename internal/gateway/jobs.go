package gateway

import (
	"bytes"
	"maps"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// unannouncedAfter is how long a cell's new holder has to mention a job. One that it
// does not mention may have ended while the gateway was not listening.
const unannouncedAfter = time.Minute

// A job is what the gateway needs to check a job's values and serve its blobs. It lasts until every cell has ended it.
type job struct {
	contract *contract.Contract // never changes

	// Guarded by Gateway.mu.
	announcements map[int]*announcement // by cell
	// told has what each session was last given.
	told map[*session]*wire.Job
}

// An announcement is a job as one cell has told of it. Each cell sets its own time limit, and hears of a ban in its own time.
type announcement struct {
	by      *holder
	message *wire.Job
	files   *listing
}

// filesFor returns the listing of a session's cell, or else of another, as it may have been leased the job there.
func (j *job) filesFor(s *session) (files *listing) {
	for cell, a := range j.announcements {
		if files == nil || cell == s.cell.number {
			files = a.files
		}
	}
	return files
}

func (j *job) isListedIn(l *listing) bool {
	for _, a := range j.announcements {
		if a.files == l {
			return true
		}
	}
	return false
}

// decodeContracts returns nil for one that it cannot read.
func (g *Gateway) decodeContracts(messages []*wire.Job) []*contract.Contract {
	contracts := make([]*contract.Contract, len(messages))
	for i, message := range messages {
		if c, err := contract.Decode(message.Contract); err == nil {
			contracts[i] = c
		} else {
			g.log.Error("cannot read a job's contract: upgrade this gateway", "job", message.Id, "error", err)
		}
	}
	return contracts
}

// announceJob records a job of a cell's current holder. The caller holds g.mu.
func (g *Gateway) announceJob(c *cell, message *wire.Job, terms *contract.Contract) {
	j := g.jobs[message.Id]
	if j == nil {
		j = &job{contract: terms, announcements: map[int]*announcement{}, told: map[*session]*wire.Job{}}
		g.jobs[message.Id] = j
	}
	a := j.announcements[c.number]
	if a == nil {
		a = &announcement{files: g.holdListing(j.contract, message.CacheSecret)}
		j.announcements[c.number] = a
	} else if !bytes.Equal(a.message.CacheSecret, message.CacheSecret) {
		g.dropListing(a.files)
		a.files = g.holdListing(j.contract, message.CacheSecret)
	}
	a.by, a.message = c.holder, message
	for s, told := range j.told {
		if s.cell == c && told.TimeoutMs != message.TimeoutMs {
			j.told[s] = &wire.Job{Id: told.Id, Contract: told.Contract, TimeoutMs: message.TimeoutMs, IsLong: told.IsLong, CacheSecret: told.CacheSecret}
			s.send(&wire.ToAgent{Jobs: []*wire.Job{j.told[s]}})
		}
	}
}

// tell adds a job to frame, unless the session has had it as its cell now has it. The caller holds g.mu.
//
// A secret changes to shut out a machine that was banned, and the gateway may not have heard which.
// So a session gets the new one only here, when its cell has just leased it work or welcomed it.
func (g *Gateway) tell(s *session, id uint64, frame *wire.ToAgent) {
	j := g.jobs[id]
	if j == nil || s.refused || j.announcements[s.cell.number] == nil {
		return
	}
	told, message := j.told[s], j.announcements[s.cell.number].message
	if told != nil && told.TimeoutMs == message.TimeoutMs && told.IsLong == message.IsLong && bytes.Equal(told.CacheSecret, message.CacheSecret) {
		return
	}
	s.jobs[id], j.told[s] = j, message
	s.pulse.setBusy(true)
	frame.Jobs = append(frame.Jobs, message)
}

// endJob forgets a cell's job, and tells that cell's agents who had it. The caller holds g.mu.
func (g *Gateway) endJob(cell int, id uint64) {
	j := g.jobs[id]
	if j == nil || j.announcements[cell] == nil {
		return
	}
	g.dropListing(j.announcements[cell].files)
	delete(j.announcements, cell)
	isLast := len(j.announcements) == 0
	if isLast {
		delete(g.jobs, id)
	}
	ended := &wire.ToAgent{EndedJobs: []uint64{id}}
	for s := range j.told {
		if isLast || s.cell.number == cell {
			delete(j.told, s)
			delete(s.jobs, id)
			s.pulse.setBusy(len(s.jobs) > 0)
			maps.DeleteFunc(s.held, func(block wire.BlockKey, _ heldLease) bool { return block.Job == id })
			s.send(ended)
		}
	}
}

func (g *Gateway) endUnannouncedJobs() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, j := range g.jobs {
		for cell, a := range j.announcements {
			h := g.first.holder // which has the sessions of a cell that is no more
			if cell < len(g.cells) {
				h = g.cells[cell].holder
			}
			if h != nil && h != a.by && uptime()-h.since >= unannouncedAfter {
				g.endJob(cell, id)
			}
		}
	}
}
