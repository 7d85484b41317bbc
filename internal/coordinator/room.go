package coordinator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A job's room is measured against what is free, not against a fixed share. So
// one job may use most of a disk that nobody else wants, several shrink to fit
// together, and a job that stores next to nothing is never held back by them.
//
// What a job stores is its settled blocks that wait for a neighbour. So the cures
// are to merge sooner, to store only whole groups of neighbours, and at last to
// finish the lowest blocks before any others.
type room int

const (
	ample room = iota
	// scarce: the job merges as soon as it can.
	scarce
	// used: it runs only its lowest unsettled shards, and stores no values but theirs.
	used
)

const (
	// The job's stored bytes for each free byte, from which its room is scarce, and used.
	scarceRatio, usedRatio = 0.5, 16
	// From groupRatio on it stores a block only together with its sibling. Its groups double twice each time that the ratio does.
	groupRatio = 2
	// fileBytes is the least that a file takes of a disk.
	fileBytes = 4 << 10
	// crawlShards is how many shards a job runs at once when it has used its room.
	crawlShards = 256
	// roomInterval is how often the leader looks at the disks, and quotaInterval how often it adds up what analysts store.
	roomInterval  = 250 * time.Millisecond
	quotaInterval = 3 * time.Second
	// Reports lag, so the values on their way take at most one part in spendShare of the room. Merges then always find some.
	spendShare = 2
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
	status := c.log.Status()
	voters := votersOf(status)
	reports := slices.DeleteFunc(c.config.Objects.Reports(), func(report objects.Report) bool {
		learns := !voters[report.Name] && slices.ContainsFunc(status.Members, func(m replica.Member) bool { return m.Name == report.Name })
		return learns || report.TotalBytes == 0
	})
	slices.SortFunc(reports, func(a, b objects.Report) int { return -a.Compare(b.Space) })
	if needed := len(voters) / 2; needed < len(reports) {
		last := reports[needed]
		storage = Storage{RoomBytes: last.Room(), Full: last.Full(), InBucket: last.InBucket}
	}
	return storage
}

// votersOf leaves out learners and seats that no disk has filled, and has a coordinator once while it changes disks.
func votersOf(status replica.Status) map[string]bool {
	voters := map[string]bool{}
	for _, member := range status.Members {
		if member.Voter {
			voters[member.Name] = true
		}
	}
	return voters
}

// rooms is what the leader last knew of disks and quotas.
type rooms struct {
	Storage
	overQuota      map[string]bool
	due, quotasDue time.Duration
}

func (r *reign) reviewRoom(now time.Duration) {
	if now < r.rooms.due {
		return
	}
	r.rooms.due, r.rooms.Storage = now+roomInterval, r.Storage()
	r.reviewKeepers()
	if now >= r.rooms.quotasDue && len(r.sealers) > 0 {
		r.rooms.quotasDue, r.rooms.overQuota = now+quotaInterval, r.ledger.OverQuota()
	}
	for _, s := range r.sealers {
		r.dispatcher.Confine(s.job.ID(), r.reviewRoomOf(s))
	}
}

// reviewRoomOf returns the shard from which the job gets no leases.
func (r *reign) reviewRoomOf(s *sealer) (runsTo uint64) {
	j := s.job
	onDisks := j.StoredBytes()
	if r.rooms.InBucket {
		onDisks -= j.ObjectBytes()
	}
	ratio := float64(onDisks) / float64(max(r.rooms.RoomBytes, 1))
	if r.restFits(j) {
		ratio = 0
	}
	if r.rooms.overQuota[j.Order().Analyst] && j.StoredBytes() > 0 {
		ratio = usedRatio
	}
	levels := s.groupLevels
	s.room, s.groupLevels, s.runsTo = ample, 0, math.MaxUint64
	if ratio >= scarceRatio {
		s.room = scarce
	}
	if ratio >= groupRatio {
		s.groupLevels = 1 + uint8(2*math.Log2(min(ratio, usedRatio)/groupRatio))
	}
	r.regrouped = r.regrouped || s.groupLevels != levels
	if s.groupLevels > 0 || r.fetching.inflow.groupLevel > 0 && j.Bulky() {
		s.decidedTo = j.DecidedPrefix()
		r.wake(place{j.ID(), s.decidedTo}) // the first shards wait for no group, so that the job can be cut short to them
	}
	if ratio >= usedRatio {
		s.room, s.runsTo = used, j.SettledPrefix()+crawlShards
	}
	if r.rooms.Full {
		return 0
	}
	return s.runsTo
}

// restFits reports whether all the small values that a job has yet to store would leave a fifth of the room free.
// Merging those takes a file for a few kilobytes, and frees a batch only once all of its values are merged.
func (r *sealing) restFits(j *ledger.Job) bool {
	done := min(j.ValueShards(), j.Contract().Shards)
	rest := float64(j.ValueBytes()) / float64(done) * float64(j.Contract().Shards-done)
	return !j.Bulky() && rest < 0.8*float64(r.rooms.RoomBytes)
}

// hasRoomFor reports whether a value that has come with its vote may be stored now. If not, its voter keeps it.
//
// The log has a value several times over until the store is compacted, and may take the disks' reserve.
// So once room is scarce, it gets no value that is worth a file.
func (r *sealing) hasRoomFor(vote *schema.Vote, value []byte) bool {
	s := r.sealerOf[vote.Job]
	return s == nil || s.room == ample || len(value) < fileBytes && (s.room < used || vote.Start < s.runsTo)
}

// noteStoring remembers how the last try to store or read one of a job's objects went.
func (r *sealing) noteStoring(job uint64, err error) {
	if s := r.sealerOf[job]; s != nil {
		if err != nil && s.storeErr == nil {
			r.config.Logger.Warn("cannot store or read a job's values", "job", ledger.JobName(job), "error", err)
		}
		s.storeErr = err
	}
}

// hindrance says why a running job is slowed or stopped by storage, or returns "".
func (r *sealing) hindrance(s *sealer) string {
	switch j := s.job; {
	case r.rooms.due == 0: // the disks have not been looked at
	case r.rooms.Full:
		return "the coordinators' disks are full: it goes on once an operator has made room, or jobs are deleted"
	case r.config.Uptime() < s.orphanedUntil:
		return fmt.Sprintf("the pool has lost outputs of job %s, which it extends: cancel it and submit all its shards as a new job, or ask an operator to restore a backup",
			ledger.JobName(j.Order().Extends))
	case s.room == used && r.rooms.overQuota[j.Order().Analyst]:
		return fmt.Sprintf("it runs slowly, because %s's storage quota is used up: delete old jobs, or ask an operator for more", j.Order().Analyst)
	case errors.Is(s.storeErr, objects.ErrFull), r.rooms.RoomBytes < spendShare && !r.rooms.InBucket:
		return "the coordinators' disks are too full for its outputs: it goes on once an operator has made room, or jobs are deleted"
	case errors.Is(s.storeErr, keeper.ErrDisagreed):
		return "no two of the pool's servers agree on the sum of its outputs: `tidepool doctor` tells an operator what to do"
	case errors.Is(s.storeErr, keeper.ErrNotShipped):
		return "a gateway cannot send its outputs to some of the pool's servers, which the leader's log names: an operator must check the routes between them"
	case s.storeErr != nil:
		return "the pool cannot store or read its outputs just now: `tidepool doctor` tells an operator why"
	case r.config.Uptime() < s.mendingUntil:
		return "the pool has lost some of its outputs, and runs those shards again: `tidepool doctor` tells an operator more"
	case s.room == used:
		return "it runs slowly, because its outputs have used their room on the coordinators' disks"
	}
	return ""
}
