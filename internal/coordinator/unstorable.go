package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// tooLarge is the failure of a job whose concat outputs each keep their limit, but together pass that of an object.
func tooLarge(span reduce.Block) error {
	return fmt.Errorf("%w: the outputs of %v are too large together: %w", reduce.ErrOverflow, span, objects.ErrTooLarge)
}

// judgeTooLarge fails a job only for a value that has its quorum, since a liar can send one of any size.
func (r *reign) judgeTooLarge(u *upload) {
	if !u.counted {
		u.vote.ValueLater = true
		r.castUpload(u)
		return
	}
	switch j := r.ledger.Job(u.vote.Job); {
	case !j.Running():
	case j.Screening():
		r.Propose(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}}, nil)
	case r.ledger.HasQuorum(j, u.vote):
		failure := &schema.Failure{Text: []byte(tooLarge(ledger.SpanOf(u.vote)).Error() + "\n")}
		r.Propose(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: failure}}}, nil)
	}
	r.dismiss(u)
}
