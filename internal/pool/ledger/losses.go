package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Loss names a job or a set that a restore cannot bring back whole.
type Loss struct {
	ID      uint64
	Analyst string
}

func lossOf(j *Job) Loss { return Loss{j.ID(), j.record.Order.Analyst} }

// JobIn takes any record of any store, and names the job if it is that of one which is not deleted.
func JobIn(key, value []byte) (job Loss, isJob bool) {
	j := &Job{record: &schema.Job{}}
	if key[0] != jobKind || j.record.UnmarshalVT(value) != nil || j.Deleted() {
		return job, false
	}
	return lossOf(j), true
}

// JobsNeeding returns the jobs that could not be run, read or exported without some objects, in the order
// of their submission, and then the sets. spoilt has the ids of those that are known to lack something else.
func (l *Ledger) JobsNeeding(objects map[ObjectName]bool, spoilt map[uint64]bool) (losses []Loss) {
	isGone := func(object *schema.Object) bool { return objects[NameOf(object)] }
	lacksBlob := func(hash contract.Hash) bool { return l.Blob(hash) != nil && l.BlobIsLost(l.Blob(hash), isGone) }
	lacking := map[uint64]bool{}
	for _, j := range l.Jobs() { // so each comes after its sources
		needs, order := l.NeedsOf(j), j.record.Order
		lacksInput := spoilt[j.ID()] || (needs.Inputs || !j.Deleted()) && l.FilesAreLost(j, isGone)
		lacksSource := slices.ContainsFunc(order.KeptBy, func(id uint64) bool { return lacking[id] }) || needs.Work && lacking[order.Extends]
		lacksValue := false
		for name := range l.outputObjectsOf(j, needs) {
			lacksValue = lacksValue || objects[name]
		}
		lacking[j.ID()] = needs.Inputs && (lacksInput || lacksSource) || lacksValue
		cannotBeFetched := lacksInput && !j.Deleted() // even if it will never run again
		if lacking[j.ID()] || cannotBeFetched || needs.Report && slices.ContainsFunc(j.reports(), lacksBlob) {
			losses = append(losses, lossOf(j))
		}
	}
	for _, id := range l.setIDs() {
		if s := l.Set(id); s != nil && (spoilt[id] || slices.ContainsFunc(reportsIn(s.record.Settings), lacksBlob)) {
			losses = append(losses, Loss{id, s.record.Analyst})
		}
	}
	return losses
}

// setIDs may have those of sets that have been dropped since the last checkpoint.
func (l *Ledger) setIDs() []uint64 {
	ids := slices.Collect(maps.Keys(l.setsByID))
	for id := range l.scan([]byte{setKind}, []byte{setKind}) {
		ids = append(ids, binary.BigEndian.Uint64(id))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// outputObjectsOf returns those of a job's [Ledger.valueObjectsOf] that no run which is due would bring back.
func (l *Ledger) outputObjectsOf(j *Job, needs Needs) map[ObjectName]int {
	switch {
	case !needs.Outputs:
		return nil
	case needs.Work:
		return l.valueObjectsOf(j)
	}
	return l.resultObjectsOf(j)
}

// valueObjectsOf counts a job's references to the objects that hold its values.
func (l *Ledger) valueObjectsOf(j *Job) map[ObjectName]int {
	references := l.resultObjectsOf(j)
	for name, count := range j.values {
		references[name] += count
	}
	for _, batch := range l.batches[j.ValueSerial()] {
		references[NameOf(batch.Object)]++
	}
	return references
}

// resultObjectsOf counts only those to its sums and kept files.
func (l *Ledger) resultObjectsOf(j *Job) map[ObjectName]int {
	references := map[ObjectName]int{}
	for _, s := range j.subtrees {
		references[NameOf(s.Object)]++
	}
	for _, crate := range l.crates[j.ID()] {
		references[NameOf(crate.Object)]++
	}
	return references
}
