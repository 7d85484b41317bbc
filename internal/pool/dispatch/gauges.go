package dispatch

// Gauges are a dispatcher's figures for those who watch the pool.
type Gauges struct {
	// Agents is exact. Sample has all of them, or of a large fleet censusSample at random. Each then stands for Scale agents.
	Agents int
	Sample Fleet
	Scale  float64
	// Analysts has those with work, and each one's slots in the sample.
	Analysts map[string]AnalystsPart
	// OwedChecks counts sealed jobs' rounds of checks, and CheckSeconds is the work of those that are due.
	OwedChecks   int
	CheckSeconds float64
	// Releases counts the leases that agents have given back.
	Releases uint64
	// Overloaded is [Load.ShortOfVotes].
	Overloaded bool
}

// An AnalystsPart is how many slots an analyst has, and the part of a busy fleet that is due to them.
type AnalystsPart struct {
	Slots int
	Due   float64
}

// Gauges takes the same short time for a fleet of any size. Nothing is counted for it as votes come.
func (d *Dispatcher) Gauges() Gauges {
	machines := d.everyone.Machines()
	sample := min(len(machines), censusSample)
	g := Gauges{
		Agents: len(machines), Sample: NewFleet(), Scale: float64(len(machines)) / float64(max(sample, 1)), Analysts: map[string]AnalystsPart{},
		OwedChecks: len(d.checking.turns.all), CheckSeconds: max(d.checking.turns.backlog, 0), Releases: d.releases, Overloaded: d.pace.isShortOfVotes(),
	}
	slots := map[*analyst]int{}
	for i := range sample {
		from, to := i*len(machines)/sample, (i+1)*len(machines)/sample
		a := d.agentOf(machines[from+d.sampler.IntN(to-from)])
		d.AddToFleet(&g.Sample, a.ID())
		for _, l := range a.held {
			if l.running() && !l.task.work.retired {
				slots[l.task.work.analyst] += l.width()
			}
		}
	}
	for _, account := range d.shares.All() {
		g.Analysts[account.Party.name] = AnalystsPart{slots[account.Party], account.Fraction()}
	}
	return g
}

// Unconfirmed returns how many of a job's shards have a vote, and wait for another.
func (d *Dispatcher) Unconfirmed(job uint64) int64 {
	if w := d.workByID[job]; w != nil {
		return w.unconfirmed
	}
	return 0
}
