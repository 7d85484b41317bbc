package fleetsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Order is what an analyst asks for.
type Order struct {
	Analyst   string
	Shards    uint64
	Assurance schema.Assurance
	// Cost scales the fleet's shard time. Zero means 1.
	Cost float64
	// InputBytes is the size of its own input, which every shard needs whole.
	InputBytes uint64
	// MaxBlock bounds the shards in a block. Zero leaves it to the pool.
	MaxBlock uint64
	// Vouched asks for a vouched machine's vote on every block.
	Vouched bool
	// Group, if set, keeps it to the machines that have joined that.
	Group string
	// Sweep, if set, is the id of the sweep in which it is the variant with the name Variant.
	Sweep   uint64
	Variant string
}

// A Job is an order, and what has come of it.
type Job struct {
	Order
	ID uint64
	// Ideal is about the time that the fleet needs to run each shard once, perfectly balanced.
	Ideal time.Duration
	// Nearly is when 99% of the shards were done.
	Submitted, Nearly, Ended time.Duration
	// Runs counts the shard runs that were reported, and Computed also those of cancelled leases.
	Runs, Computed uint64
	// LaterRuns were reported after its result, the last by the time Checked. Only a [Race] counts them.
	LaterRuns uint64
	Checked   time.Duration
	// Assigned counts the shard runs that were begun on an assigned engine, by its number.
	Assigned [quorum.Interpreter + 1]uint64
	// Accepted shards have had a quorum.
	Accepted uint64
	// Wrong says that a wrong value is in the result.
	Wrong bool
	// OnEnd, if set, is called when the job has its result.
	OnEnd func()

	sim *Sim
	// The work in each shard, in all of them, and in the longest.
	seconds       []float32
	work, longest float64
	// What plotters know: the blocks that have had an answer or a lease, by their starts, and the shards of the latter.
	answered, leased []bool
	frontier         uint64

	screened     uint64
	contract     *contract.Contract
	contractHash contract.Hash
	right        value
	maps         map[mapKey]floodMap // nil unless it writes them
}

// Submit starts a job.
func (s *Sim) Submit(order Order) *Job {
	order.Analyst, order.Cost = cmp.Or(order.Analyst, "analyst"), cmp.Or(order.Cost, 1)
	j := &Job{
		Order: order, ID: uint64(len(s.jobs) + 1), Submitted: s.now,
		sim: s, seconds: make([]float32, order.Shards), answered: make([]bool, order.Shards), leased: make([]bool, order.Shards),
	}
	profile := s.config.Fleet
	profile.Seed = s.random.Int64() // so that each job has its own costs
	for shard := range j.Shards {
		seconds := order.Cost * profile.Cost(shard, j.Shards) * profile.ShardTime.Seconds()
		j.seconds[shard], j.work, j.longest = float32(seconds), j.work+seconds, max(j.longest, seconds)
	}
	j.Ideal = scale(time.Second, j.work/s.capacity)
	s.jobs = append(s.jobs, j)
	s.plot.Attack(j.ID)
	s.server.submit(j)
	return j
}

// Finish lets time pass until a job has its result. It reports false if the pool seems stuck.
func (s *Sim) Finish(j *Job) bool { return s.RunUntil(s.deadline(j)-s.now, j.Done) }

func (s *Sim) deadline(j *Job) time.Duration {
	const patience = 100
	return j.Submitted + patience*(j.Ideal+10*s.config.Fleet.ShardTime.Duration+scale(time.Second, 1+j.longest))
}

func (s *Sim) job(id uint64) *Job { return s.jobs[id-1] }

// inputID names the job's input. A sweep's variants share theirs, if those are of one size.
func (j *Job) inputID() uint64 {
	if j.Sweep != 0 {
		return j.Sweep<<32 ^ j.InputBytes
	}
	return j.ID
}

// Done reports whether the job has its result.
func (j *Job) Done() bool { return j.Ended != 0 }

// Took returns the time from submission to result.
func (j *Job) Took() time.Duration { return j.Ended - j.Submitted }

// Stretch returns the work that the volunteers offered while the job ran, over the work in its shards.
func (j *Job) Stretch() float64 { return j.sim.offered(j.Submitted, j.Ended) / j.work }

// Bound returns a stretch that no pool with these trust rules can expect to beat. Each shard runs twice. And a long one runs
// twice in a row: first on the fastest machine, and then on the best of the 16 that a draw may look at. Nobody
// knows it to be long beforehand, so it starts at its turn, once the fleet has had time to run those before it once.
func (j *Job) Bound() float64 {
	const looks = 16
	s, speeds, slots := j.sim, make([]float64, len(j.sim.seats)), 0
	for i, seat := range s.seats {
		speeds[i] = s.config.Fleet.Rhythm(seat.Seat).Work(j.Submitted, j.Ended) / j.Took().Seconds()
		slots += seat.Slots
	}
	slices.Sort(speeds)
	pace, capacity := 1/speeds[len(speeds)-1]+1/speeds[len(speeds)*looks/(looks+1)], s.offered(j.Submitted, j.Ended)/j.Took().Seconds()
	bound, before := 2.0, 0.0
	for shard, seconds := range j.seconds {
		if shard >= slots { // so many may still be running
			before += float64(j.seconds[shard-slots])
		}
		bound = max(bound, (before+float64(seconds)*pace*capacity)/j.work)
	}
	return bound
}

// RunsPerShard returns the job's cost.
func (j *Job) RunsPerShard() float64 { return float64(j.Runs) / float64(j.Shards) }

func (j *Job) progress(now time.Duration, done uint64) {
	if j.Nearly == 0 && 100*done >= 99*j.Shards {
		j.Nearly = now
	}
}

func (j *Job) end(now time.Duration) {
	j.progress(now, j.Shards)
	if j.Ended = now; j.OnEnd != nil {
		j.OnEnd()
	}
}
