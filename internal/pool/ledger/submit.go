package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func (l *Ledger) submit(submit *schema.Submit) error {
	order := submit.Order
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
	if order.GetId() == 0 || l.Job(order.Id) != nil || !isHash(order.SubmittedKernel) {
		return refuse("a job needs a new id, and the hash of its kernel as submitted")
	}
	if order.Vouched && order.Assurance == schema.Assurance_ASSURANCE_SCREENING {
		return refuse("a screening job cannot ask for vouched votes: most of its blocks get only one vote")
	}
	settings := cmp.Or(submit.Settings, &schema.Settings{})
	j, err := newJob(&schema.Job{Order: order, Settings: settings, Serial: l.index, Submitted: l.time, MixedPairs: l.RulesVersion() >= 4 && !l.rules.AnyPairs})
	if err != nil {
		return Refusal(err.Error())
	}
	for _, hash := range j.blobsInUse() {
		if l.blobs[hash] == nil {
			return ErrFilesGone
		}
	}
	if err := cmp.Or(l.checkPacks(order), l.checkSources(order)); err != nil {
		return err
	}
	if order.Extends != 0 {
		if err := l.withJob(order.Extends, func(parent *Job) error { return l.inherit(j, parent) }); err != nil {
			return err
		}
	}
	l.indexJob(j)
	l.announce(j)
	l.noteArrived(j, j.sources())
	if len(submit.LostPacks) > 0 {
		l.replaceLostPacks(j, submit.LostPacks)
	}
	l.awaitSources(j)
	l.outcome.Job = j.ID()
	return nil
}

// fulfils reports whether an earlier order gives all that a later one asks. A screening job may have been raised since.
func fulfils(earlier, later *schema.Order) bool {
	return slices.Equal(earlier.Contract, later.Contract) && earlier.Group == later.Group && (earlier.Vouched || !later.Vouched) &&
		(earlier.Assurance == later.Assurance || later.Assurance == schema.Assurance_ASSURANCE_SCREENING)
}

// inherit settles the first shards of j with the kept subtrees of a sealed job.
func (l *Ledger) inherit(j, parent *Job) error {
	longer := *parent.contract
	longer.Shards = j.contract.Shards
	switch name := JobName(parent.ID()); {
	case !parent.Sealed() || parent.record.Dispute != nil:
		return refuse("job %s must be sealed, and not disputed, to be extended", name)
	case j.contract.Shards <= parent.contract.Shards:
		return refuse("job %s already has %d shards", name, parent.contract.Shards)
	case longer.Hash() != j.contract.Hash():
		return refuse("an extension may differ from job %s only in its shards", name)
	case j.Strict() && !parent.Strict():
		return refuse("job %s was not run at strict assurance, so its extension cannot be", name)
	case j.record.Order.Vouched && !parent.record.Order.Vouched:
		return refuse("job %s did not ask for vouched votes, so its extension cannot", name)
	}
	for _, span := range reduce.Kept(parent.contract) {
		p := j.pageOf(span.Start)
		b := p.cut(span)
		b.Inherited, b.Settled, b.Accepted, b.Screened = true, true, true, true
		p.count(b, +1)
		l.saveBlock(p, b)
	}
	j.record.Bulky = parent.Bulky()
	j.record.Accepted, j.record.Screened = parent.contract.Shards, parent.contract.Shards
	j.record.ShardSeconds, j.record.TimedShards = parent.record.ShardSeconds, parent.record.TimedShards
	return nil
}
