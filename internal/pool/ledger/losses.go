package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// JobsNeeding returns the jobs that could not be run, read or exported without some objects, in the order of their submission.
// An open job does not need its own values, since their shards can run again.
func (l *Ledger) JobsNeeding(objects map[ObjectName]bool) []*Job {
	isGone := func(object *schema.Object) bool { return objects[NameOf(object)] }
	return slices.DeleteFunc(slices.Clone(l.Jobs()), func(j *Job) bool {
		lacksFile := j.mayHaveResult() && l.FilesAreLost(j, isGone)
		lacksReport := slices.ContainsFunc(j.reports(), func(hash contract.Hash) bool {
			return l.Blob(hash) != nil && l.BlobIsLost(l.Blob(hash), isGone)
		})
		lacksValue := false
		for name := range l.valueObjectsOf(j) {
			lacksValue = lacksValue || objects[name] && !j.Open()
		}
		return !lacksFile && !lacksReport && !lacksValue
	})
}

// valueObjectsOf counts a job's references to the objects that hold its values.
func (l *Ledger) valueObjectsOf(j *Job) map[ObjectName]int {
	references := map[ObjectName]int{}
	for name, count := range j.values {
		references[name] += count
	}
	for _, s := range j.subtrees {
		references[NameOf(s.Object)]++
	}
	for _, batch := range l.batches[j.ValueSerial()] {
		references[NameOf(batch.Object)]++
	}
	for _, crate := range l.crates[j.ID()] {
		references[NameOf(crate.Object)]++
	}
	return references
}
