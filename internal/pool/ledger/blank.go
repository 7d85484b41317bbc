package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A large job's pages take over a MiB, and thousands of jobs may wait for their turn. So a job gets
// its pages only when one is first asked for, by a command or by a view. Coordinators thus differ in
// which blank jobs have pages, and no rule may tell a job without pages from one whose pages are empty.

// Blank reports whether the job has yet to get its first block.
func (j *Job) Blank() bool { return j.blocks == 0 && !j.record.VotesDropped }

// makePages must come before any use of the job's pages that would not pass over an empty one.
func (j *Job) makePages() {
	if j.pages != nil || j.record.VotesDropped {
		return
	}
	for number, span := range reduce.Kept(j.contract) {
		j.pages = append(j.pages, &page{job: j, number: number, span: span})
	}
	j.foldable = make([]bool, len(j.pages))
	if readBack := j.readBack; readBack != nil {
		j.readBack = nil
		readBack(j)
	}
}

// Shrink frees the pages of a blank job. The caller must keep no [Page] of it.
func (j *Job) Shrink() {
	if j.Blank() && !slices.ContainsFunc(j.pages, func(p *page) bool { return p.unsaved || p.patches > 0 || p.version > 0 }) {
		j.pages, j.foldable = nil, nil
	}
}

// addBlankPages adds what the sample of a job's pages would, if it had been given any.
func (d *digest) addBlankPages(j *Job, most int, lap uint64) {
	if j.pages == nil && j.Blank() {
		for range sample(reduce.Kept(j.contract), most, lap) {
			d.addEncoded(j.Serial(), &schema.Page{}, nil)
		}
	}
}
