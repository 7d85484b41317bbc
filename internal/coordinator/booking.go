package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// No contract shows how large its concat outputs are, so a job may be accepted with too little room. The leader
// learns their size from its first blocks, and then does what a submission does: it books the rest, or turns
// the job away. Otherwise such jobs would fill the disks together, and neither they nor others could end.

const (
	// leastSamples are needed before they stand for the shards that have yet to run.
	leastSamples = 16
	// A job may outgrow its booking by one part in overrunShare and overrunBytes, which [ledger.KeptFree] and the reserve allow for.
	overrunShare, overrunBytes = 4, 256 << 10
	// A job that is turned away keeps its work, and so its room, once it has done one part in keptShare.
	keptShare = 8
	// What is logged takes no room in the stores until they are flushed, which is after so long or so many bytes.
	flushInterval, flushBytes = 10 * time.Second, 64 << 20
)

// concats is what this leader has seen of a job's concat outputs.
type concats struct {
	all, largest sample
	samples      int
	// fresh says that there is a new sample, and proposed that the ledger has yet to hear what came of the last.
	fresh, proposed bool
	// bookingBytes is the room that this proposal takes.
	bookingBytes uint64
}

type sample struct{ shards, bytes uint64 }

// unflushed has how much the leader had logged one to two flushes ago.
type unflushed struct {
	since, next uint64
	due         time.Duration
}

// noteValues takes the size of the values of some decided blocks.
func (s *sealer) noteValues(shards, bytes uint64, blocks ...reduce.Block) {
	c, others := &s.concats, *s.job.Contract()
	isConcat := func(o contract.Output) bool { return o.Reduce == contract.Concat }
	if !slices.ContainsFunc(others.Outputs, isConcat) || shards == 0 {
		return
	}
	others.Outputs = slices.DeleteFunc(slices.Clone(others.Outputs), isConcat)
	for _, block := range blocks {
		bytes -= min(bytes, uint64(reduce.MaxEncodedBytes(&others, block)))
	}
	c.all, c.samples, c.fresh = sample{c.all.shards + shards, c.all.bytes + bytes}, c.samples+1, true
	if bytes > c.largest.bytes {
		c.largest = sample{shards, bytes}
	}
}

// noteSums takes the small values that the keepers have added up. Large ones count as soon as they are held.
func (s *sealer) noteSums(product keeper.Product, plans []ledger.Plan, agreed []keeper.Agreed) {
	for i, made := range agreed {
		switch plan := plans[i]; {
		case made.Err() != nil:
		case product == keeper.Page:
			s.noteValues(plan.Span.Size(), uint64(len(made.Value)), plan.Span)
		case product == keeper.Subtree:
			var shards uint64
			var small []reduce.Block
			for _, piece := range plan.Pieces {
				if piece.Object == nil && !piece.Inherited {
					shards, small = shards+piece.Span.Size(), append(small, piece.Span)
				}
			}
			s.noteValues(shards, made.LoggedBytes, small...)
		}
	}
}

// perShard lets the largest sample stand only for itself, since one shard may write a table that no other does.
func (c concats) perShard(shards uint64) float64 {
	bytes := float64(c.all.bytes)
	if c.samples >= leastSamples || c.all.shards > shards { // blocks may be seen twice
		bytes += (float64(shards) - float64(c.all.shards)) * float64(c.all.bytes-c.largest.bytes) / float64(c.all.shards-c.largest.shards)
	}
	return bytes / float64(shards)
}

// reviewBookings comes before held values are fetched, and before a job's result is made.
func (r *valueFetcher) reviewBookings(now time.Duration) {
	if u := &r.rooms.unflushed; now >= u.due {
		*u = unflushed{since: u.next, next: r.loggedBytes, due: now + flushInterval}
	}
	if r.ledger.RulesVersion() < 4 || r.rooms.Full {
		return
	}
	for _, s := range r.sealers {
		if s.concats.fresh && !s.concats.proposed {
			s.concats.fresh = false
			r.reviewBooking(s)
		}
	}
}

func (r *valueFetcher) reviewBooking(s *sealer) {
	j, c := s.job, &s.concats
	perShard := c.perShard(j.Contract().Shards)
	needed := reduce.RoomFor(j.Contract(), perShard)
	if needed <= j.ResultBytes()+j.ResultBytes()/overrunShare+overrunBytes {
		return
	}
	booked, _ := r.ledger.BookedBytes("")
	for _, other := range r.sealers {
		booked += other.concats.bookingBytes
	}
	own := j.ResultBytes() - min(j.StoredBytes(), j.ResultBytes())
	room := r.rooms.RoomBytes - min(ledger.KeptFree(booked-own)+min(r.loggedBytes-r.rooms.unflushed.since, flushBytes), r.rooms.RoomBytes)
	command := &schema.Command{Op: &schema.Command_Booking{Booking: &schema.Booking{Job: j.ID(), ConcatBytes: perShard}}}
	if rest := needed - min(j.StoredBytes(), needed); rest <= room || r.rooms.InBucket {
		c.bookingBytes = rest - own
	} else {
		command = r.turnAway(j, rest, room)
	}
	c.proposed = true
	r.Propose(command, func(ledger.Outcome) { c.proposed, c.bookingBytes = false, 0 })
}

func (r *valueFetcher) turnAway(j *ledger.Job, needed, room uint64) *schema.Command {
	for _, h := range r.held.holders {
		if h == nil {
			continue
		}
		for _, v := range slices.Backward(h.values) {
			if v.job == j {
				r.letGo(v, wire.Ack_OUTCOME_DONE)
			}
		}
	}
	failure := &schema.Failure{Text: fmt.Appendf(nil, "its concat outputs are larger than was expected, so its result may take %s more, and the coordinators' disks have room for %s: "+
		"delete old jobs or wait for others to end, and then try it again\n", humanize.IBytes(needed), humanize.IBytes(room))}
	if shards := j.Contract().Shards; keptShare*j.Screened() > shards {
		failure.Shard = new(min(j.SettledPrefix(), shards-1))
	}
	return &schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: failure}}}
}
