package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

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
		failure := &schema.Failure{Text: []byte(keeper.TooLarge(ledger.SpanOf(u.vote)).Error() + "\n")}
		r.Propose(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: failure}}}, nil)
	}
	r.dismiss(u)
}
