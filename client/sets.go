package client

import (
	"context"
	"net/http"
)

// A set is jobs that are followed and controlled as one. Its id goes wherever a job's does: [Client.Status],
// [Client.Wait], [Client.Change], [Client.Cancel], [Client.Stop], [Client.Seal], [Client.Delete] and
// [Client.AttachReport] all take it, and show the set as a [Job] that has [Members].

// SetKind says how a set's jobs belong together.
type SetKind string

const (
	// Study is a set that may be run again, with other jobs in some of its places.
	Study SetKind = "study"
	// Sweep is a set whose jobs differ only in their parameters, and are submitted once.
	Sweep SetKind = "sweep"
)

// NewSet is what [Client.OpenSet] asks for.
type NewSet struct {
	Kind SetKind `json:"kind"`
	// Key names the set among the analyst's of its kind.
	Key  string `json:"key"`
	Name string `json:"name,omitempty"`
	// Its jobs stay within Group, and have at least this Assurance.
	Group     string   `json:"group,omitempty"`
	Assurance string   `json:"assurance,omitempty"`
	Labels    []string `json:"labels,omitempty"`
	// Places is how many jobs it is to have. If that is not known, end its run with [Change.Complete].
	Places uint32 `json:"places,omitempty"`
	// Shards is about how many all its jobs are to have, if that is known. Only its progress goes by it.
	// It travels in the query, which a pool of an earlier release ignores.
	Shards uint64 `json:"-"`
	// Jobs are earlier ones of no set, which become part of this one.
	Jobs []string `json:"jobs,omitempty"`
}

// Members is what a set has besides the fields of a job. Its shards and runs are those of its current jobs together.
type Members struct {
	Kind SetKind `json:"kind"`
	// Key is shown only for a sweep, whose id it is.
	Key string `json:"key,omitempty"`
	// Count is how many current jobs it has, Ended how many of them have ended, and Places how many it is to have, if that is known.
	Count  int    `json:"count"`
	Ended  int    `json:"ended"`
	Places uint32 `json:"places,omitempty"`
	// Failed and Paused count the current jobs in those states, which the set's own hides while any other runs.
	Failed int `json:"failed,omitempty"`
	Paused int `json:"paused,omitempty"`
	// Partial says that it has current jobs which are not shared with you. All else that is shown covers only yours.
	Partial bool `json:"partial,omitempty"`
	// MoreToCome says that its client has yet to submit some jobs. Covers is empty if its time left leaves those out.
	MoreToCome bool     `json:"more_to_come,omitempty"`
	Covers     Coverage `json:"time_covers,omitempty"`
	// Done is from 0 to 1. It is the mean of the shares of its jobs and of its shards that are done, and never falls until the run has ended.
	Done float64 `json:"done"`
	// Running has the places of the first few jobs that are running.
	Running []string `json:"running,omitempty"`
	// Jobs has the current jobs, and Earlier any others that are unfinished. Lists leave both out.
	Jobs    []Job `json:"jobs,omitempty"`
	Earlier []Job `json:"earlier,omitempty"`
}

// OpenSet makes a set, or begins another run of the study that has its key. That cancels any of its
// unfinished jobs which are outside its group. A sweep that has jobs is returned as it is.
func (c *Client) OpenSet(ctx context.Context, set NewSet) (Job, error) {
	return call[Job](ctx, c, request{method: http.MethodPost, path: "/sets" + query("shards", set.Shards), body: set})
}

// Coverage says which of the jobs that are to come a set's time left takes in.
type Coverage string

// The kinds.
const (
	WholeSet     Coverage = "all"
	ForeseenJobs Coverage = "foreseen"
)

// A Forecast is the time that a set's client expects all its jobs to take. AtLeast says that it lacks work which cannot be foreseen.
type Forecast struct {
	SecondsLeft float64 `json:"seconds_left"`
	AtLeast     bool    `json:"at_least,omitempty"`
}

// TellForecast has the pool show a set's, until that time has passed or its leader changes.
func (c *Client) TellForecast(ctx context.Context, set string, forecast Forecast) error {
	_, err := call[Forecast](ctx, c, request{method: http.MethodPost, path: "/sets" + segment(set) + "/forecast", body: forecast})
	return err
}

// FindSet returns the analyst's set with a key, or else the one of which another has shared some jobs.
func (c *Client) FindSet(ctx context.Context, kind SetKind, key string) (Job, error) {
	return call[Job](ctx, c, request{method: http.MethodGet, path: "/sets" + query("kind", kind, "key", key)})
}
