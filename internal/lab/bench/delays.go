package bench

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// Delays divide the time from the submission to a shard's last answer by its causes, in seconds. For many shards they are means.
//
// The time is followed back from that answer: through its lease, then through any leases that were given up on,
// to the vote before, and so on to the shard's first lease.
type Delays map[string]float64

// The causes.
const (
	itsTurn     = "until its first lease"
	usualRuns   = "runs of usual length"
	costlyShard = "costly shard or block"
	slowMachine = "slow machine"
	queued      = "queued on a machine"
	paused      = "pause"
	silent      = "stall or departure"
	noConfirmer = "waiting for a confirmer"
)

var causes = []string{itsTurn, usualRuns, costlyShard, slowMachine, queued, paused, silent, noConfirmer}

// delaysOfLast returns those of the 1% of the shards that ended last, and those of the very last.
func delaysOfLast(spans []span, ends []float64, profile fleet.Profile) (mean, last Delays) {
	shards := make([]uint64, len(ends))
	for i := range shards {
		shards[i] = uint64(i)
	}
	slices.SortFunc(shards, func(a, b uint64) int { return cmp.Compare(ends[a], ends[b]) })
	shards = shards[len(shards)*99/100:]

	spansOf := map[uint64][]span{}
	for _, shard := range shards {
		spansOf[shard] = nil
	}
	for _, s := range spans {
		for shard := s.Start; shard < s.Start+s.shards(); shard++ {
			if known, isLast := spansOf[shard]; isLast {
				spansOf[shard] = append(known, s)
			}
		}
	}
	shardTime := profile.ShardTime.Seconds()
	onMedianMachine := func(s span) float64 {
		var total, most float64
		for shard := s.Start; shard < s.Start+s.shards(); shard++ {
			cost := profile.Cost(shard, uint64(len(ends)))
			total, most = total+cost, max(most, cost)
		}
		return shardTime * max(most, total/float64(s.Slots))
	}
	mean = Delays{}
	for _, shard := range shards {
		last = delaysOf(spansOf[shard], ends[shard], shardTime, onMedianMachine)
		for cause, seconds := range last {
			mean[cause] += seconds / float64(len(shards))
		}
	}
	return mean, last
}

// delaysOf takes one shard's leases in the order of their ends.
func delaysOf(spans []span, end, shardTime float64, onMedianMachine func(span) float64) Delays {
	d := Delays{}
	for at := end; ; {
		var voted, overtaken *span // the last vote by now, and the first lease that was still awaited
		for i, s := range spans {
			if s.Fate == fleet.Answered && s.from < at && s.to <= at {
				voted = &spans[i]
			}
		}
		for i, s := range spans {
			awaited := s.from < at && (s.Fate != fleet.Answered || s.to > at) && (voted == nil || s.from >= voted.to)
			if awaited && (overtaken == nil || s.from < overtaken.from) {
				overtaken = &spans[i]
			}
		}
		switch {
		case overtaken != nil:
			d.addLease(*overtaken, at-overtaken.from, shardTime, onMedianMachine(*overtaken))
			at = overtaken.from
		case voted != nil:
			d[noConfirmer] += at - voted.to
			d.addLease(*voted, voted.to-voted.from, shardTime, onMedianMachine(*voted))
			at = voted.from
		default:
			d[itsTurn] = at
			return d
		}
	}
}

// addLease divides the seconds for which a shard waited on one lease.
func (d Delays) addLease(s span, seconds, shardTime, onMedianMachine float64) {
	take := func(cause string, most float64) {
		taken := min(max(most, 0), seconds)
		d[cause], seconds = d[cause]+taken, seconds-taken
	}
	if s.Fate == fleet.Vanished {
		take(silent, seconds)
	}
	take(silent, float64(s.StalledSeconds))
	take(paused, float64(s.PausedSeconds))
	if s.Fate == fleet.Answered { // its own times include its stalls, but not its pauses
		take(queued, float64(s.HeldSeconds-s.PausedSeconds-max(s.LongestSeconds, s.RunSeconds/float32(s.Slots), s.StalledSeconds)))
	}
	take(usualRuns, min(shardTime, onMedianMachine))
	take(costlyShard, onMedianMachine-shardTime)
	take(slowMachine, seconds)
}
