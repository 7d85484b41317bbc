package api

import (
	"net/http"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

const theResult = "the job's result"

// arrivals has the requests of jobs that have been let in, and are not in the ledger yet, each with its analyst.
type arrivals struct {
	mu       sync.Mutex
	requests map[*room.Request]string
}

// with adds to a request the variants that its analyst has on their way, since many sweeps at once would each find room for thousands.
func (a *arrivals) with(analyst string, request room.Request) room.Request {
	a.mu.Lock()
	defer a.mu.Unlock()
	for arriving, whose := range a.requests {
		if whose == analyst {
			request.Jobs, request.Variants = request.Jobs+arriving.Variants, request.Variants+arriving.Variants
		}
	}
	return request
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
	return s.findRoom(l, analyst, what, room.Request{Need: room.Need{Result: bytes}})
}

// bookRoom is [server.checkStorage] for jobs. It keeps the room from others until release, by when the ledger must have them.
func (s *server) bookRoom(l *ledger.Ledger, analyst string, request room.Request) (release func(), err error) {
	a := &s.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := s.findRoom(l, analyst, theResult, request); err != nil {
		return nil, err
	}
	a.requests[&request] = analyst
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.requests, &request)
	}, nil
}

// roomOf adds to the ledger's bookings those that running jobs have made since, which only the leader has.
func roomOf(l *ledger.Ledger, health *coordinator.Health) *room.Standing {
	standing := l.RoomOn(health.Disks)
	for id, grown := range health.Grown {
		if j := l.Job(id); j != nil && j.Running() {
			standing.BookGrowth(j.Order().Analyst, j.Need(), grown, j.StoredBytes())
		}
	}
	return standing
}

func (s *server) findRoom(l *ledger.Ledger, analyst, what string, request room.Request) error {
	standing := roomOf(l, s.node.Health())
	for arriving, whose := range s.arrivals.requests {
		standing.Book(whose, room.Use{Booked: arriving.Result, Jobs: arriving.Jobs}, arriving.Working)
	}
	switch short, own := standing.Check(analyst, request), standing.Accounts[analyst]; {
	case short == nil:
		return nil
	case standing.Full:
		return refuse(http.StatusInsufficientStorage, "the coordinators' disks are full: delete old jobs, or ask an operator to make room")
	case short.Of == room.Disk:
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and the coordinators' disks have room for %s%s: delete old jobs, or ask an operator to make room",
			what, humanize.IBytes(short.Takes), humanize.IBytes(short.Left), besides(short))
	default:
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and you store %s of your quota of %s%s: delete old jobs, or ask an operator for more",
			what, humanize.IBytes(short.Takes), humanize.IBytes(own.Stored), humanize.IBytes(own.Quota), besides(short))
	}
}

func besides(short *room.Shortage) (text string) {
	if short.ForJobs > 0 {
		text = ", besides " + humanize.IBytes(short.ForJobs) + " kept for the results of unfinished jobs until they end or are cancelled"
	}
	if short.ForOthers > 0 {
		text += ", and " + humanize.IBytes(short.ForOthers) + " is set aside for other analysts"
	}
	return text
}
