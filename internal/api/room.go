package api

import (
	"net/http"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const theResult = "the job's result"

// passingBytes bounds the second copies that results have in the log, and in the store until that is compacted.
const passingBytes = 256 << 20

// arrivals has, by analyst, the room of the jobs that have been let in, and are not in the ledger yet.
type arrivals struct {
	mu    sync.Mutex
	bytes map[string]uint64
}

// expectedConcatBytes returns what the caller expects of a shard, or else one row of each concat output that has room for so many.
func expectedConcatBytes(c *call, terms *contract.Contract) (float64, error) {
	bytes, err := c.number("concat_bytes", contract.MaxOutputs*contract.MaxConcatBytes)
	if bytes > 0 || err != nil {
		return bytes, err
	}
	for _, o := range terms.Outputs {
		if row := float64(o.RowBytes()); o.Reduce == contract.Concat && row > 0 && row*float64(terms.Shards) <= contract.MaxConcatBytes {
			bytes += row
		}
	}
	return bytes, nil
}

// checkStorage refuses to store so many more bytes for an analyst, if the disks or their quota lack the room.
func (s *server) checkStorage(l *ledger.Ledger, analyst, what string, bytes uint64) error {
	s.arrivals.mu.Lock()
	defer s.arrivals.mu.Unlock()
	return s.findRoom(l, analyst, what, bytes)
}

// bookRoom is [server.checkStorage] for a job. It keeps the room from others until release, by when the ledger must have the job.
func (s *server) bookRoom(l *ledger.Ledger, analyst string, bytes uint64) (release func(), err error) {
	a := &s.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := s.findRoom(l, analyst, theResult, bytes); err != nil {
		return nil, err
	}
	a.bytes[analyst] += bytes
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.bytes[analyst] -= bytes
	}, nil
}

func (s *server) findRoom(l *ledger.Ledger, analyst, what string, bytes uint64) error {
	all, own := l.BookedBytes(analyst)
	for _, arriving := range s.arrivals.bytes {
		all += arriving
	}
	all, own = all+min(all, passingBytes), own+s.arrivals.bytes[analyst]
	health := s.node.Health()
	room, stored, quota := health.RoomBytes-min(all, health.RoomBytes), l.StoredBytes()[analyst], ledger.QuotaOf(l.Account(analyst))
	switch {
	case health.Full:
		return refuse(http.StatusInsufficientStorage, "the coordinators' disks are full: delete old jobs, or ask an operator to make room")
	case bytes > room && !health.InBucket:
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and the coordinators' disks have room for %s%s: delete old jobs, or ask an operator to make room",
			what, humanize.IBytes(bytes), humanize.IBytes(room), besides(all))
	case bytes > quota-min(stored+own, quota):
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and you store %s of your quota of %s%s: delete old jobs, or ask an operator for more",
			what, humanize.IBytes(bytes), humanize.IBytes(stored), humanize.IBytes(quota), besides(own))
	}
	return nil
}

func besides(booked uint64) string {
	if booked == 0 {
		return ""
	}
	return ", besides " + humanize.IBytes(booked) + " kept for the results of unfinished jobs until they end or are cancelled"
}
