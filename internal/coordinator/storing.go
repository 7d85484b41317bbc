package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// storingBytes for each keeper bounds the values that they are unpacking.
	storingBytes = 192 << 20
	// To look for gatherings takes about a tenth of pausePerUpload for each upload.
	pausePerUpload = 15 * time.Microsecond
	// storeRetry is the wait after too few disks have taken a value.
	storeRetry = time.Second
)

// storingChores check and put the values that have come whole.
func (r *reign) storingChores() (chores []*Chore) {
	now := r.config.Uptime()
	if now < r.uploads.storingDue || !slices.ContainsFunc(r.uploads.all, func(u *upload) bool { return u.state == received }) {
		return nil
	}
	r.uploads.storingDue = now + time.Duration(len(r.uploads.all))*pausePerUpload
	most := storingBytes * (len(r.members) + len(r.added.up(r.config.Date())) + 1)
	for _, g := range r.gatherings(now) {
		switch {
		case r.uploads.storingBytes >= most:
			return chores
		case r.ledger.Job(g.uploads[0].vote.Job).Contract() == nil: // it is deleted, and the next review ends its uploads
		case slices.ContainsFunc(g.uploads, func(u *upload) bool { return u.state != received || now < u.retryAt || r.lostParcels(u) }):
		case len(g.uploads) == 1:
			chores = append(chores, r.storingChore(g.uploads[0]))
		default:
			chores = append(chores, r.gatheringChore(g))
		}
	}
	return chores
}

// sendingChore hands some uploads to the keepers.
func (r *reign) sendingChore(product keeper.Product, span reduce.Block, uploads []*upload, finish func(ledger.Plan, []keeper.Agreed)) *Chore {
	plan, rawBytes := keeper.Plan{Plan: ledger.Plan{Span: span}}, 0
	for _, u := range uploads {
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: u.span(), Hash: contract.Hash(u.vote.Hash)})
		plan.Sent = append(plan.Sent, keeper.Sent{Parcels: u.parcels, PackedBytes: int(u.size), RawBytes: u.rawBytes()})
		u.state, rawBytes = storing, rawBytes+u.rawBytes()
	}
	r.uploads.storingBytes += rawBytes
	return r.newChore(r.ledger.Job(uploads[0].vote.Job), product, []keeper.Plan{plan}, func(agreed []keeper.Agreed) {
		r.uploads.storingBytes -= rawBytes
		finish(plan.Plan, agreed)
	})
}

func (r *reign) storingChore(u *upload) *Chore {
	return r.sendingChore(keeper.Intake, u.span(), []*upload{u}, func(_ ledger.Plan, agreed []keeper.Agreed) {
		if u.state != ended {
			r.finishStoring(u, agreed[0].Outcome)
		}
	})
}

func (r *reign) finishStoring(u *upload, made keeper.Outcome) {
	now, s := r.config.Uptime(), r.sessionOf(u.worker())
	switch err := made.Err(); {
	case err == nil:
		r.noteStoring(u.vote.Job, nil)
		if u.vote.Object = made.Object; made.Object == nil {
			u.vote.Value = &schema.Tail{Data: made.Value}
		}
		r.castUpload(u)
		r.proposeVotes()
	case errors.Is(err, keeper.ErrNotTheValue):
		if r.endUpload(u); s != nil {
			r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		}
	case errors.Is(err, keeper.ErrNotShipped) && !r.lostParcels(u):
		r.noteStoring(u.vote.Job, err)
		r.retryUpload(u) // so that a gateway which keeps values back cannot hold their blocks up
	case errors.Is(err, keeper.ErrMalformed):
		if r.endUpload(u); s != nil {
			r.returnLease(now, s, u.block())
		}
	case errors.Is(err, objects.ErrTooLarge):
		r.judgeTooLarge(u)
	default:
		r.noteStoring(u.vote.Job, err)
		u.state, u.retryAt = received, now+storeRetry
	}
}
