package wasi

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// tick is how far each reading moves the clock, in nanoseconds, so that a
	// loop that waits for a time ends.
	tick = 1000
	// clockCount is the clocks of WASI. All four are the same one here.
	clockCount = 4
	// endOfTime is where the clock stops: the most that a signed count can hold.
	endOfTime = math.MaxInt64
)

func clockKey(jobSeed [32]byte) [32]byte {
	return sha256.Sum256(append([]byte("tidepool/5/clock/"), jobSeed[:]...))
}

// startOfClock returns where a shard's clock starts under version 5, so that srand(time(0)) differs in every shard.
//
// Each round can be undone, so the rounds shuffle all possible shards, and no two share a place. Places are over a
// second apart, from 2001 to 2035, so their seconds differ and fit a signed 32 bits. The step's odd digits also vary
// each fraction of a second, and the low 32 bits of the nanoseconds, from which other programs take their seeds.
func startOfClock(key [32]byte, shard uint64) uint64 {
	const first, step, multiplier = 1e18, 1_001_001_001, 625_341_585
	place := shard
	for word := range slices.Chunk(key[:], 4) {
		place = (place + uint64(binary.BigEndian.Uint32(word))) * multiplier % contract.MaxShards
		place ^= place >> 15
	}
	return first + place*step
}

func later(t, by uint64) uint64 { return min(t+min(by, endOfTime), endOfTime) }

func (s *System) clockResGet(a *Args) Errno {
	if a.u32(0) >= clockCount {
		return errInvalid
	}
	return s.put64(a.u32(1), tick)
}

func (s *System) clockTimeGet(a *Args) Errno {
	if a.u32(0) >= clockCount {
		return errInvalid
	}
	s.now = later(s.now, tick)
	return s.put64(a.u32(2), s.now)
}

// pollOneoff moves the clock to the earliest time subscribed to, instead of waiting for it.
func (s *System) pollOneoff(a *Args) Errno {
	const subscriptionBytes, eventBytes = 48, 32
	const clockEvent, absolute = 0, 1
	count := a.u32(2)
	if count == 0 || count > MaxVectors {
		return errInvalid
	}
	type event struct{ userdata, kind, due uint64 }
	events, earliest := make([]event, count), uint64(endOfTime)
	all := s.at(a.u32(0), count*subscriptionBytes)
	for i := range events {
		subscription := all[i*subscriptionBytes:]
		e := event{userdata: le.Uint64(subscription), kind: uint64(subscription[8]), due: s.now}
		if timeout := le.Uint64(subscription[24:]); e.kind == clockEvent && subscription[40]&absolute != 0 {
			e.due = max(s.now, later(0, timeout))
		} else if e.kind == clockEvent {
			e.due = later(s.now, timeout)
		}
		events[i], earliest = e, min(earliest, e.due)
	}
	s.now = earliest
	var ready uint32
	for _, e := range events {
		if e.due == earliest {
			s.put64(a.u32(1)+ready*eventBytes, e.userdata, e.kind<<16, 0, 0)
			ready++
		}
	}
	return s.put32(a.u32(3), ready)
}
