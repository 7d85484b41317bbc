package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// loggedValueBytes is the largest value that goes in the log. Up to here that costs less than a file on each disk.
	loggedValueBytes = 64 << 10
	// storingBytes bounds the values that the leader is unpacking.
	storingBytes = 256 << 20
	// storeRetry is the wait after too few disks have taken a value.
	storeRetry = time.Second
)

var (
	errNotTheValue = errors.New("the bytes are not those of the value that was voted for")
	errMalformed   = errors.New("no run of the block gives such a value")
)

// storingChores check and put the values that have come whole.
func (r *reign) storingChores() (chores []*Chore) {
	now := r.config.Uptime()
	if !slices.ContainsFunc(r.uploads.all, func(u *upload) bool { return u.state == received }) {
		return nil
	}
	for _, g := range r.gatherings(now) {
		switch {
		case r.uploads.storingBytes >= storingBytes:
			return chores
		case slices.ContainsFunc(g.uploads, func(u *upload) bool { return u.state != received || now < u.retryAt }):
		case len(g.uploads) == 1:
			chores = append(chores, r.storingChore(g.uploads[0]))
		default:
			chores = append(chores, r.gatheringChore(g))
		}
	}
	return chores
}

func (r *reign) storingChore(u *upload) *Chore {
	p, packed, span, hash, rawBytes := r.takePermit(), u.packed, u.span(), contract.Hash(u.vote.Hash), u.rawBytes()
	u.state, r.uploads.storingBytes = storing, r.uploads.storingBytes+rawBytes
	var small *schema.Tail
	var object *schema.Object
	check := func(value []byte) error {
		switch {
		case contract.HashOf(value) != hash:
			return errNotTheValue
		case reduce.Check(u.contract, span, value) != nil:
			return errMalformed
		case len(value) <= loggedValueBytes:
			small = &schema.Tail{Data: bytes.Clone(value)}
		case len(packed) > objects.MaxBytes:
			packed = wire.Pack(value) // or one voter could fail the job, by packing badly
		}
		return nil
	}
	run := func(source valueSource) error {
		if err := wire.Unpack(packed, rawBytes, check); err != nil || small != nil {
			return err
		}
		name := objects.NameOf(p.stamp, packed)
		object = objectOf(name)
		return source.objects.Put(name, packed)
	}
	finish := func(err error) {
		r.uploads.storingBytes -= rawBytes
		if safe := r.returnPermit(p); u.state != ended {
			if err == nil && !safe {
				err = ErrNotStored
			}
			r.finishStoring(u, small, object, err)
		}
	}
	return &Chore{reign: r, run: run, finish: finish}
}

func (r *reign) finishStoring(u *upload, small *schema.Tail, object *schema.Object, err error) {
	now, s := r.config.Uptime(), r.sessionOf(u.worker())
	switch {
	case err == nil:
		r.noteStoring(u.vote.Job, nil)
		u.vote.Value, u.vote.Object = small, object
		r.castUpload(u)
		r.proposeVotes()
	case errors.Is(err, errNotTheValue), errors.Is(err, wire.ErrNotPacked):
		if r.endUpload(u); s != nil {
			r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		}
	case errors.Is(err, errMalformed):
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
