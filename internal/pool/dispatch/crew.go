package dispatch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// A job has a crew if its inputs come to heavyBytes. It starts with minCrew agents, which in a small pool is all of them.
	heavyBytes, minCrew = 32 << 20, 256
	// A crew has crewFactor times the job's share of the agents, so that nearly every agent is in
	// one. But each member should get crewShards shards, or twice as much work as its download takes.
	crewFactor, crewShards = 4, 8
	// An owner with minOffice machines is believed when they say that they have a cache.
	minOffice = 8
	// Downloads are let in until they take congested times as long as they have at best.
	congested = 2
	minWindow = 32
	// A load of under minDownload seconds found its data at hand.
	minDownload = 0.5
)

// A crew is the agents that run a job with large inputs. It keeps the job on as few machines as
// pays, and lets them download a few at a time: 40,000 at once would all end as late as the last.
//
// Confirmers are drawn from the crew alone, so nothing that an agent does may get it in sooner.
// Each has a secret rank for the job, between 0 and 1, and the crew grows in the order of those.
// Plotters then have the same share of it, on average, as of the fleet. Only the machines of an
// office with a cache skip the line for downloads, since they need one between them.
//
// A nil crew is that of a light job, which any agent may run.
type crew struct {
	roster
	from *roster // of the agents that may see the job
	key  uint64
	// members says of each whether it has loaded the job.
	members map[*agent]bool
	// Agents below the rank entitled may join. Those without a cache must also be below frontier.
	entitled, frontier float64

	// downloading are the members without a cache that have yet to load. There should be about window of them.
	downloading []*agent
	window      float64
	// The loads that have ended since the window last changed, and the best mean that there has been.
	loads, loadSeconds, bestSeconds float64
	recruitAt                       float64
}

func isHeavy(c *contract.Contract) bool {
	var bytes uint64
	for _, input := range c.Inputs {
		bytes += input.Size
	}
	return bytes >= heavyBytes
}

func (d *Dispatcher) newCrew(w *work) *crew {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat([]byte("crew"), d.ledger.Pool().Secret), w.id))
	return &crew{from: w.roster, key: binary.BigEndian.Uint64(key[:]), members: map[*agent]bool{}, window: minWindow, bestSeconds: never}
}

func (c *crew) rank(id int) float64 {
	var source rand.PCG
	source.Seed(c.key, uint64(id)*0x9e3779b97f4a7c15)
	return float64(source.Uint64()) / math.MaxUint64
}

func (c *crew) admits(a *agent) bool {
	if c == nil {
		return true
	}
	_, isMember := c.members[a]
	return isMember || a.isArbiter
}

func (c *crew) mustLoad(a *agent) bool { return c != nil && !c.members[a] }

func (c *crew) join(a *agent) {
	if _, isMember := c.members[a]; !isMember {
		c.members[a], c.agents = false, append(c.agents, a)
		c.census.stale++
	}
}

func (d *Dispatcher) hasCache(a *agent) bool {
	return a.Cached && d.machines.of(a.Owner()) >= minOffice
}

// noteLoaded widens the window while downloads are as quick as ever, and narrows it once they are not.
func (c *crew) noteLoaded(a *agent, seconds float64) {
	if c == nil {
		return
	}
	c.join(a)
	c.members[a] = true
	at := slices.Index(c.downloading, a)
	if at < 0 {
		return
	}
	if c.downloading = slices.Delete(c.downloading, at, at+1); seconds < minDownload {
		c.window++
		return
	}
	if c.loads, c.loadSeconds = c.loads+1, c.loadSeconds+seconds; c.loads >= c.window/2 {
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
	c.recruitAt = d.now + max(w.usualLoad.seconds/8, minDownload/2)
	c.downloading = slices.DeleteFunc(c.downloading, func(a *agent) bool { return !a.attached || a.loadingSince(w) == never })

	fleet := float64(len(c.from.agents))
	if len(w.waiting) > 0 || fleet <= minCrew {
		c.entitled, c.frontier = 2*c.entitled+1/max(fleet, 1), 2*c.frontier+minCrew/max(fleet, 1) // it may lack an owner or a class
	}
	if w.hasFreshWork() && w.outlook.horizon > 2*w.usualLoad.seconds || len(c.agents) == 0 {
		c.entitled = max(c.entitled, min(crewFactor*w.analyst.fraction, d.worthLoading(w)/fleet), minCrew/fleet)
		d.enrolCrew(w)
		// A crew that its offices have filled starts with few other downloads, which would only slow the caches.
		room := max(c.window-float64(len(c.downloading)), minCrew-float64(len(c.agents)))
		c.frontier = max(c.frontier, min(c.frontier+room/fleet, c.entitled))
		c.window = max(c.window, room)
	}
	d.enrolCrew(w)
}

// worthLoading returns how many agents could earn their downloads from the job's uncut shards.
func (d *Dispatcher) worthLoading(w *work) float64 {
	agents, load := float64(w.uncut.shards)/crewShards, w.usualLoad.seconds
	if load == 0 {
		return agents
	}
	// Until a shard has ended, it is at least as long as the first have run.
	shardTime := cmp.Or(w.outlook.shardTime, d.now-w.began-load)
	return max(agents, float64(w.uncut.shards)*shardTime/load)
}

func (d *Dispatcher) enrolCrew(w *work) {
	c := w.crew
	for id, a := range d.agents {
		rank := c.rank(id)
		if rank >= c.entitled || a == nil || !a.attached || !inGroup(a.Worker, w) || c.admits(a) || rank >= c.frontier && !d.hasCache(a) {
			continue
		}
		if c.join(a); !d.hasCache(a) {
			c.downloading = append(c.downloading, a)
		}
		d.toFeed = float64(len(d.hungry))
	}
}
