package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A set's terms are its group, assurance, pause, cancellation and readers. This file gives them to each job that enters it.

// termsRules is the version from which they hold for every job, however it enters.
const termsRules = 6

// Placed returns an order as it is within its set, and the earlier member that stands in for it, if one does.
//
// That is one of the same place that gives all that it asks. So a client that was interrupted, or that runs
// a changed study, need not remember what it has submitted. A job that is spoilt or can never be sealed
// is replaced, but only by a later run: a repeat within the same one must not undo a cancellation.
func (book *jobBook) Placed(submit *schema.Submit) (order *schema.Order, earlier *Job, err error) {
	order = book.placedByLabels(submit)
	s := book.Set(order.GetSet())
	switch {
	case order.GetSet() == 0:
		order, err = book.withinSourcesGroup(order, "")
		return order, nil, err
	case s == nil || s.record.Analyst != order.Analyst:
		return order, nil, ErrNoSuchSet
	case order.Group != "" && !s.allows(order.Group) && (order.Extends == 0 || book.RulesVersion() >= termsRules):
		return order, nil, refuse("%s is kept to the group %q, so its job cannot have the group %q", s.name(), s.record.Group, order.Group)
	}
	if order, err = book.withinSourcesGroup(order, s.record.Group); err != nil {
		return order, nil, err
	}
	order = book.withTermsOf(s, order, order.Extends != 0)
	if order.Extends == 0 && !submit.Afresh {
		for _, j := range slices.Backward(s.places[order.Place]) {
			if fulfils(j.record.Order, order) && (s.inLatestRun(j) || !j.Spoilt() && book.checkSealable(j.record.Order) == nil) {
				return order, j, nil
			}
		}
		if holder := s.holderOf(order.Place); holder != nil && s.record.Kind == schema.SetKind_SET_KIND_SWEEP {
			return order, nil, refuse("variant %s of sweep %q is job %s, which has another contract, group or assurance: choose another id",
				order.Place, s.record.Key, JobName(holder.ID()))
		}
	}
	return order, nil, book.checkTakes(s, order.Extends != 0)
}

// withTermsOf returns a copy of an order, with a set's group and assurance. Version 5 gave only the group to a job that is made from a member.
func (book *jobBook) withTermsOf(s *Set, order *schema.Order, fromMember bool) *schema.Order {
	order = order.CloneVT()
	order.Group = cmp.Or(s.record.Group, order.Group)
	if !fromMember || book.RulesVersion() >= termsRules {
		order.Assurance = higherAssurance(order.Assurance, s.record.Assurance)
	}
	return order
}

// higherAssurance returns the one that asks for more votes.
func higherAssurance(a, b schema.Assurance) schema.Assurance {
	if asksLess(a, b) {
		return b
	}
	return a
}

// settingsIn returns those of a new job, with what its set passes on.
func (book *jobBook) settingsIn(order *schema.Order, own *schema.Settings) *schema.Settings {
	settings, s := cmp.Or(own, &schema.Settings{}), book.Set(order.Set)
	if s == nil {
		return settings
	}
	shared := s.record.Settings
	settings.SharedWith = edited(settings.SharedWith, shared.SharedWith, nil)
	settings.Priority = cmp.Or(settings.Priority, shared.Priority)
	settings.Paused = s.isPaused() && (s.record.MoreToCome || book.RulesVersion() >= termsRules)
	return settings
}

// checkTakes refuses one more job to a set that is closed or full. A job that is made from a member, by an
// extension or a stop, is no step of the run that was cut short, so only a cancelled study refuses it.
func (book *jobBook) checkTakes(s *Set, fromMember bool) error {
	switch {
	case s.record.Cancelled || s.record.CutShort && !fromMember:
		return refuse("%s was cancelled or stopped, and takes no more jobs", s.name())
	case len(s.jobs) >= book.mostSetJobs():
		return refuse("%s has %d jobs, which is the limit: delete some of its earlier ones", s.name(), len(s.jobs))
	}
	return nil
}

func (s *Set) refuseOutsider(j *Job) error {
	return refuse("job %s would run outside the group %q, to which %s has been kept since", JobName(j.ID()), s.record.Group, s.name())
}

// join makes a member of a job that was submitted by itself. Its id is its place.
func (l *Ledger) join(s *Set, j *Job) {
	order := j.record.Order
	order.Set = s.ID()
	if l.RulesVersion() >= termsRules {
		wasPaused := j.record.Settings.Paused
		order.Place, j.record.Settings = JobName(j.ID()), l.settingsIn(order, j.record.Settings)
		j.record.Settings.Paused = wasPaused || j.record.Settings.Paused && j.Running()
		l.announce(j)
	}
	l.indexMember(j)
	l.takePlace(j)
	l.saveJob(j)
}

// takeUp makes a job of an earlier run current, in place of a new one. If it had run out of time, it goes on with the new order's.
func (l *Ledger) takeUp(j *Job, order *schema.Order) {
	paused := l.SetOf(j).isPaused()
	l.takePlace(j)
	if j.WorkKept() && !paused && l.RulesVersion() >= termsRules {
		_ = l.configure(j, &schema.Configure{Fields: []string{"paused"}, TimeoutMs: order.TimeoutMs}) // which refuses no such job
	}
}

// PassesOnItsPlace reports whether a longer or shorter job that is made from this one becomes current.
// It does not if this one is of an earlier run, or if other work has replaced it in the latest.
func (book *jobBook) PassesOnItsPlace(j *Job) bool {
	s := book.SetOf(j)
	if s == nil || !s.inLatestRun(j) {
		return false
	}
	holder := s.holderOf(j.record.Order.Place)
	return holder != nil && isOtherLengthOf(j, holder)
}

// isOtherLengthOf reports whether one job does another's work on the same terms, but for the number of shards.
func isOtherLengthOf(other, j *Job) bool {
	has, wants := other.record.Order, j.record.Order
	return differOnlyInShards(other, j) && other.Strict() == j.Strict() && has.Group == wants.Group && (has.Vouched || !wants.Vouched)
}

// takePlaceOf is [jobBook.takePlace] for a job that was made from another, or from none if that is nil.
func (book *jobBook) takePlaceOf(origin, j *Job) {
	if origin == nil || book.RulesVersion() < termsRules {
		book.takePlace(j)
		return
	}
	j.record.PlacedAt = 0 // which a stop has copied
	if book.PassesOnItsPlace(origin) {
		book.takePlace(j)
	}
}

// raiseToItsSet has a stop's shorter job sealed if its set is to be. The seal of a set passes over a job that has failed.
func (l *Ledger) raiseToItsSet(j *Job) {
	s := l.SetOf(j)
	owesVotes := s != nil && j.Screening() && !endsScreened(s.record.Assurance) && s.holderOf(j.record.Order.Place) == j
	if owesVotes && l.RulesVersion() >= termsRules && cmp.Or(l.checkRaise(j), l.checkSealable(j.record.Order)) == nil {
		l.raise(j)
	}
}

// isPaused reports whether the set's pause still shows. It ends once its jobs have all been resumed one by one.
func (s *Set) isPaused() bool {
	return s.record.Settings.Paused && (s.record.MoreToCome || slices.ContainsFunc(s.jobs, func(j *Job) bool { return j.Running() && j.record.Settings.Paused }))
}

// migrateSets notes what version 5 did not: how far each set has shown itself to be, and why it has fewer jobs than places.
func (l *Ledger) migrateSets() {
	for _, id := range l.setIDs() {
		s := l.Set(id)
		if s == nil {
			continue
		}
		s.holdEarlierProgress()
		if len(s.record.Settings.GetReport()) > 0 {
			s.noteReportedJobs()
		}
		switch r := s.record; {
		case r.MoreToCome || r.CutShort:
		case r.Kind == schema.SetKind_SET_KIND_STUDY:
			r.Places = uint32(len(s.Current())) // it was marked complete
		default:
			r.MoreToCome = l.brokeOff(s)
		}
		if s.record.Began == 0 && len(s.jobs) > 0 { // it was gathered by its labels
			s.record.Began = s.jobs[0].LogIndex()
		}
		l.saveSet(s)
	}
}
