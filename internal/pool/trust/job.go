package trust

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// A survey meets at most surveySample machines, and is taken again after surveyLife seconds,
	// or once surveyDrift of the machines have come, gone or changed.
	surveySample = 1024
	surveyLife   = 2
	surveyDrift  = 0.05
	// Machines have equal chances in a draw, but for those so small that confirming would take over drawLoad of their time.
	drawLoad = 0.8
	// A paused machine counts towards its class's share for classPatience seconds, so
	// that a coffee break elsewhere does not leave one class to confirm itself.
	classPatience = 300
	// Among fewer than manyMachines, one in 500 does not make two.
	manyMachines = 1000
)

// A Job says which machines may run one of the ledger's jobs, and at what odds they are drawn.
type Job struct {
	referee *Referee
	job     *ledger.Job
	group   string
	// A machine must offer so much to run it.
	memoryBytes, diskBytes uint64
	contractVersion        int

	// fleet has the connected machines that may see it. Draws are from roster, which is the same unless it has a crew.
	fleet, roster *Roster
	crew          *crew

	// since is how far the log had come when this leader took the job on, and wasScreening whether most blocks needed one vote until then.
	since        uint64
	wasScreening bool

	survey       *draw.Odds
	engines      engineSurvey
	surveyedAt   float64
	offerChanges int
	// shrunk says that the survey met only a few owners of a larger pool. Two of those must not pass for a fair draw from it.
	shrunk bool
	// small says that the pool has few owners and machines. It withstands only one who is wrong,
	// so two of one class are a quorum. A third vote would tie its pace to that of its smallest owner.
	small bool
}

// NewJob takes a job on. With a crew, only the machines that [Job.Recruit] lets in may run it.
func (r *Referee) NewJob(job *ledger.Job, withCrew bool) *Job {
	j := &Job{
		referee: r, job: job, group: job.Order().Group, memoryBytes: job.Contract().MemoryBytes, diskBytes: r.ledger.DiskNeeded(job), contractVersion: job.VersionNeeded(),
		since: r.ledger.Pool().Applied, wasScreening: job.Screening() || r.raised != 0 && (r.raised == job.ID() || r.raised == job.Order().Set),
	}
	j.fleet = r.Roster(j.group)
	j.roster = j.fleet
	if withCrew {
		j.crew = newCrew(r.ledger.Pool().Secret, job.ID())
		j.roster = &j.crew.Roster
	}
	return j
}

// Roster returns the machines that the job's draws are from.
func (j *Job) Roster() *Roster { return j.roster }

// shows reports whether a worker may see the job at all.
func (j *Job) shows(w *ledger.Worker) bool { return j.group == "" || j.group == w.Group() }

// Suits reports whether the machine may see the job, is large and new enough for it, and has an engine that it trusts.
func (j *Job) Suits(m *Machine) bool {
	return j.shows(m.Worker) && m.capacity.MemoryBytes >= j.memoryBytes && m.capacity.DiskBytes >= j.diskBytes &&
		m.capacity.ContractVersion >= j.contractVersion && j.HasEngine(m)
}

// Admits reports whether the machine may be given some of the job now.
func (j *Job) Admits(m *Machine) bool { return m.open && !m.Banned() && j.Suits(m) && j.crew.has(m) }

// HasFewOwners reports whether any two of the job's owners make a safe quorum, so that vetoes are free. See [draw.FewOwners].
func (j *Job) HasFewOwners() bool { return j.odds().Owners <= draw.FewOwners }

// PairShare returns about what share of its blocks have two first voters who can be a quorum, if they are trusted and the budget lasts.
func (j *Job) PairShare() float64 {
	switch odds := j.odds(); {
	case j.shrunk:
		return 0
	case j.job.MixedPairs() && !j.small:
		return odds.MixedShare()
	}
	return 1
}

func (j *Job) odds() *draw.Odds {
	r := j.referee
	drift := float64(r.offerChanges - j.offerChanges)
	if j.survey != nil && r.clock() < j.surveyedAt+surveyLife && drift <= surveyDrift*float64(r.Roster("").Size()) {
		return j.survey
	}
	j.survey, j.surveyedAt, j.offerChanges = j.surveyOf(j.roster.machines), r.clock(), r.offerChanges
	j.shrunk = j.survey.Owners <= draw.FewOwners && !j.isSmall(func(w *ledger.Worker) bool { return !w.MayVote() }, nil)
	j.small = j.survey.Owners <= draw.FewOwners && !j.shrunk && j.fleet.Size() < manyMachines
	if j.crew != nil {
		// One office may fill a crew. Its class is no larger in the fleet for that, and others can be let in to check it.
		j.survey.TakeDominant(j.surveyOf(j.fleet.machines))
	}
	return j.survey
}

func (j *Job) surveyOf(machines []*Machine) *draw.Odds {
	// Steps of a large prime meet every machine once, in an order that follows no pattern of the list.
	const step = 1_000_003
	j.engines = engineSurvey{}
	members, met := make([]draw.Member, 0, min(len(machines), surveySample)), 0
	for at := 0; met < len(machines) && len(members) < surveySample; met++ {
		at = (at + step) % len(machines)
		if j.countsForClass(machines[at]) {
			members = append(members, machines[at].asMember())
			j.engines.meet(machines[at])
		}
	}
	return draw.Survey(members, met < len(machines), drawLoad)
}

func (j *Job) countsForClass(m *Machine) bool {
	return m.MayVote() && j.referee.offeredWithin(m, classPatience) && (j.Suits(m) || !m.open)
}

// A pairing is how the confirmer of one owner's and one model's first votes is drawn.
type pairing struct {
	kind draw.Kind
	// otherMaker says that the draw leaves out the first vote's own model.
	otherMaker bool
	// price is what each candidate costs.
	price int
}

// pairingOf seeks another maker only if the job can still afford a candidate at the price that this has.
func (j *Job) pairingOf(owner, batch uint32, model draw.Model) pairing {
	odds, owned := j.odds(), grown(j.referee.owned, int(owner))[owner]
	p := pairing{kind: draw.PairKind(int(owned))}
	budget, priced := j.job.Budget()
	p.otherMaker = odds.HasOtherMakers(model) && (budget == 0 || odds.Price(p.kind, model, true, batch) <= budget)
	p.price = odds.Price(p.kind, model, p.otherMaker, batch)
	if !priced && j.job.Runs() > 0 {
		p.price = 1 // the job is from a release that counted whole candidates
	}
	return p
}
