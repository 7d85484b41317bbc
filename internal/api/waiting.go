package api

import (
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A client that waits for a job hears of its end at once, since the ledger wakes its request. All else that it gets
// is a report of progress, and those have a budget: the more clients wait, the longer each request is held.
// So a thousand of them cost the leader little more than twenty-five do. See journal/overload.md.
const (
	// maxWaitSeconds ends a long poll before a proxy would.
	maxWaitSeconds = 50
	// reportsPerSecond is the budget, in reports of one job. Each costs the coordinators about a millisecond.
	reportsPerSecond = 50
	// A set's report counts as one more for so many of its jobs, if it lists them, and if it must add up a reader's part of them.
	listedPerReport, summedPerReport = 20, 100
	// longestHold is the most time between two reports, whatever the budget.
	longestHold = 30 * time.Second
	// waitersOutputBytes bounds the outputs that come with a job's end. Larger ones take a request of their own, which may be slow.
	waitersOutputBytes = 64 << 10
	// waitersEach lets an analyst wait for every job that they may have open, and leaves others room at a gateway.
	waitersEach = maxOpenJobs + 100
)

// waiters are the requests that are being held.
type waiters struct {
	mu        sync.Mutex
	reports   int // that all of them will get
	byAnalyst map[string]waiting
}

type waiting struct{ requests, reports int }

// add counts in a request whose answer will cost so many reports. It returns how long the budget wants it held.
// Each analyst can count on an even share, so one's crowd does not slow the others' reports.
func (w *waiters) add(analyst string, reports int) (hold time.Duration, leave func(), err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byAnalyst[analyst].requests >= waitersEach {
		return 0, nil, busy("you have %d requests that wait for jobs: wait for one to end", waitersEach)
	}
	w.count(analyst, 1, reports)
	due := min(w.reports, w.byAnalyst[analyst].reports*len(w.byAnalyst))
	return min(time.Duration(due)*time.Second/reportsPerSecond, longestHold), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.count(analyst, -1, -reports)
	}, nil
}

func (w *waiters) count(analyst string, requests, reports int) {
	if w.byAnalyst == nil {
		w.byAnalyst = map[string]waiting{}
	}
	own := w.byAnalyst[analyst]
	w.reports, w.byAnalyst[analyst] = w.reports+reports, waiting{own.requests + requests, own.reports + reports}
	if own.requests+requests == 0 {
		delete(w.byAnalyst, analyst)
	}
}

// getJob holds its answer for "wait" seconds, unless the job ends sooner.
func (s *server) getJob(c *call) (any, error) {
	seconds, err := c.number("wait", maxWaitSeconds)
	if err == nil && seconds > 0 {
		err = s.awaitEnd(c, time.Duration(seconds*float64(time.Second)))
	}
	if err != nil {
		return nil, err
	}
	job, err := s.readJob(c, c.PathValue("job"), c.lists)
	hasResult := job.view.Members == nil && job.record.GetResult() != nil
	if err != nil {
		return nil, err
	} else if !hasResult || !c.isOn("outputs") || outputBytes(job) > waitersOutputBytes {
		return s.withFailedShards(c, job)
	}
	whole, err := s.withOutputs(c, job)
	return download{"application/json", "", whole.WriteJSON}, err
}

// awaitEnd returns at once if the caller has no such job.
func (s *server) awaitEnd(c *call, asked time.Duration) error {
	id, _ := ledger.ParseJobName(c.PathValue("job"))
	changed, reports, err := s.glance(c, id)
	if reports == 0 {
		return err
	}
	hold, leave, err := s.waiters.add(c.account.Name, reports)
	if err != nil {
		return err
	}
	defer leave()
	c.stopBusyLife()
	defer func() { c.stopBusyLife = s.showLifeWhileBusy(c) }()
	longer := hold - asked
	if c.Header.Get(client.LifeHeader) == "" { // without signs of life, it cannot tell a longer wait than it has asked for from a fault
		longer = 0
	}
	for timeout := time.After(asked); reports > 0; {
		select {
		case <-changed:
			if changed, reports, err = s.glance(c, id); err != nil {
				return err
			}
		case <-timeout:
			if longer <= 0 {
				reports = 0
				break
			}
			defer c.showLifeWhileHeld(hold)()
			timeout, longer = time.After(inRound(longer)), 0
		case <-c.Context().Done():
			return c.Context().Err()
		}
	}
	return s.admit(c) // meanwhile this node may have been deposed, or the pool halted
}

// inRound shortens a long hold so that many end together. They then share one wake-up, one round of heartbeats and one opinion.
func inRound(hold time.Duration) time.Duration {
	if hold < 2*heldLifeInterval {
		return hold
	}
	return wait.NextRound(heldLifeInterval) + (hold - heldLifeInterval).Truncate(heldLifeInterval)
}

// glance returns what tells of a job's or a set's next change, and what its answer costs in reports. That is none if there is nothing to wait for.
func (s *server) glance(c *call, id uint64) (changed <-chan struct{}, reports int, err error) {
	err = s.check(func(l *ledger.Ledger) error {
		watched := id
		switch set, j := l.Set(id), l.Job(id); {
		case maySee(c.account.Name, set) && !newSetView(set, c.account.Name).state().Ended():
			reports = 1 + min(len(set.Jobs()), c.lists.underWay)/listedPerReport
			if !set.ShowsAllTo(c.account.Name) {
				reports += len(set.Jobs()) / summedPerReport
			}
			watched = decisiveFor(c.account.Name, set)
		case mayRead(c.account.Name, j) && !stateOf(j).Ended():
			reports = 1
		default:
			return nil
		}
		changed = s.node.Changed(watched)
		return nil
	})
	return changed, reports, err
}

// decisiveFor returns the id of what must change before a set can end for a reader. Their part of it may end while the rest runs on.
func decisiveFor(reader string, set *ledger.Set) uint64 {
	if !mayReadWhole(reader, set) {
		for _, j := range slices.Backward(set.Jobs()) { // since the first to be submitted mostly end first
			if mayRead(reader, j) && !stateOf(j).Ended() {
				return j.ID()
			}
		}
	}
	return set.ID()
}
