package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
)

// Whatever a request needs of the leader, and could keep from others, it gets from a line. A line gives each
// analyst only some of its turns, so the others wait behind that many of a flood's requests, however many it has.
// Operators are few, and must be able to act on an overloaded pool, so their changes stand in no line.
const (
	// A look reads jobs under the ledger's lock, and checks their seals.
	looksEach, looksInAll = 4, 32
	// A change has its turn from its first check to its commit, since a command that is proposed cannot be called back.
	changesEach, changesInAll = 32, 512
	// The log is applied in order, so votes wait for every change that is in it. Only proposalsInAll are, and the rest wait outside.
	proposalsInAll = 32
	// uploadsEach bounds the buffers that one analyst's uploads hold.
	uploadsEach = 8
	// callersEach bounds one analyst's requests in a line, with or without a turn. Each keeps a socket.
	callersEach = 256
	// longestInLine is well within the time after which a proxy gives a request up.
	longestInLine = 10 * time.Second
	// comeBackAfter is what a refusal asks for. The clients wait longer after each in a row.
	comeBackAfter = time.Second
)

// lines are all that a server has, but for those of its [readingRoom] and its [admissions].
type lines struct {
	looks, changes, uploads line
	// tries has one turn for all copies of a request, and edits one for each analyst's records.
	tries, edits line
	proposals    *semaphore.Weighted
}

func newLines() *lines {
	return &lines{
		looks:   line{what: "reads", each: looksEach, callers: callersEach, all: semaphore.NewWeighted(looksInAll)},
		changes: line{what: "changes", each: changesEach, callers: callersEach, all: semaphore.NewWeighted(changesInAll)},
		uploads: line{what: "uploads", each: uploadsEach, callers: uploadsEach},
		tries:   line{what: "tries of one change", each: 1, callers: callersEach},
		edits:   line{each: 1},

		proposals: semaphore.NewWeighted(proposalsInAll),
	}
}

// A line hands out turns by name, such as an analyst's. A caller who has gone waits no longer.
type line struct {
	// what is for refusals.
	what string
	// One name has at most each turns. all, if set, has those of all names together.
	each int64
	all  *semaphore.Weighted
	// callers is how many of one name [line.join] lets in.
	callers int
	// served counts the turns that have ended.
	served atomic.Uint64

	mu     sync.Mutex
	byName map[string]*queue // only those that have callers
}

type queue struct {
	*semaphore.Weighted
	callers int
}

// busy refuses work that is beyond capacity, and says when to try again.
func busy(format string, args ...any) *client.Error {
	refusal := refuse(http.StatusTooManyRequests, format, args...)
	refusal.RetryAfter = comeBackAfter.Seconds()
	return refusal
}

// join waits for a turn. It refuses at once if the name's part of the line is full, and otherwise after longestInLine.
func (l *line) join(ctx context.Context, name string) (leave func(), err error) {
	q, callers := l.count(name, +1)
	if callers > l.callers {
		l.count(name, -1)
		return nil, busy("you have %d %s under way: wait for one to end", l.callers, l.what)
	}
	patience, stop := context.WithTimeout(ctx, longestInLine)
	defer stop()
	if leave, err = l.await(patience, name, q, 1); err != nil && ctx.Err() == nil {
		err = busy("the pool has more %s than it can take: try again", l.what)
	}
	return leave, err
}

// take waits for some turns, and never refuses. It is for a caller whom another bound has let in.
func (l *line) take(ctx context.Context, name string, turns int64) (leave func(), err error) {
	q, _ := l.count(name, +1)
	return l.await(ctx, name, q, turns)
}

func (l *line) await(ctx context.Context, name string, q *queue, turns int64) (leave func(), err error) {
	if err = q.Acquire(ctx, turns); err == nil && l.all != nil {
		if err = l.all.Acquire(ctx, turns); err != nil {
			q.Release(turns)
		}
	}
	if err != nil {
		l.count(name, -1)
		return nil, err
	}
	return func() {
		if l.all != nil {
			l.all.Release(turns)
		}
		q.Release(turns)
		l.count(name, -1)
		l.served.Add(1)
	}, nil
}

// count adds to the callers of a name's queue, which goes with the last.
func (l *line) count(name string, change int) (_ *queue, callers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[string]*queue{}
	}
	q := l.byName[name]
	if q == nil {
		q = &queue{Weighted: semaphore.NewWeighted(l.each)}
		l.byName[name] = q
	}
	if q.callers += change; q.callers == 0 {
		delete(l.byName, name)
	}
	return q, q.callers
}

// beginLook gives a call its turn to read jobs. One that is making a change is not refused, since that may have been committed.
func (s *server) beginLook(c *call) (end func(), err error) {
	if c.Method == http.MethodGet {
		return s.lines.looks.join(c.Context(), c.account.Name)
	}
	return s.lines.looks.take(c.Context(), c.account.Name, 1)
}

// beginChange gives an analyst's call its turn to make a change, unless it has one. That lasts until [call.endChange].
func (s *server) beginChange(c *call) error {
	if c.byOperator() || c.leaveChanges != nil {
		return nil
	}
	endTry := func() {}
	if request := c.requestKey(); request != nil {
		// A retry waits for the try that is pending, and takes no turn of its analyst meanwhile.
		var err error
		if endTry, err = s.lines.tries.join(c.Context(), string(request)); err != nil {
			return err
		}
	}
	leave, err := s.lines.changes.join(c.Context(), c.account.Name)
	if err != nil {
		endTry()
		return err
	}
	c.leaveChanges = func() { leave(); endTry() }
	return nil
}

func (c *call) endChange() {
	if c.leaveChanges != nil {
		c.leaveChanges()
		c.leaveChanges = nil
	}
}
