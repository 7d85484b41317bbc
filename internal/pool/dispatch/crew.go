package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// A job has a crew if its inputs come to heavyBytes. It starts with minCrew agents, which in a small pool is all of them.
	heavyBytes, minCrew = 32 << 20, 256
	// A crew has crewFactor times the job's share of the agents, so that nearly every agent is in
	// one. But each member should get crewShards shards, or twice as much work as its download takes.
	crewFactor, crewShards = 4, 8
	// Downloads are let in until they take congested times as long as they have at best.
	congested = 2
	minWindow = 32
	// A load of under minDownload seconds found its data at hand.
	minDownload = 0.5
	// To look for newcomers goes through the fleet. An analyst's jobs between them look at one agent in lookSeconds.
	lookSeconds = 1e-6
)

// A crew sets how fast a job with large inputs spreads. It keeps the job on as few machines as pays,
// and lets them download a few at a time: 40,000 at once would all end as late as the last.
// Which machines those are is for [trust.Job.Recruit] to say.
//
// A nil crew is that of a light job, which any agent may run.
type crew struct {
	from     *roster // of the agents that may see the job
	loaded   map[*agent]bool
	isShared bool
	// Agents below the rank entitled may join. Those without a cache must also be below frontier.
	entitled, frontier float64

	// downloading are the members without a cache that have yet to load. There should be about window of them.
	downloading []*agent
	window      float64
	// The loads that have ended since the window last changed, and the best mean that there has been.
	loads, loadSeconds, bestSeconds float64
	recruitAt                       float64
}

func isHeavy(c *contract.Contract) bool { return c.UploadedBytes() >= heavyBytes }

// isHeavyBeside reports whether a job is heavy even for a machine that has another's inputs.
func isHeavyBeside(c, other *contract.Contract) bool {
	lacking := slices.DeleteFunc(slices.Clone(c.Inputs), func(input contract.Input) bool {
		return slices.ContainsFunc(other.Inputs, func(held contract.Input) bool { return held.Hash == input.Hash })
	})
	return isHeavy(&contract.Contract{Inputs: lacking})
}

func newCrew(from *roster) *crew {
	return &crew{from: from, loaded: map[*agent]bool{}, window: minWindow, bestSeconds: never}
}

// findCrew is for a heavy job that begins. A sweep's variants share one if they read the same large inputs, since its members have those already.
func (d *Dispatcher) findCrew(w *work) {
	if sibling := w.lastSibling(); sibling != nil && !isHeavyBeside(w.contract, sibling.contract) {
		w.trust.ShareCrew(sibling.trust)
		w.crew, w.roster, w.usualLoad = sibling.crew, sibling.roster, sibling.usualLoad
		w.crew.isShared = true
		return
	}
	w.crew, w.roster = newCrew(w.roster), &roster{Roster: w.trust.Roster()}
	if d.started {
		d.recruit(w)
	}
	d.takeCensus(w.roster)
}

// lastSibling returns the last job with a crew to have begun, of those that run abreast with this one, or nil.
func (w *work) lastSibling() *work {
	for _, other := range slices.Backward(w.analyst.work) {
		if other.crew != nil && w.kind.abreastShards > 0 && other.kind == w.kind {
			return other
		}
	}
	return nil
}

// hasOwnCrew reports whether the job runs on other machines than the next in its line would.
func (w *work) hasOwnCrew() bool { return w.crew != nil && !w.crew.isShared }

func (c *crew) mustLoad(a *agent) bool { return c != nil && !c.loaded[a] }

// noteLoaded widens the window while downloads are as quick as ever, and narrows it once they are not.
func (c *crew) noteLoaded(a *agent, seconds float64) {
	if c == nil {
		return
	}
	c.loaded[a] = true
	at := slices.Index(c.downloading, a)
	if at < 0 {
		return
	}
	c.downloading = slices.Delete(c.downloading, at, at+1)
	if seconds < minDownload {
		c.window++
		return
	}
	c.loads, c.loadSeconds = c.loads+1, c.loadSeconds+seconds
	if c.loads >= c.window/2 {
		mean := c.loadSeconds / c.loads
		c.bestSeconds = min(c.bestSeconds, mean)
		c.window = max(c.window*congested*c.bestSeconds/mean, minWindow)
		c.loads, c.loadSeconds = 0, 0
	}
}

// recruit lets a heavy job's crew grow, for as long as a newcomer could earn its download.
func (d *Dispatcher) recruit(w *work) {
	c := w.crew
	if c == nil || d.now < c.recruitAt {
		return
	}
	// Each look goes through the fleet, and most of a sweep's jobs only wait for their last blocks, or for their next turn.
	if !w.hasTurn && len(w.waiting) == 0 && w.roster.Size() > 0 && w.job.Order().Abreast {
		return
	}
	c.recruitAt = d.now + max(w.usualLoad.seconds/8, minDownload/2, lookSeconds*float64(len(w.analyst.inTurn)*c.from.Size()))
	c.downloading = slices.DeleteFunc(c.downloading, func(a *agent) bool { return !a.Connected() || a.loading == nil || a.loading.crew != c })

	fleet := float64(c.from.Size())
	if len(w.waiting) > 0 || fleet <= minCrew {
		c.entitled, c.frontier = min(2*c.entitled+1/max(fleet, 1), 1), min(2*c.frontier+minCrew/max(fleet, 1), 1) // it may lack an owner or a class
	}
	if w.hasFreshWork() && w.outlook.horizon > 2*w.usualLoad.seconds || w.roster.Size() == 0 {
		c.entitled = max(c.entitled, min(crewFactor*w.analyst.Fraction(), d.worthLoading(w)/fleet), minCrew/fleet)
		d.enrolCrew(w)
		// A crew that its offices have filled starts with few other downloads, which would only slow the caches.
		room := max(c.window-float64(len(c.downloading)), minCrew-float64(w.roster.Size()))
		c.frontier = max(c.frontier, min(c.frontier+room/fleet, c.entitled))
		c.window = max(c.window, room)
	}
	d.enrolCrew(w)
}

// worthLoading returns how many agents could earn their downloads from the job's uncut shards.
func (d *Dispatcher) worthLoading(w *work) float64 {
	shards := float64(w.uncut.shards)
	if w.crew.isShared {
		shards += float64(d.shardsBehind(w))
	}
	agents, load := shards/crewShards, w.usualLoad.seconds
	if load == 0 {
		return agents
	}
	// Until a shard has ended, it is at least as long as the first have run.
	shardTime := cmp.Or(w.outlook.shardTime, d.now-w.began-load)
	return max(agents, shards*shardTime/load)
}

func (d *Dispatcher) enrolCrew(w *work) {
	c := w.crew
	for m, cached := range w.trust.Recruit(c.frontier, c.entitled) {
		if !cached {
			c.downloading = append(c.downloading, d.agentOf(m))
		}
		d.feedAllSoon()
	}
}
