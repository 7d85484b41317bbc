package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A machine can read all that it runs, so what a job of a group has computed is shown only to that group.
// A new job's order gets the group that it must keep to. That is not enough, since a set can be given a group
// later, and earlier releases stored readers with none. So whoever hands a job out asks [jobBook.GroupOf].

// Nobody is the group of a job that would have to keep to two. No invitation can have that name.
const Nobody = "\x00"

// GroupOf returns the group whose machines alone may run the job now, or nothing if any may.
//
// That is the group that the job or its sources were submitted in. If they have none, it is the one that their
// sets have been kept to since. It differs between releases under one version of the rules, so Apply asks [jobBook.groupInForce].
func (book *jobBook) GroupOf(j *Job) string { return book.Groups().Of(j) }

// Groups finds the groups of many jobs, and visits each of their sources only once. It is good until the ledger changes.
type Groups struct {
	book            *jobBook
	submitted, kept map[*Job]string
}

// Groups returns one that has visited no job.
func (book *jobBook) Groups() Groups { return Groups{book, map[*Job]string{}, map[*Job]string{}} }

// Of is [jobBook.GroupOf].
func (g Groups) Of(j *Job) string {
	j = g.book.originOf(j)
	if group := g.asSubmitted(j); group != "" {
		return group
	}
	return g.book.inheritedGroup(j, g.book.groupOfSet, g.kept)
}

func (g Groups) asSubmitted(j *Job) string {
	return g.book.inheritedGroup(j, func(j *Job) string { return g.book.originOf(j).record.Order.Group }, g.submitted)
}

func (book *jobBook) groupInForce(j *Job) string {
	if book.RulesVersion() < 6 {
		return j.record.Order.Group
	}
	return book.GroupOf(j)
}

// GroupFor is [jobBook.GroupOf] for an order that is no job yet.
func (book *jobBook) GroupFor(order *schema.Order) string {
	return book.GroupOf(&Job{record: &schema.Job{Order: order}})
}

// originOf takes a mender for the job whose files it makes again.
func (book *jobBook) originOf(j *Job) *Job { return cmp.Or(book.Job(j.record.Order.Mends), j) }

// GroupOfRerun returns that of a new job which runs another's shards again. It has that one's files, but need not name it
// as a source, so its order must carry the group. Apply must not ask it.
func (book *jobBook) GroupOfRerun(j *Job) (string, error) {
	switch group, s := book.GroupOf(j), book.SetOf(j); {
	case group == Nobody:
		return "", refuse("job %s has the data of two groups, so no machine may run it again", JobName(j.ID()))
	case group != "" && s != nil && !s.allows(group):
		return "", s.refuseOutsider(j)
	default:
		return group, nil
	}
}

func (book *jobBook) groupOfSet(j *Job) string {
	j = book.originOf(j)
	if s := book.Set(j.record.Order.Set); s != nil {
		return s.record.Group
	}
	return j.record.GroupOfSet
}

// inheritedGroup returns the one group that suits a job and all its sources. known remembers answers, since many chains may lead to one job.
func (book *jobBook) inheritedGroup(j *Job, own func(*Job) string, known map[*Job]string) string {
	if len(j.directSources()) == 0 {
		return own(j)
	}
	group, isKnown := known[j]
	if !isKnown {
		group, _ = book.suitSources(own(j), j.directSources(), func(source *Job) string { return book.inheritedGroup(source, own, known) })
		known[j] = group
	}
	return group
}

// suitSources narrows a group to that of some sources. If it cannot, it returns [Nobody] and the source that stands in the way.
// Jobs with one result stand for each other, so it is enough to suit any of them.
func (book *jobBook) suitSources(group string, ids []uint64, groupOf func(*Job) string) (narrowed string, unsuited *Job) {
	resultOf := func(j *Job) string {
		if !j.hasBeenSealed() {
			return JobName(j.ID())
		}
		// A job that earlier rules buried has lost its group, and its root. It must not pass for a public twin.
		return string(j.Result().Hash) + string(j.Result().Root)
	}
	var sources []*Job
	shownTo := map[[2]string]bool{}
	for _, id := range ids {
		if source := book.Job(id); source != nil {
			sources, shownTo[[2]string{resultOf(source), groupOf(source)}] = append(sources, source), true
		}
	}
	for _, source := range sources {
		switch result := resultOf(source); {
		case shownTo[[2]string{result, ""}] || shownTo[[2]string{result, group}]:
		case group == "":
			group = groupOf(source)
		default:
			return Nobody, source
		}
	}
	return group, nil
}

// withinSourcesGroup returns a new order with the group that its own sources were submitted in.
func (book *jobBook) withinSourcesGroup(order *schema.Order, setGroup string) (*schema.Order, error) {
	if book.RulesVersion() < 5 {
		return order, nil
	}
	wanted := cmp.Or(setGroup, order.GetGroup())
	group, unsuited := book.suitSources(wanted, order.GetRestsOn(), func(j *Job) string { return j.record.Order.Group })
	if unsuited != nil {
		return order, refuse("it reads from job %s, which is kept to the group %q, so it cannot run in another group or read from one",
			book.SourceName(order.Analyst, unsuited.ID()), unsuited.record.Order.Group)
	}
	if group != wanted {
		order = order.CloneVT()
		order.Group = group
	}
	return order, nil
}

// isInAFormerGroup reports whether a screening job cannot be sealed, since its set has moved away from the only group that may run it.
func (book *jobBook) isInAFormerGroup(j *Job) bool {
	return j.Screening() && book.RulesVersion() >= 6 && book.OutsideItsGroup(j) && book.GroupOf(j) != book.groupOfSet(j)
}

// hasAllItsOutputs reports whether a job lacks only votes for its seal. A change of its set's group must not cost it that work.
func (c *clerk) hasAllItsOutputs(j *Job) bool {
	return c.RulesVersion() >= termsRules && j.Unfinished() && j.Screened() == j.contract.Shards
}

// checkNewGroup refuses one to which such a job cannot follow its set, since it was submitted in another.
func (book *jobBook) checkNewGroup(s *Set, group string) error {
	groups := book.Groups()
	for _, j := range s.jobs {
		if group == "" || group == s.record.Group || !book.hasAllItsOutputs(j) {
			continue
		}
		if own := groups.asSubmitted(j); own != "" && own != group {
			return refuse("job %s of %s is being sealed in the group %q, and would lose its work: let it end, or cancel it", JobName(j.ID()), s.name(), own)
		}
	}
	return nil
}

// keepToGroup gives a set a group, and cancels the jobs that would go on handing its files to other machines.
func (l *Ledger) keepToGroup(s *Set, group string) {
	isNew := group != "" && group != s.record.Group
	s.record.Group = group
	l.outcome.Regrouped = len(s.jobs) > 0
	if isNew && l.RulesVersion() >= termsRules {
		l.regroupDeleted(s)
	}
	groups := l.Groups()
	for _, j := range s.jobs {
		if l.hasAllItsOutputs(j) && !s.allows(j.record.Order.Group) && groups.Of(j) == group {
			j.record.GroupOfSet = group // as if it had been asked to seal only now
			l.saveJob(j)
		}
		if j.Unfinished() && !s.allows(j.record.Order.Group) && j.record.GroupOfSet != group {
			l.end(j, schema.State_STATE_CANCELLED)
		} else if isNew && l.isInAFormerGroup(j) {
			l.noteEnded(j)
		}
	}
}

// regroupDeleted passes a set's group to its deleted jobs. They may be checked again or built on, even after the set has gone.
func (l *Ledger) regroupDeleted(s *Set) {
	wasMember := func(j *Job) bool { return j.record.FormerSet == s.ID() }
	for j := range l.inList(jobList{prefix: withNumbers(listKey(formerList), s.ID()), has: wasMember}, 0) {
		j.record.GroupOfSet, l.outcome.Regrouped = s.record.Group, true
		l.saveJob(j)
	}
}

// SourceOfUnknownGroup returns one of an order's that may have been kept to a group, but was buried
// by rules that kept no group. A job with the same result and a known group stands for it.
func (l *Ledger) SourceOfUnknownGroup(order *schema.Order) *Job {
	hasLostGroup := func(j *Job) bool {
		return j != nil && j.contract == nil && j.hasBeenSealed() && len(j.Result().Root) == 0
	}
	for _, id := range order.RestsOn {
		source := l.Job(id)
		if !hasLostGroup(source) || !slices.ContainsFunc(l.Invitations(), func(i *schema.Invitation) bool { return i.Group != "" }) {
			continue
		}
		isPublic := func(twin *Job) bool { return !hasLostGroup(twin) && l.GroupOf(twin) == "" }
		if !slices.ContainsFunc(l.twinsOf(contract.Hash(source.Result().Hash)), isPublic) {
			return source
		}
	}
	return nil
}

// migrateGroups notes the sets of deleted jobs, and the groups of the flood studies of release 0.5.0, which had no set that could be
// given one. Their jobs are named "STUDY: PLACE". An ended one keeps to the group that a later job of its study, or of its very contract, has.
func (l *Ledger) migrateGroups() {
	type kinship struct{ analyst, by string }
	public := map[kinship][]uint64{}
	matters := func(r *schema.Job) bool {
		return r.Deleted && r.Order.Set != 0 || slices.Contains(r.Settings.GetLabels(), "flood") && (r.Order.Set == 0 || r.Order.Group != "")
	}
	for j := range l.jobsWhose(matters) {
		order, settings := j.record.Order, j.record.Settings
		if j.Deleted() {
			j.record.FormerSet, j.record.GroupOfSet = order.Set, l.groupOfSet(j)
			l.saveJob(j)
			l.noteDeletedAsReported(j)
			continue
		}
		kinships := []kinship{{order.Analyst, j.contractHash.String()}}
		if end := strings.LastIndex(settings.Name, ": "); end >= 0 {
			kinships = append(kinships, kinship{order.Analyst, settings.Name[:end]})
		}
		for _, kin := range kinships {
			switch {
			case order.Group != "":
				for _, id := range public[kin] {
					earlier := l.Job(id)
					earlier.record.GroupOfSet = order.Group
					l.saveJob(earlier)
					l.outcome.Regrouped = true
				}
				delete(public, kin)
			case order.Set == 0 && !j.Running():
				public[kin] = append(public[kin], j.ID())
			}
		}
	}
}
