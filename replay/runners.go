package replay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// mostIdle bounds the sources that stay loaded while none of their shards runs. Each may be a process, with its own copy of the code.
	mostIdle = 8
	// A source that had to be loaded again runs ahead for aheadRatio times as long as that took.
	aheadRatio = 8
)

// runners loads an export's jobs, and closes the sources that were used longest ago.
type runners struct {
	loader  sandbox.Loader
	remake  bundle.RemakeFunc
	reading sync.Mutex // an export is not safe for concurrent use

	mu      sync.Mutex
	sources map[*bundle.Recipe]*sourceRunner
	idle    []*sourceRunner // oldest first
}

type sourceRunner struct {
	get          func() (*compute.Runner, error) // nil while it is closed
	users, loads int
	lastLoad     time.Duration
}

func newRunners(engine sandbox.Engine, remake bundle.RemakeFunc) *runners {
	loader := sandbox.Loader{Engine: engine, Cache: sandbox.UserCodeCache(), Recent: sandbox.NewRecentCode()}
	return &runners{loader: loader, remake: remake, sources: map[*bundle.Recipe]*sourceRunner{}}
}

// load returns a runner that the caller closes.
func (r *runners) load(job *bundle.Recipe) (*compute.Runner, error) {
	r.reading.Lock()
	local, err := job.RemadeInputs(r.remake)
	r.reading.Unlock()
	if err != nil {
		return nil, err
	}
	return compute.LoadWith(r.loader, job.Contract, func(context.Context) ([]byte, error) {
		r.reading.Lock()
		defer r.reading.Unlock()
		return job.Kernel()
	}, local.Set())
}

// use returns a source's runner. Whatever it returns, the caller must call done.
func (r *runners) use(source *bundle.Recipe) (_ *compute.Runner, done func(), _ error) {
	r.mu.Lock()
	if r.sources[source] == nil {
		r.sources[source] = new(sourceRunner)
	}
	s := r.sources[source]
	if s.get == nil {
		s.get = sync.OnceValues(func() (*compute.Runner, error) {
			defer r.noteLoad(s, time.Now())
			return r.load(source)
		})
	}
	s.users++
	r.idle = slices.DeleteFunc(r.idle, func(idle *sourceRunner) bool { return idle == s })
	r.mu.Unlock()
	runner, err := s.get()
	return runner, func() { r.leave(s) }, err
}

func (r *runners) noteLoad(s *sourceRunner, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.loads, s.lastLoad = s.loads+1, time.Since(began)
}

func (r *runners) leave(s *sourceRunner) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.users--; s.users == 0 {
		r.idle = append(r.idle, s)
	}
	r.closeIdle(mostIdle)
}

// closeIdle needs the lock held.
func (r *runners) closeIdle(keep int) {
	for ; len(r.idle) > keep; r.idle = r.idle[1:] {
		if runner, err := r.idle[0].get(); err == nil {
			runner.Close()
		}
		r.idle[0].get = nil
	}
}

// timeAhead returns how long it is worth running shards of a source that nobody has asked for yet.
func (r *runners) timeAhead(source *bundle.Recipe) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.sources[source]; s.loads > 1 {
		return aheadRatio * s.lastLoad
	}
	return 0
}

// close is for when no shard runs.
func (r *runners) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closeIdle(0)
}
