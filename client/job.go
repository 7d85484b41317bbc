package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// State is where a job stands.
type State string

// The states. Only a sealed job has a result hash.
const (
	Running   State = "running"
	Paused    State = "paused"
	Sealed    State = "sealed"
	Screened  State = "screened"
	Failed    State = "failed"
	Cancelled State = "cancelled"
)

// Ended reports whether the pool has stopped working on a job in this state for good,
// or until it is asked to seal or resume it.
func (s State) Ended() bool { return s != Running && s != Paused }

// Job is a job or a set at one moment, as the API returns it and as commands print it.
// Its name, labels, failure and log are other people's text.
type Job struct {
	// ID is the pool's name for the job, or "local" if no pool ran it.
	ID     string `json:"job"`
	Name   string `json:"name,omitempty"`
	State  State  `json:"state"`
	Shards uint64 `json:"shards"`
	// Accepted counts shards that have reached a quorum, and Screened those
	// that have met the job's assurance. Neither ever falls.
	Accepted uint64 `json:"accepted"`
	Screened uint64 `json:"screened"`
	// Runs counts every shard run that was reported: votes, checks and late answers.
	Runs uint64 `json:"runs"`
	// OneClassShards counts the accepted shards whose votes all came from one processor, system and engine
	// version. A bug of that class would not show in them.
	OneClassShards uint64 `json:"one_class_shards,omitempty"`
	// OneMakerShards counts those of them that are not known to have run on processors of two makers, such as Intel and AMD.
	OneMakerShards uint64        `json:"one_maker_shards,omitempty"`
	ContractHash   contract.Hash `json:"contract_hash,omitzero"`
	ResultHash     contract.Hash `json:"result_hash,omitzero"`
	// OutputsHash tells whether sealing has changed a screened job's outputs. Nobody has signed it.
	OutputsHash contract.Hash `json:"outputs_hash,omitzero"`

	// TwoVoteShards counts a sealed job's shards that still rest on two votes. It falls as idle machines give them a third.
	// It is nil if the pool does not know, as for an old job that release 0.5.0 had archived.
	TwoVoteShards *uint64 `json:"two_vote_shards,omitempty"`
	// Checks says how far a sealed job's checks have come.
	Checks *Checks `json:"checks,omitempty"`
	// SecondEngine is nil until the job has a sample for one, or distrusts an engine.
	SecondEngine *SecondEngine `json:"second_engine,omitempty"`

	// Waiting says why a running job makes no progress, if it makes none.
	Waiting     string  `json:"waiting,omitempty"`
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Underway is set for a running job that has made no progress yet, unless Waiting says why none of its shards is out.
	Underway *Underway `json:"underway,omitempty"`

	// FailedShards lists those that a job with may_fail has gone on without, in order. They add nothing to its outputs.
	// It comes with any outputs, and with the status of a job that has a result. A list of jobs leaves it out.
	FailedShards []uint64 `json:"failed_shards,omitempty"`
	// OnlyShards gives the index that each shard has run as, in a job with only_shards. It comes with FailedShards.
	OnlyShards []uint64 `json:"only_shards,omitempty"`
	// FailedShard is nil if the job failed for what no one shard did, such as an overflow.
	FailedShard *uint64 `json:"failed_shard,omitempty"`
	Failure     string  `json:"failure,omitempty"`
	Log         string  `json:"log,omitempty"`
	// Trace names the calls in which that shard trapped, innermost first. Only a command that has the job's file finds them.
	Trace []string `json:"trace,omitempty"`
	// KeptShards are the first ones of a job that has failed for good. It has their outputs, and can be stopped to seal them.
	KeptShards uint64 `json:"kept_shards,omitempty"`
	// WorkKept says that the job failed for lack of time or of sound machines, and goes on if it is resumed.
	WorkKept bool     `json:"work_kept,omitempty"`
	Dispute  *Dispute `json:"dispute,omitempty"`

	Analyst    string   `json:"analyst,omitempty"`
	Assurance  string   `json:"assurance,omitempty"`
	Group      string   `json:"group,omitempty"`
	Vouched    bool     `json:"vouched,omitempty"`
	Labels     []string `json:"labels,omitempty"`
	SharedWith []string `json:"shared_with,omitempty"`
	Priority   int32    `json:"priority,omitempty"`
	Extends    string   `json:"extends,omitempty"`
	// StoppedAs is the shorter job that took over when this one was stopped early.
	StoppedAs string `json:"stopped_as,omitempty"`
	// StoppedFrom is the first job whose work and runs this one has taken over by a stop.
	StoppedFrom string `json:"stopped_from,omitempty"`
	HasReport   bool   `json:"has_report,omitempty"`
	// EarlierReport says that a study's report is from a run before its latest, which gave no result.
	EarlierReport bool `json:"earlier_report,omitempty"`

	// Members is nil unless this is a set.
	Members *Members `json:"members,omitempty"`
	// Set is the one that the job belongs to, Place what it stands for there, and Parameters those of a sweep's variant.
	Set        string            `json:"set,omitempty"`
	Place      string            `json:"place,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`

	Submitted time.Time `json:"submitted,omitzero"`
	Ended     time.Time `json:"ended,omitzero"`
	// Receipt is the pool's signed word that the job had come this far.
	Receipt string `json:"receipt,omitempty"`
	// SealOrder comes with the receipt, and is higher for a later seal. It is zero if a release before 0.7.0 sealed the job.
	SealOrder uint64 `json:"seal_order,omitempty"`

	// ProvisionalShards is set with the outputs of an unfinished job. They
	// cover this many of its first shards, and may yet change.
	ProvisionalShards uint64         `json:"provisional_shards,omitempty"`
	Outputs           reduce.Outputs `json:"outputs,omitempty"`
	// Columns comes with Outputs, and names the columns of some.
	Columns map[string][]string `json:"columns,omitempty"`
}

// A Dispute says that a block of a sealed job gave another answer when it was run again.
type Dispute struct {
	FirstShard uint64    `json:"first_shard"`
	Shards     uint64    `json:"shards"`
	Found      time.Time `json:"found"`
	// Source is set if the block is another job's, on whose result this one rests. It is that job's id, unless the reader may not see it.
	Source string `json:"source,omitempty"`
}

func (d Dispute) String() string {
	shards := fmt.Sprintf("shards %d to %d", d.FirstShard, d.FirstShard+d.Shards-1)
	if d.Source != "" {
		shards += " of job " + d.Source + ", on which it rests,"
	}
	return shards + " gave another answer when run again, so the result may be wrong: replay the job or submit it again"
}

// LocalID is the id of a job that no pool ran.
const LocalID = "local"

// Computed returns the job of one machine that ran each of c's shards once.
func Computed(name string, c *contract.Contract, root *reduce.Value) Job {
	return Job{
		ID: LocalID, Name: name, State: Sealed,
		Shards: c.Shards, Accepted: c.Shards, Screened: c.Shards, Runs: c.Shards,
		ContractHash: c.Hash(), ResultHash: reduce.ResultHash(c, root), Outputs: root.Outputs(),
		FailedShards: root.FailedShards(), OnlyShards: c.OnlyShards,
	}
}

// Progress returns the shards that are done, by the job's own assurance.
func (j Job) Progress() uint64 {
	if j.Assurance == "screening" || j.Assurance == "paired" {
		return j.Screened
	}
	return j.Accepted
}

// Done returns how far it has come, from 0 to 1.
func (j Job) Done() float64 {
	if j.Members != nil {
		return j.Members.Done
	}
	return float64(j.Progress()) / float64(j.Shards)
}

// Noun returns what it is: a job, a study or a sweep.
func (j Job) Noun() string {
	if j.Members != nil {
		return string(j.Members.Kind)
	}
	return "job"
}

// Err says why a failed or cancelled job has no result. It is nil for any other.
func (j Job) Err() error {
	switch {
	case j.StoppedAs != "":
		return fmt.Errorf("job %s was stopped early: its first shards are job %s", j.ID, j.StoppedAs)
	case j.State == Cancelled:
		return fmt.Errorf("%s %s was cancelled", j.Noun(), j.ID)
	case j.State != Failed:
		return nil
	case j.FailedShard == nil:
		return fmt.Errorf("the %s failed: %s", j.Noun(), j.Failure)
	case j.WorkKept:
		return fmt.Errorf("the job failed at shard %d: %s. Its work is kept: `tidepool job resume %s` goes on, and its --timeout sets a longer limit",
			*j.FailedShard, j.Failure, j.ID)
	}
	return fmt.Errorf("the job failed at shard %d: %s", *j.FailedShard, j.Failure)
}

// Missing says which shards the job's outputs lack, or is empty if they lack none.
func (j Job) Missing() string {
	if len(j.FailedShards) == 0 {
		return ""
	}
	return fmt.Sprintf("%d failed, and added nothing to any output: %s", len(j.FailedShards), reduce.NameShards(j.FailedShards))
}

// NoOutputs says why a job has no outputs.
func (j Job) NoOutputs() error {
	if err := j.Err(); err != nil {
		return err
	}
	return fmt.Errorf("job %s has no outputs yet: its first shard has not finished", j.ID)
}

// KeepOutput drops all outputs but one.
func (j *Job) KeepOutput(name string) error {
	table, ok := j.Outputs[name]
	switch {
	case j.Outputs == nil:
		return j.NoOutputs()
	case !ok:
		return fmt.Errorf("job %s has no output %.80q, only %s", j.ID, name, strings.Join(slices.Sorted(maps.Keys(j.Outputs)), ", "))
	}
	j.Outputs = reduce.Outputs{name: table}
	return nil
}

// JobPage is some of the jobs that an account may see, newest first.
type JobPage struct {
	Jobs []Job `json:"jobs"`
	// Next, if not empty, is the [JobFilter.After] of the next page.
	Next string `json:"next,omitempty"`
}

// JobFilter chooses jobs to list. Empty fields choose all.
type JobFilter struct {
	State State
	Label string
	// Search is part of a name, a label or an id, in any case.
	Search string
	// Sets gives one row for each set in place of its jobs. Set keeps the list to the jobs of one.
	Sets  bool
	Set   string
	After string
	Limit int
}

// A Change alters the settings that are not nil. None of them affects a result.
type Change struct {
	Name   *string `json:"name,omitempty"`
	Paused *bool   `json:"paused,omitempty"`
	// Timeout is a new limit on a shard's running time, such as "2h", for a job that is paused or has its work kept.
	Timeout string `json:"timeout,omitempty"`
	// Priority orders one analyst's jobs, highest first.
	Priority     *int32   `json:"priority,omitempty"`
	AddLabels    []string `json:"add_labels,omitempty"`
	RemoveLabels []string `json:"remove_labels,omitempty"`
	// Share and Unshare name analysts who may read the job. Only its own may change it.
	Share   []string `json:"share,omitempty"`
	Unshare []string `json:"unshare,omitempty"`
	// Complete says that a set's run has submitted all its jobs.
	Complete bool `json:"complete,omitempty"`
	// Group keeps a set to that group from now on, as opening it with that group would, but begins no run.
	Group string `json:"group,omitempty"`
}

// A Stop cuts a job short.
type Stop struct {
	// Shards is how many first shards to keep. Those that are not done yet are run. Zero keeps as many as are all done.
	Shards uint64 `json:"shards,omitempty"`
}

// SecondEngine says how far a second WebAssembly engine has checked a job.
type SecondEngine struct {
	// Confirmed counts the shards on which it agrees, and Left those of the sample that it has yet to run.
	Confirmed uint64 `json:"confirmed"`
	Left      uint64 `json:"left"`
	// Faulty names the engines that get the job's kernel wrong, and whose votes it does not take.
	Faulty []string `json:"faulty,omitempty"`
}

// An Estimate is a forecast for a job that has not been submitted.
type Estimate struct {
	Shards       uint64  `json:"shards"`
	ShardSeconds float64 `json:"shard_seconds"`
	RunsPerShard float64 `json:"runs_per_shard"`
	CoreHours    float64 `json:"core_hours"`
	// Slots is the analyst's fair share of the shards that the fleet can run at once.
	Slots float64 `json:"slots"`
	// Seconds is the time from submission to the end, or zero if the job would wait.
	Seconds float64 `json:"seconds,omitempty"`
	Waiting string  `json:"waiting,omitempty"`
	// Advice says if the shards are too long or too uneven for the fleet.
	Advice string `json:"advice,omitempty"`
}

// An EstimateRequest describes the job to forecast.
type EstimateRequest struct {
	Shards uint64 `json:"shards"`
	// ShardSeconds is one shard's running time on an ordinary machine.
	ShardSeconds float64 `json:"shard_seconds"`
	Assurance    string  `json:"assurance,omitempty"`
	Group        string  `json:"group,omitempty"`
	// LongestSeconds, if set, is the longest of the shards that were timed.
	LongestSeconds float64 `json:"longest_seconds,omitempty"`
	// ResultBytes, if set, has the estimate refused unless the pool has room for so much. [reduce.RoomFor] gives it.
	ResultBytes uint64 `json:"result_bytes,omitempty"`
	// MemoryBytes is the job's limit on a shard's memory. Machines that offer less are left out.
	MemoryBytes uint64 `json:"memory_bytes,omitempty"`
}
