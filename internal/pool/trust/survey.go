package trust

import (
	"maps"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

const (
	// A survey meets at most surveySample machines, and is taken again after surveyLife seconds,
	// or once surveyDrift of the machines have come, gone or changed.
	surveySample = 1024
	surveyLife   = 2
	surveyDrift  = 0.05
)

// A survey sums up the machines that may run a job. One takes a millisecond, so jobs with the same needs share it.
type survey struct {
	odds    *draw.Odds
	engines engineSurvey
	// shrunk says that it met only a few owners of a larger pool. Two of those must not pass for a fair draw from it.
	shrunk bool
	// small says that the pool has few owners and machines. It withstands only one who is wrong,
	// so two of one class are a quorum. A third vote would tie its pace to that of its smallest owner.
	small bool

	takenAt      float64
	offerChanges int // until then
}

// needs are what a machine must be and offer to run a job.
type needs struct {
	group                  string
	memoryBytes, diskBytes uint64
	contractVersion        int
}

// A surveyKey is the machines that were met, and all of a job that [Job.Suits] reads.
type surveyKey struct {
	roster *Roster
	needs
	faultyEngines quorum.EngineSet
}

func (r *Referee) isCurrent(s *survey) bool {
	drift := float64(r.offerChanges - s.offerChanges)
	return s.odds != nil && r.clock() < s.takenAt+surveyLife && drift <= surveyDrift*float64(r.Roster("").Size())
}

func (j *Job) odds() *draw.Odds {
	if j.referee.isCurrent(&j.survey) {
		return j.survey.odds
	}
	j.survey = j.sharedSurvey(j.roster)
	return j.survey.odds
}

func (j *Job) sharedSurvey(roster *Roster) survey {
	r, key := j.referee, surveyKey{roster, j.needs, j.job.AvoidedEngines()}
	if r.clock() >= r.pruneSurveysAt {
		maps.DeleteFunc(r.surveys, func(_ surveyKey, s survey) bool { return !r.isCurrent(&s) })
		r.pruneSurveysAt = r.clock() + surveyLife
	}
	s := r.surveys[key]
	if r.isCurrent(&s) {
		return s
	}
	if s = j.takeSurvey(roster.machines); roster != j.fleet {
		// One office may fill a crew. Its class is no larger in the fleet for that, and others can be let in to check it.
		fleet := j.sharedSurvey(j.fleet)
		s.odds.TakeDominant(fleet.odds)
		s.engines = fleet.engines
	}
	// Among few owners one catch or ban changes the rules, so a new job must look for itself.
	if s.odds.Owners > 2*draw.FewOwners || roster.Size() >= manyMachines {
		r.surveys[key] = s
	}
	return s
}

func (j *Job) takeSurvey(machines []*Machine) survey {
	// Steps of a large prime meet every machine once, in an order that follows no pattern of the list.
	const step = 1_000_003
	s := survey{takenAt: j.referee.clock(), offerChanges: j.referee.offerChanges}
	members, met := make([]draw.Member, 0, min(len(machines), surveySample)), 0
	for at := 0; met < len(machines) && len(members) < surveySample; met++ {
		at = (at + step) % len(machines)
		if j.countsForClass(machines[at]) {
			members = append(members, machines[at].asMember())
			s.engines.meet(machines[at])
		}
	}
	s.odds = draw.Survey(members, met < len(machines), drawLoad)
	s.shrunk = s.odds.Owners <= draw.FewOwners && !j.isSmall(func(w *ledger.Worker) bool { return !w.MayVote() }, nil)
	s.small = s.odds.Owners <= draw.FewOwners && !s.shrunk && j.fleet.Size() < manyMachines
	return s
}
