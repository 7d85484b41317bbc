package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A holder sends one value at a time, and that a window at a time. What has come is kept, so an agent
// that connects again, through any gateway, goes on from there. A window is what the agent sends
// in about windowTime, so its answers never wait much longer than that.
//
// The bytes stay with the gateway that they came through, in parcels. The leader only
// notes which gateway has which, and has them shipped to the keepers that it gives the task.

const (
	windowTime = 400 * time.Millisecond
	// The first is small, so that even a machine with a sliver of a shared link soon shows that it sends.
	firstWindow, leastWindow, mostWindow = 4 << 10, 16 << 10, 2 << 20
)

// An upload is what has come of a value.
type upload struct {
	// size is that of the packed value, or zero until the first piece has come.
	size, have, askedTo uint64
	askedAt             time.Duration
	parcels             []keeper.Parcel
	// rivalBytes is how far its rivals had come when it began.
	rivalBytes uint64
}

func (u *upload) whole() bool { return u.have > 0 && u.have == u.size }

// sending returns the value that the holder is to send now, or nil.
func (h *holder) sending() *heldValue {
	if h == nil || len(h.asked) == 0 {
		return nil
	}
	return h.asked[0]
}

// askFor has a value sent after those that its holder has been asked for already.
func (r *valueFetcher) askFor(now time.Duration, v *heldValue) {
	h := v.holder
	h.asked = append(h.asked, v)
	if len(h.asked) == 1 {
		h.busySince, h.began = now, now
		r.askForWindow(now, h)
	}
}

// stopAsking is for a value that has come, or is not wanted now.
func (r *valueFetcher) stopAsking(v *heldValue) {
	h := v.holder
	wasSending := h.sending() == v
	h.asked = without(h.asked, v)
	if wasSending {
		h.began = r.config.Uptime()
		r.askForWindow(h.began, h)
	}
}

func (r *valueFetcher) askForWindow(now time.Duration, h *holder) {
	v, s := h.sending(), r.sessionOf(h.worker)
	if v == nil || s == nil || !v.job.Open() { // asking would announce a job that has ended
		return
	}
	v.askedAt, v.askedTo = now, v.have+s.window
	if v.have == 0 {
		v.rivalBytes = r.rivalsOf(now, v).bytes
	}
	s.link.announce(v.job)
	frame := s.frame()
	frame.Acks = append(frame.Acks, &wire.Ack{Block: v.block(), Outcome: wire.Ack_OUTCOME_SEND_VALUE, Offset: v.have, Length: s.window})
}

// resumeUpload is for a worker that has attached.
func (r *valueFetcher) resumeUpload(s *session) {
	if h := r.holderOf(s.worker.ID()); h != nil {
		h.heard = r.config.Uptime()
		r.askForWindow(h.heard, h)
	}
}

func (r *valueFetcher) takePiece(now time.Duration, s *session, piece *wire.Piece) {
	parcel := keeper.Parcel{Offset: int(piece.Offset), Length: len(piece.Data), Data: piece.Data}
	if piece.Parcel != 0 {
		parcel = keeper.Parcel{Offset: int(piece.Offset), Length: int(piece.ParcelBytes), Gateway: s.link.number, ID: piece.Parcel}
	}
	switch v, length := r.holderOf(s.worker.ID()).sending(), uint64(parcel.Length); {
	case v == nil || v.block().Key() != piece.Block.Key():
	case piece.Size > v.mostPackedBytes() || v.have > 0 && piece.Size != v.size || length > piece.Size-min(piece.Offset, piece.Size):
		r.letGo(v, wire.Ack_OUTCOME_RETRY) // another release of the agent may pack the value otherwise
	case piece.Offset > v.have || piece.Offset+length <= v.have: // of a window that was asked for twice
	default:
		v.size, v.holder.heard = piece.Size, now
		v.add(parcel)
		r.continueUpload(now, s, v, piece.AskedAgoUs)
		return
	}
	r.dropParcels(parcel)
}

func (u *upload) add(parcel keeper.Parcel) {
	if last := len(u.parcels) - 1; parcel.Data != nil && last >= 0 && u.parcels[last].Data != nil {
		joined := &u.parcels[last] // or tiny pieces would take far more memory than their bytes
		joined.Data = append(joined.Data, parcel.Data[int(u.have)-parcel.Offset:]...)
		joined.Length = len(joined.Data)
	} else {
		parcel.Data = bytes.Clone(parcel.Data) // so as not to keep the gateway's whole frame
		u.parcels = append(u.parcels, parcel)
	}
	u.have = uint64(parcel.Offset + parcel.Length)
}

func (r *valueFetcher) continueUpload(now time.Duration, s *session, v *heldValue, askedAgoUs uint64) {
	switch {
	case v.whole():
		if sealer := r.sealerOf[v.vote.Job]; sealer != nil {
			sealer.noteSizeOf(v)
		}
		r.stopAsking(v)
		r.offer(v.gathering)
	case v.have >= v.askedTo:
		const mostGrowth = 4
		took, last := float64(now-v.askedAt+1), float64(s.window)
		sending := min(took, cmp.Or(float64(askedAgoUs)*float64(time.Microsecond), took)) // the rest was spent in the servers' queues
		s.window = max(leastWindow, min(uint64(min(mostGrowth, float64(windowTime)/sending)*last), mostWindow))
		v.holder.windowTakes = min(time.Duration(took-sending+sending*float64(s.window)/last), promisePatience)
		r.askForWindow(now, v.holder)
	}
}

func without(values []*heldValue, v *heldValue) []*heldValue {
	return slices.DeleteFunc(values, func(other *heldValue) bool { return other == v })
}
