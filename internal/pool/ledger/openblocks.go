package ledger

import "slices"

// HasOpenBlocks reports whether any block of a running job has a vote and is not settled.
// It reads only the pages after the job's settled first shards.
func (j *Job) HasOpenBlocks() bool {
	settled := j.settled - (j.BlankFrom() - j.madeTo()) // in the pages that are yet to be read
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

// BlankFrom returns a shard from which on a job has no blocks. For one that is not running, that is its end.
func (j *Job) BlankFrom() uint64 {
	if !j.Running() {
		return j.contract.Shards
	}
	return max(j.madeTo(), j.record.InheritedShards)
}

// madeTo returns where the pages end that have been made.
func (j *Job) madeTo() uint64 {
	if len(j.pages) == 0 {
		return 0
	}
	return j.pages[len(j.pages)-1].span.End()
}
