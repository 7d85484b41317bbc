// Package history is the record of a fault run, and its judge.
//
// A history holds what clients sent and got, what a local run says each job
// must give, and when faults struck. [Check] tests it against the five promises
// and knows nothing else about the pool. All times come from one monotonic clock.
package history

import (
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
)

// History is one run.
type History struct {
	// Start is the time of day from which all spans count.
	Start    time.Time
	Orders   []Order
	Calls    []Call
	Faults   []Fault
	Outages  []Span // when no majority of the coordinators could have agreed
	Troubles []Trouble
	// FullDisks is when most coordinators' disks were full. Only whoever filled them can tell, so no file has it.
	FullDisks []Span
	// End is nil if the run was cut short.
	End *End
}

// Span is a stretch of a run, in nanoseconds from its start.
type Span struct {
	Began time.Duration `json:"began"`
	Ended time.Duration `json:"ended"`
}

// Took returns the span's length.
func (s Span) Took() time.Duration { return s.Ended - s.Began }

func (s Span) before(other Span) bool   { return s.Ended < other.Began }
func (s Span) within(other Span) bool   { return other.Began <= s.Began && s.Ended <= other.Ended }
func (s Span) overlaps(other Span) bool { return !s.before(other) && !other.before(s) }

// An Order is a job that a client means to submit, with the answer from a local run.
// No two orders have the same key or contract.
type Order struct {
	Key      string        `json:"key"`
	Kind     string        `json:"kind"`
	Contract contract.Hash `json:"contract"`
	Shards   uint64        `json:"shards"`
	// Flooder names its account, if that is a flood's.
	Flooder string `json:"flooder,omitempty"`
	// Reused shards were run for the job that this one extends.
	Reused uint64 `json:"reused,omitempty"`
	Answer
}

// An Answer is how a job ends.
type Answer struct {
	Result contract.Hash `json:"result,omitzero"`
	// Outputs is the hash of the outputs' JSON.
	Outputs     contract.Hash `json:"outputs,omitzero"`
	FailedShard *uint64       `json:"failed_shard,omitempty"`
}

// A View is a job as one reply showed it.
type View struct {
	Job      string        `json:"job"`
	Contract contract.Hash `json:"contract"`
	State    client.State  `json:"state"`
	Accepted uint64        `json:"accepted"`
	Screened uint64        `json:"screened"`
	Runs     uint64        `json:"runs"`
	Disputed bool          `json:"disputed,omitempty"`
	Answer
}

// Op is what a client asked for.
type Op string

// The operations.
const (
	Submit  Op = "submit"
	Extend  Op = "extend"
	Status  Op = "status"
	Outputs Op = "outputs"
	Wait    Op = "wait"
	List    Op = "list"
	Export  Op = "export"
	Seal    Op = "seal"
	Cancel  Op = "cancel"
	Delete  Op = "delete"
)

// Outcome is what a client learnt from a call.
type Outcome string

// The outcomes.
const (
	OK       Outcome = "ok"
	Refused  Outcome = "refused"  // the pool is unavailable, and nothing was changed
	Unknown  Outcome = "unknown"  // contact was lost, and a change may yet be made
	Gone     Outcome = "gone"     // there is no such job
	Conflict Outcome = "conflict" // the job's state does not allow it
	Halted   Outcome = "halted"   // a receipt has shown the pool that it lost something
	Other    Outcome = "other"    // an error that no fault excuses
)

// A Call is one request, from before it was sent until after its reply.
type Call struct {
	Span
	Client  string  `json:"client"`
	Flooder string  `json:"flooder,omitempty"` // as in an Order
	Op      Op      `json:"op"`
	Key     string  `json:"key,omitempty"`
	Job     string  `json:"job,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	Views   []View  `json:"views,omitempty"`
	Replay  *Replay `json:"replay,omitempty"`
}

// A Replay is what came of an exported file.
type Replay struct {
	File contract.Hash `json:"file"`
	// Sealed is the result that the file states, and Result the one that running it gave.
	Sealed contract.Hash `json:"sealed"`
	Result contract.Hash `json:"result"`
	Error  string        `json:"error,omitempty"`
}

// Overload is the kind of fault in which one analyst floods the pool.
const Overload = "overload"

// A Fault lasts from when it had struck until its nodes were back at work.
type Fault struct {
	Span
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes"`
	Leader bool     `json:"leader,omitempty"` // it was aimed at the leader
	Detail string   `json:"detail,omitempty"`
}

// Trouble is something wrong that no reply shows, such as a node that crashed by itself.
type Trouble struct {
	At   time.Duration `json:"at"`
	What string        `json:"what"`
}

// End closes a history.
type End struct {
	At time.Duration `json:"at"`
	// FleetRuns is how many shards the run's own fleet finished, if it had one.
	FleetRuns uint64 `json:"fleet_runs,omitempty"`
}
