package ledger

import "slices"

// HasOpenBlocks reports whether any block of a running job has a vote and is not settled.
// It reads only the pages after the job's settled first shards.
func (j *Job) HasOpenBlocks() bool {
	settled := j.settled // in the pages that are yet to be read
	for _, p := range slices.Backward(j.pages) {
		if settled == p.span.End() {
			return false
		}
		if p.settled < p.span.Size() && slices.ContainsFunc(p.blocks(), func(b *block) bool { return !b.Settled }) {
			return true
		}
		settled -= p.settled
	}
	return false
}
