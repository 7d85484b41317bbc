package coordinator

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

const (
	// A review of the pool's health looks at each job that has begun, so with thousands it comes more seldom.
	healthInterval, healthPausePerJob = 250 * time.Millisecond, 500 * time.Microsecond
	// Values come in waves, so keepers that were full count as behind for this long.
	lately = 3 * time.Second
	// logPatience is how long the log may commit none of the entries that it has.
	logPatience = 10 * time.Second
	// A pool is stalled when no job has moved for stallPatience, and for stallShards of its
	// shards' times besides if agents are running any. That is two votes on a large, slow block.
	stallPatience = time.Minute
	stallShards   = 32
)

// Health is what holds the pool's work back, as its leader last saw it. Nothing changes it once it is made.
type Health struct {
	room.Disks
	// Hindrances says why a running job is slowed or stopped by storage, for each that is.
	Hindrances map[uint64]string
	// Grown has what each running job has booked, if it has passed what it declared.
	Grown map[uint64]room.Need
	// Stall is set if the pool has work and makes no progress, whatever the cause.
	Stall string
	// Overruled counts the servers that have lately got a value wrong.
	Overruled int
	// Disagreement says that a job waits because no two keepers agree.
	Disagreement bool
	// KeepersBehind says that large values have lately had to wait for a keeper.
	KeepersBehind bool
	// SealingBehind says that jobs wait to be added up, since the keepers have all the tasks that they may be given.
	SealingBehind bool
	// LoggedBytes is the size of all that this coordinator has proposed since it started.
	LoggedBytes uint64
}

// Health never waits, so it may be called from inside [Coordinator.Read].
func (c *Coordinator) Health() *Health {
	if health := c.health.Load(); health != nil {
		return health
	}
	return &Health{Disks: room.Disks{RoomBytes: room.Unknown}}
}

// A mark is when a count last changed.
type mark struct {
	count uint64
	since time.Duration
}

// stillFor takes the count as it is now, and returns how long it has been so. Time while it need not move is left out.
func (m *mark) stillFor(now time.Duration, count uint64, shouldMove bool) time.Duration {
	if count != m.count || !shouldMove || m.since == 0 {
		*m = mark{count, now}
	}
	return now - m.since
}

// watch is what a leader needs to notice a stall.
type watch struct {
	due, busyUntil     time.Duration
	busy               bool
	log                mark
	keepersBehindUntil time.Duration
}

func (r *reign) reviewHealth(now time.Duration) {
	if now < r.watch.due || r.config.OnHealth == nil {
		return
	}
	r.watch.due = now + healthInterval + healthPausePerJob*time.Duration(len(r.sealers))
	health := &Health{Disks: r.Storage(), Hindrances: map[uint64]string{}, Grown: map[uint64]room.Need{}, Stall: r.findStall(now), LoggedBytes: r.loggedBytes}
	if r.keepersAreFull() && len(r.fetching.arrived) > 0 {
		r.watch.keepersBehindUntil = now + lately
	}
	health.KeepersBehind, health.SealingBehind = now < r.watch.keepersBehindUntil, r.keepers.chores >= mostForSealing
	health.Overruled = len(r.ledger.RecentKeeperFaults(r.Date().Unix()))
	for _, s := range r.sealers {
		health.Disagreement = health.Disagreement || errors.Is(s.storeErr, keeper.ErrDisagreed)
		if why := r.hindrance(s); why != "" {
			health.Hindrances[s.job.ID()] = why
		}
		if s.Grown != (room.Need{}) {
			health.Grown[s.job.ID()] = s.Grown
		}
	}
	r.config.OnHealth(health)
}

func (r *reign) findStall(now time.Duration) string {
	if still := r.watch.log.stillFor(now, r.ledger.Pool().Applied, r.uncommittedBytes > 0); still > logPatience {
		return fmt.Sprintf("the log has committed nothing for %v", still.Round(time.Second))
	}
	shortest, mayBeRunning := time.Duration(math.MaxInt64), false
	for _, s := range r.sealers {
		j := s.job
		// A source that is being sealed is watched itself, and one that is not waits for its analyst.
		awaitsSource := j.Running() && j.Unsettled() == 0 && j.UnsealedSource() != nil
		shouldMove := !j.Settings().Paused && !awaitsSource
		// Rechecks move the first count, and all other work the second.
		still := s.moved.stillFor(now, j.Unsettled()+j.Screened()<<32, shouldMove)
		if shouldMove {
			shortest = min(shortest, still)
			mayBeRunning = mayBeRunning || j.Unsettled() > 0 && still < stallPatience+blockPatience(j)
		}
	}
	if shortest == math.MaxInt64 || shortest < stallPatience || mayBeRunning && r.anySlotBusy(now) {
		return ""
	}
	return fmt.Sprintf("jobs are running, but none has moved for %v", shortest.Round(time.Second))
}

func blockPatience(j *ledger.Job) time.Duration {
	if j.TimedShards() == 0 {
		const votes = 3
		return votes * time.Duration(min(j.Order().TimeoutMs, math.MaxUint32)) * time.Millisecond
	}
	return time.Duration(stallShards * j.ShardSeconds() * float64(time.Second))
}

// anySlotBusy may go through the whole fleet, so it remembers its answer for a while.
func (r *reign) anySlotBusy(now time.Duration) bool {
	const keepFor = 10 * time.Second
	if now >= r.watch.busyUntil {
		r.watch.busy, r.watch.busyUntil = r.dispatcher.Busy(), now+keepFor
	}
	return r.watch.busy
}
