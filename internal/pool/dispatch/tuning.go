package dispatch

import "time"

// Tuning holds the numbers that decide how fast work goes. None of them can
// change a result. Work is measured in seconds on a worker of speed 1, and a
// job's horizon is the time that its remaining work would take if it were
// spread perfectly over the job's share of the fleet.
type Tuning struct {
	// A block has at most BlockShards shards, or more if they take under BlockSeconds in all.
	BlockShards  uint64
	BlockSeconds float64
	// A first vote, whose cost is unknown, must be expected to take at most
	// FirstVoteShare of the horizon. So blocks shrink, and slow agents only confirm, near the end.
	FirstVoteShare float64
	// Once a job's uncut shards would take the fleet less than HeadStart shard
	// times, they go ahead of confirmations. The job then ends on work whose cost
	// is known, and that waits for nothing else.
	HeadStart float64
	// A job within UrgentHorizon shard times of its end goes ahead of other jobs.
	UrgentHorizon float64
	// From FastQuantile to FastestQuantile of the agents are slower than those that get a job's last work.
	FastQuantile, FastestQuantile float64

	// A lease should end TailMargin shard times before its job's horizon, which counts
	// runs in progress as whole. But it always has TailFloor shard times, and as long
	// as it would take an agent that is faster than TopQuantile of the others.
	TailMargin, TailFloor, TopQuantile float64

	// Agents have equal chances in a draw, but for those so small that confirming
	// would take over DrawLoad of their time. So plotters gain little from fast machines.
	DrawLoad float64
	// A draw passes over at most DrawTries agents that would finish too late.
	DrawTries int
	// Once TrustedShare of the agents are trusted, novices are drawn only for
	// blocks that need a full quorum anyway. Sooner, and the first to be trusted would check everything.
	TrustedShare float64

	// A running lease is overdue after this many times its expected time, when
	// that is known from another run, and when it is only the job's mean.
	KnownSlack, UnknownSlack float64
	// Latency allows for the network, a commit and a busy machine.
	Latency time.Duration
	// ReconnectGrace is how long a lease outlasts its agent's connection.
	ReconnectGrace time.Duration

	// Hunts may take HuntShare of the fleet's time. Zero turns them off.
	HuntShare float64
}

// DefaultTuning is the tuning of every real pool.
func DefaultTuning() Tuning {
	return Tuning{
		BlockShards:     4,
		BlockSeconds:    1,
		FirstVoteShare:  1.0 / 6,
		HeadStart:       5,
		UrgentHorizon:   8,
		FastQuantile:    0.75,
		FastestQuantile: 0.98,
		TailMargin:      0.5,
		TailFloor:       1.5,
		TopQuantile:     0.95,
		DrawLoad:        0.8,
		DrawTries:       8,
		TrustedShare:    0.8,
		KnownSlack:      1.3,
		UnknownSlack:    2.5,
		Latency:         40 * time.Millisecond,
		ReconnectGrace:  3 * time.Second,
		HuntShare:       0.02,
	}
}

// Limits on an agent's leases, for each of its slots.
const (
	// heldPerSlot is one running and one ready, so that a slot never waits for the network.
	heldPerSlot = 2
	// owedPerSlot bounds those drawn for it that it has not been sent yet.
	owedPerSlot = 32
	// uncountedPerSlot bounds its answers on their way to disk, so an overloaded pool slows its agents.
	uncountedPerSlot = 4
)
