package coordinator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job's room is measured against what is free, not against a fixed share. So
// one job may use most of a disk that nobody else wants, several shrink to fit
// together, and a job that stores next to nothing is never held back by them.
//
// What a job stores is its settled blocks that wait for a neighbour. So the cure
// is always the same: finish the lowest blocks before starting higher ones.
type room int

const (
	ample room = iota
	// scarce: the job merges as soon as it can.
	scarce
	// short: it starts no blocks beyond those that it has.
	short
	// used: it runs only its lowest unsettled shards, and takes no values but theirs.
	used
)

const (
	// The job's stored bytes for each free byte, from which its room is scarce, short and used.
	scarceRatio, shortRatio, usedRatio = 0.5, 4, 8
	// crawlShards is how many shards a job runs at once when it has used its room.
	crawlShards = 256
	// roomInterval is how often the leader looks at the disks, and quotaInterval how often it adds up what analysts store.
	roomInterval  = 250 * time.Millisecond
	quotaInterval = 3 * time.Second
)

// Storage is how the pool's disks stand: as the fullest of those that a majority needs.
type Storage struct {
	// RoomBytes is what they have free beyond their reserves. It is the largest number while that is not known.
	RoomBytes uint64
	// Full says that they are well into their reserves. Then no work is taken, and what is left is for cancelling and deleting.
	Full     bool
	InBucket bool
}

// Storage returns what the coordinators have last reported.
func (c *Core) Storage() Storage {
	storage := Storage{RoomBytes: math.MaxUint64}
	if c.config.Objects == nil {
		return storage
	}
	reports := slices.DeleteFunc(c.config.Objects.Reports(), func(report objects.Report) bool { return report.TotalBytes == 0 })
	slices.SortFunc(reports, func(a, b objects.Report) int { return -a.Compare(b.Space) })
	if needed := len(c.members) / 2; needed < len(reports) {
		last := reports[needed]
		storage = Storage{RoomBytes: last.Room(), Full: last.Full(), InBucket: last.InBucket}
	}
	return storage
}

// rooms is what the leader last knew of disks and quotas.
type rooms struct {
	Storage
	overQuota      map[string]bool
	due, quotasDue time.Duration
}

func (r *reign) reviewRoom(now time.Duration) {
	if now < r.rooms.due || !r.usesObjects() {
		return
	}
	r.rooms.due, r.rooms.Storage = now+roomInterval, r.Storage()
	if now >= r.rooms.quotasDue && len(r.sealers) > 0 {
		r.rooms.quotasDue, r.rooms.overQuota = now+quotaInterval, r.ledger.OverQuota()
	}
	for _, s := range r.sealers {
		j := s.job
		s.room, s.runsTo = r.roomOf(j), math.MaxUint64
		switch {
		case r.rooms.Full:
			s.runsTo = 0
		case s.room == used:
			s.runsTo = j.SettledPrefix() + crawlShards
		case s.room == short:
			s.runsTo = max(j.SettledPrefix()+crawlShards, j.Frontier())
		}
		r.dispatcher.Confine(j.ID(), s.runsTo)
	}
}

func (r *reign) roomOf(j *ledger.Job) room {
	onDisks := j.StoredBytes()
	if r.rooms.InBucket {
		onDisks -= j.ObjectBytes()
	}
	switch stored, free := float64(onDisks), float64(r.rooms.RoomBytes); {
	case stored > usedRatio*free, r.rooms.overQuota[j.Order().Analyst] && j.StoredBytes() > 0:
		return used
	case stored > shortRatio*free:
		return short
	case stored > scarceRatio*free:
		return scarce
	}
	return ample
}

func (r *reign) sealerOf(job uint64) *sealer {
	if at := slices.IndexFunc(r.sealers, func(s *sealer) bool { return s.job.ID() == job }); at >= 0 {
		return r.sealers[at]
	}
	return nil
}

// hasRoomFor reports whether a vote's value may be stored now. If not, its block is run once more when it may.
func (r *reign) hasRoomFor(vote *schema.Vote) bool {
	s := r.sealerOf(vote.Job)
	return s == nil || s.room < used || vote.Start < s.runsTo
}

// noteStoring remembers how the last try to store or read one of a job's objects went.
func (r *reign) noteStoring(job uint64, err error) {
	if s := r.sealerOf(job); s != nil {
		if err != nil && s.storeErr == nil {
			r.config.Logger.Warn("cannot store or read a job's values", "job", ledger.JobName(job), "error", err)
		}
		s.storeErr = err
	}
}

// hindrance says why a running job is slowed or stopped by storage, or returns "".
func (r *reign) hindrance(s *sealer) string {
	switch j := s.job; {
	case r.rooms.Full:
		return "the coordinators' disks are full: it goes on once an operator has made room, or jobs are deleted"
	case s.room == used && r.rooms.overQuota[j.Order().Analyst]:
		return fmt.Sprintf("it runs slowly, because %s's storage quota is used up: delete old jobs, or ask an operator for more", j.Order().Analyst)
	case errors.Is(s.storeErr, objects.ErrFull):
		return "the coordinators' disks are too full for its outputs: it goes on once an operator has made room, or jobs are deleted"
	case s.storeErr != nil:
		return "the pool cannot store or read its outputs just now: `tidepool doctor` tells an operator why"
	case s.room >= short:
		return "it runs slowly, because its outputs have used their room on the coordinators' disks"
	}
	return ""
}
