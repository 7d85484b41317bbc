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
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Package room decides what each job may have of the disks. The leader tells it how things stand, and holds the jobs to what it says.

const (
	// fileBytes is the least that a file takes of a disk.
	fileBytes = 4 << 10
	// crawlShards is how many shards a job runs at once when it has used its room.
	crawlShards = 256
	// roomInterval is how often the leader looks at the disks.
	roomInterval = 250 * time.Millisecond
	// While no job is short of room, it goes through them only every roomPausePerJob for each, or once the room has shrunk by one part in roomStep.
	roomPausePerJob, roomStep = time.Millisecond, 16
	// Reports lag, so the values on their way take at most one part in spendShare of the room. Merges then always find some.
	spendShare = 2
	// refusedFor outlasts the next try of a crate that the disks have refused.
	refusedFor = 10 * time.Second
)

// Storage returns what the coordinators have last reported.
func (c *Core) Storage() room.Disks {
	storage := room.Disks{RoomBytes: room.Unknown}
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
		storage = room.Disks{RoomBytes: last.Room(), Full: last.Full(), InBucket: last.InBucket}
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

// rooms is what the leader last knew of the disks, and who has what of them.
type rooms struct {
	room.Disks
	tenants          room.Tenants
	due, reviewDue   time.Duration
	reviewBelowBytes uint64
	// spentBytes of held values have been stored since the disks were looked at.
	spentBytes uint64
}

func (r *reign) reviewRoom(now time.Duration) {
	all := &r.rooms
	if now < all.due {
		return
	}
	wasFull := all.Full
	all.due, all.Disks, all.spentBytes = now+roomInterval, r.Storage(), 0
	r.reviewKeepers()
	if all.tenants.Settled() && now < all.reviewDue && all.RoomBytes >= all.reviewBelowBytes && all.Full == wasFull {
		return
	}
	all.reviewDue, all.reviewBelowBytes = now+roomPausePerJob*time.Duration(len(r.sealers)), all.RoomBytes-all.RoomBytes/roomStep
	for _, s := range r.sealers {
		s.Report = r.reportOn(s.job)
		s.Stuck = all.tenants.InTheWay(&s.Tenant) && r.isStuck(now, s)
	}
	all.tenants.Review(r.ledger.RoomOn(all.Disks))
	for _, s := range r.sealers {
		r.applyPressure(s)
		r.dispatcher.Confine(s.job.ID(), r.leasesEnd(s))
	}
}

// isStuck reports whether a job waits for something other than room. That may be a job which waits for this one's room.
func (r *reign) isStuck(now time.Duration, s *sealer) bool {
	j := s.job
	return j.Unsettled() == 0 && j.UnsealedSource() != nil || now < s.orphanedUntil ||
		!r.dispatcher.Attends(j.ID()) || r.dispatcher.Waiting(j.ID()) != ""
}

// openRooms is for a new leader.
func (t *tenure) openRooms() {
	t.rooms.Disks = t.Storage()
	t.rooms.tenants.Review(t.ledger.RoomOn(t.rooms.Disks))
}

// enterRoom asks for the working room of a job that begins, or that an earlier leader began.
func (r *sealing) enterRoom(s *sealer) {
	j, order := s.job, s.job.Order()
	s.Tenant, s.runsTo = room.Tenant{Analyst: order.Analyst, Need: j.Need(), Shards: j.Contract().Shards, Report: r.reportOn(j)}, math.MaxUint64
	if order.Abreast {
		s.Sweep = room.Sweep{Analyst: order.Analyst, Set: order.Set}
	}
	r.rooms.tenants.Enter(&s.Tenant)
}

func (r *sealing) reportOn(j *ledger.Job) room.Report {
	report := room.Report{Stored: j.StoredBytes(), OnDisks: j.StoredBytes(), Rest: math.Inf(1), Paused: j.Settings().Paused}
	report.LeastRows, report.Settled = j.LeastRowBytes(), j.Contract().Shards-j.Unsettled()
	if r.rooms.InBucket {
		report.OnDisks -= j.ObjectBytes()
	}
	if done := min(j.ValueShards(), j.Contract().Shards); done > 0 && !j.Bulky() {
		report.Rest = float64(j.ValueBytes()) / float64(done) * float64(j.Contract().Shards-done)
		// Files that nothing has booked are yet to come too. If they cannot fit, the job must not run far ahead of them.
		report.Rest += max(float64(j.MeanCratedBytes()*j.Contract().Shards)-float64(max(j.Need().Rows, j.CrateBytes())), 0)
	}
	return report
}

func (r *reign) applyPressure(s *sealer) {
	level := patientLevel(s.job.Unsettled(), r.dispatcher.Slots(s.job.ID()))
	r.regrouped = r.regrouped || s.groupLevels != s.GroupLevels || level < s.patientLevel && s.job.Bulky()
	s.groupLevels, s.patientLevel, s.runsTo = s.GroupLevels, level, math.MaxUint64
	if s.groupLevels > 0 || r.fetching.inflow.groupLevel > 0 && s.job.Bulky() {
		s.decidedTo = s.job.DecidedPrefix()
		r.wake(place{s.job.ID(), s.decidedTo}) // the first shards wait for no group, so that the job can be cut short to them
	}
	if s.Pressure == room.Used {
		s.runsTo = s.job.SettledPrefix() + crawlShards
	}
}

// leasesEnd returns the shard from which a job gets no leases. One that has no sealer is being rechecked, and stores nothing.
func (r *sealing) leasesEnd(s *sealer) uint64 {
	switch {
	case s == nil:
		return math.MaxUint64
	case r.rooms.Full || s.Waits != room.Nothing || r.filesFindNoDisk(s):
		return 0
	}
	return s.runsTo
}

// filesFindNoDisk reports whether more runs would only make files that cannot be stored. Sums are another matter, since merging them makes room.
func (r *sealing) filesFindNoDisk(s *sealer) bool {
	return s.job.KeepsFiles() && (r.config.Uptime() < s.refusedUntil || r.rooms.haveNone())
}

func (all *rooms) haveNone() bool { return all.RoomBytes < spendShare && !all.InBucket }

// hasRoomFor reports whether a value that has come with its vote may be stored now. If not, its voter keeps it.
//
// The log has a value several times over until the store is compacted, and may take the disks' reserve.
// So once room is scarce, it gets no value that is worth a file.
func (r *sealing) hasRoomFor(vote *schema.Vote, value []byte) bool {
	s := r.sealerOf[vote.Job]
	if s == nil {
		return true
	}
	span := ledger.SpanOf(vote)
	bytes, shards := room.RowBytesIn(s.job.Contract(), span, uint64(len(value))), span.Size()
	if s.job.KeepsFiles() {
		bytes, shards = 0, 0 // they count when their files come
	}
	return (s.Pressure == room.Ample || len(value) < fileBytes && vote.Start < s.runsTo) && r.rooms.tenants.Write(&s.Tenant, bytes, shards)
}

// findRoomFor reports whether a held value may be fetched. If so it counts against its job's room, but only once.
func (r *valueFetcher) findRoomFor(v *heldValue) bool {
	s := r.sealerOf[v.vote.Job]
	if s == nil || v.counted {
		return true
	}
	v.countedBytes = room.RowBytesIn(s.job.Contract(), v.span(), v.vote.ValueBytes)
	if s.MayBeStoppedBy(v.countedBytes) && !r.isSizeConfirmed(v) {
		r.doubtSize(v)
		return false
	}
	if s.job.KeepsFiles() { // whose size shows only in their crate
		v.countedBytes += s.expectedFileBytes(v)
	}
	v.counted = r.rooms.tenants.Write(&s.Tenant, v.countedBytes, v.span().Size())
	return v.counted
}

// expectedFileBytes errs upwards once a job has passed what it declared. So it is told to wait before
// the disks refuse a crate, which would leave it running shards whose files cannot be stored.
func (s *sealer) expectedFileBytes(v *heldValue) uint64 {
	mean := max(s.job.MeanCratedBytes()*v.span().Size(), 1)
	if s.job.CrateBytes() < s.Need.Rows {
		return mean
	}
	return max(mean, s.fileBytes)
}

// noteSizeOf is for a value that has come whole.
func (s *sealer) noteSizeOf(v *heldValue) {
	s.packedBytes = max(v.size, s.packedBytes-s.packedBytes/16)
	if s.job.KeepsFiles() {
		s.countFiles(v, min(max(s.job.MeanCratedBytes()*v.span().Size(), v.leastFileBytes()), v.size))
	}
}

// leastFileBytes leaves out the value that a cargo ends with, which is added to others and so takes no room for long.
func (v *heldValue) leastFileBytes() uint64 {
	return v.size - min(v.size, uint64(wire.MaxPackedBytes(int(v.vote.ValueBytes))))
}

// noteSoundCargo does nothing to a nil sealer. A cargo that has yet to be checked must set no size for the next, since a liar can pad it.
func (s *sealer) noteSoundCargo(v *heldValue, cratedBytes uint64) {
	if s != nil {
		s.fileBytes = max(v.leastFileBytes(), s.fileBytes-s.fileBytes/16)
		s.countFiles(v, cratedBytes)
	}
}

// countFiles corrects what a cargo's files were taken to need.
func (s *sealer) countFiles(v *heldValue, bytes uint64) {
	if v.counted {
		s.Uncount(v.countedBytes, 0)
		v.countedBytes = room.RowBytesIn(s.job.Contract(), v.span(), v.vote.ValueBytes) + bytes
		s.Count(v.countedBytes, 0)
	}
}

// uncountRows is for a held value that is let go of. Its size was only its holder's word, unless it has been stored.
func (r *sealing) uncountRows(v *heldValue) {
	if s := r.sealerOf[v.vote.Job]; s != nil && v.counted && r.ledger.AwaitsValue(v.vote) {
		s.Uncount(v.countedBytes, v.span().Size())
	}
}

// noteStoring remembers how the last try to store or read one of a job's objects went.
func (r *sealing) noteStoring(job uint64, err error) {
	if s := r.sealerOf[job]; s != nil {
		if err != nil && s.storeErr == nil {
			r.config.Logger.Warn("cannot store or read a job's values", "job", ledger.JobName(job), "error", err)
		}
		if s.storeErr = err; errors.Is(err, objects.ErrFull) {
			s.refusedUntil = r.config.Uptime() + refusedFor
		}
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
	case s.Waits == room.Quota:
		return fmt.Sprintf("it writes more than its submission declared, and %s's storage quota has no room for that: delete old jobs, or ask an operator for more", j.Order().Analyst)
	case s.Waits == room.Disk:
		return "it writes more than its submission declared, and the coordinators' disks have no room for that: it goes on once an operator has made room, or jobs are deleted"
	case s.OverQuota && s.Waits == room.Nothing:
		return fmt.Sprintf("it runs slowly, because %s's storage quota is used up: delete old jobs, or ask an operator for more", j.Order().Analyst)
	case errors.Is(s.storeErr, objects.ErrFull), r.rooms.haveNone():
		return "the coordinators' disks are too full for its outputs: it goes on once an operator has made room, or jobs are deleted"
	case s.Waits == room.WorkingRoom:
		return "it waits for working room on the coordinators' disks, which running jobs give back when they end"
	case errors.Is(s.storeErr, keeper.ErrDisagreed):
		return "no two of the pool's servers agree on the sum of its outputs: `tidepool doctor` tells an operator what to do"
	case errors.Is(s.storeErr, keeper.ErrNotShipped):
		return "a gateway cannot send its outputs to some of the pool's servers, which the leader's log names: an operator must check the routes between them"
	case s.storeErr != nil:
		return "the pool cannot store or read its outputs just now: `tidepool doctor` tells an operator why"
	case r.config.Uptime() < s.mendingUntil:
		return "the pool has lost some of its outputs, and runs those shards again: `tidepool doctor` tells an operator more"
	case s.Pressure == room.Used:
		return "it runs slowly, because its outputs have used their room on the coordinators' disks"
	}
	return ""
}
