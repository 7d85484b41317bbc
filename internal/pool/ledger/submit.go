package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func (l *Ledger) submit(submit *schema.Submit) error {
	order, member, misplaced := l.Placed(submit)
	if earlier := l.JobByKey(order.GetAnalyst(), order.GetKey()); earlier != nil {
		if earlier.contract != nil && !fulfils(earlier.record.Order, order) {
			return refuse("the key %q was used for job %s, which has another contract, group or assurance", order.Key, JobName(earlier.ID()))
		}
		if earlier.contract != nil && l.RulesVersion() >= 4 {
			l.takeFilesOf(submit)
		}
		l.outcome.Job = earlier.ID()
		return nil
	}
	switch {
	case misplaced != nil:
		return misplaced
	case member != nil:
		if !l.SetOf(member).inLatestRun(member) {
			l.takeUp(member, order)
		}
		l.takeFilesOf(submit)
		l.outcome.Job = member.ID()
		return nil
	case !l.isFreeID(order.GetId()):
		return refuse("a job needs a new id")
	}
	j, err := l.checkedJob(order, submit.Settings)
	if err != nil {
		return err
	}
	if order.Extends != 0 {
		if err := l.withJob(order.Extends, func(parent *Job) error { return l.inherit(j, parent) }); err != nil {
			return err
		}
	}
	l.start(j)
	l.noteArrived(order.Analyst, j.sources())
	if len(submit.LostPacks) > 0 {
		l.replaceLostPacks(j, submit.LostPacks)
	}
	if l.RulesVersion() >= 5 {
		l.gatherByLabels(j)
	}
	l.outcome.Job = j.ID()
	return nil
}

// checkedJob returns the job that a placed order would make. It changes nothing.
func (l *Ledger) checkedJob(order *schema.Order, settings *schema.Settings) (*Job, error) {
	switch {
	case !isHash(order.GetSubmittedKernel()):
		return nil, refuse("a job needs the hash of its kernel as submitted")
	case order.Vouched && order.Assurance == schema.Assurance_ASSURANCE_SCREENING:
		return nil, refuse("a screening job cannot ask for vouched votes: most of its blocks get only one vote")
	}
	j, err := l.newJobFor(order, l.settingsIn(order, settings))
	if err != nil {
		return nil, Refusal(err.Error())
	}
	for _, hash := range j.blobsInUse() {
		if l.blobs[hash] == nil {
			return nil, ErrFilesGone
		}
	}
	if err := cmp.Or(l.checkPacks(order), l.checkSources(order)); err != nil {
		return nil, err
	}
	return j, l.checkKeptInputs(j)
}

func (l *Ledger) newJobFor(order *schema.Order, settings *schema.Settings) (*Job, error) {
	r := &schema.Job{Order: order, Settings: settings, MixedPairs: l.RulesVersion() >= 4 && !l.rules.AnyPairs}
	r.NoValueKeys = l.RulesVersion() >= inPageRules
	l.stamp(r)
	j, err := newJob(r)
	if err == nil {
		j.setLeastLevel(l.leastLevelFor(j.contract, order))
		l.inheritFaults(j)
	}
	return j, err
}

// start adds a new job that has been checked.
func (l *Ledger) start(j *Job) {
	l.indexJob(j)
	l.takePlaceOf(l.Job(j.record.Order.Extends), j)
	l.announce(j)
	l.awaitSources(j)
}

// fulfils reports whether an earlier order gives all that a later one asks. A screening job may have been raised since.
func fulfils(earlier, later *schema.Order) bool {
	return slices.Equal(earlier.Contract, later.Contract) && earlier.Group == later.Group && (earlier.Vouched || !later.Vouched) &&
		(earlier.Assurance == later.Assurance || endsScreened(later.Assurance) && asksLess(later.Assurance, earlier.Assurance))
}

func differOnlyInShards(a, b *Job) bool {
	terms := *a.contract
	terms.Shards = b.contract.Shards
	return terms.Hash() == b.contractHash
}

// inherit settles the first shards of j with the kept subtrees of a sealed job.
func (l *Ledger) inherit(j, parent *Job) error {
	switch name := JobName(parent.ID()); {
	case !parent.Sealed() || parent.record.Dispute != nil:
		return refuse("job %s must be sealed, and not disputed, to be extended", name)
	case j.contract.Shards <= parent.contract.Shards:
		return refuse("job %s already has %d shards", name, parent.contract.Shards)
	case !differOnlyInShards(parent, j):
		return refuse("an extension may differ from job %s only in its shards", name)
	case j.Strict() && !parent.Strict():
		return refuse("job %s was not run at strict assurance, so its extension cannot be", name)
	case j.record.Order.Vouched && !parent.record.Order.Vouched:
		return refuse("job %s did not ask for vouched votes, so its extension cannot", name)
	}
	if l.RulesVersion() >= 5 {
		j.inheritShards(parent)
	} else {
		for _, span := range parent.pageSpans() {
			l.inheritBlock(j, span)
		}
	}
	l.shareCrates(parent, j, true)
	j.record.Bulky = parent.Bulky()
	j.record.ShardSeconds, j.record.TimedShards = parent.record.ShardSeconds, parent.record.TimedShards
	return nil
}

func (l *Ledger) inheritBlock(j *Job, span reduce.Block) {
	p := j.pageOf(span.Start)
	b := p.cut(span)
	b.markInherited()
	p.count(b, +1)
	l.saveBlock(p, b)
	j.record.Accepted += span.Size()
	j.record.Screened += span.Size()
}
