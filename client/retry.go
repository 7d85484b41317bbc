package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// patience outlasts a fail-over, and lets a command refuse within five seconds.
	patience = 3600 * time.Millisecond
	// leastSilence gives the last attempt a fair chance.
	leastSilence = 600 * time.Millisecond
	// quickSilence leaves time to try elsewhere when a gateway or leader has frozen.
	quickSilence = 2 * time.Second
	// livelySilence is many missed signs of life, which may have to queue on a slow link.
	livelySilence = 4 * time.Second
	// bulkSilence allows for a pool that must first read or store gigabytes.
	bulkSilence = 30 * time.Second
	// slowestLink is the bytes a second at which a body must travel while nothing shows that it does.
	slowestLink = 8 << 10
	// busyPatience bounds the wait for a pool that answers, but asks us to come back.
	busyPatience = 5 * time.Minute
	// renewedPatience is what is left of five seconds after a gateway has given up on a frozen leader.
	renewedPatience = 1400 * time.Millisecond
	// maxRenewals is how often in a row a transfer may break off with nothing new.
	maxRenewals = 3
	// excusesInACrowd is how many attempts in a row may meet silence after a pool has said that it is busy.
	excusesInACrowd = 3
	// retryPause is short against a fail-over, and long against a round trip.
	retryPause = 100 * time.Millisecond
	// After each refusal in a row, a wait rests for a random time up to a limit that doubles from firstRest to lastRest.
	// Otherwise a crowd's handshakes would keep a new leader from answering any of them in time.
	firstRest, lastRest = time.Second, 8 * time.Second
)

// do tries the gateways in turn, until one gives a final answer or patience ends.
func (c *Client) do(ctx context.Context, r request) error {
	if r.method != http.MethodGet && !strings.HasPrefix(r.path, "/blobs/") { // a file is the same however often it is stored
		r.id = cryptorand.Text()
	}
	c.calls.Add(1)
	defer c.calls.Add(-1)
	r.openedLate = new(atomic.Pointer[func(string)])
	now := time.Now()
	e := effort{request: r, distance: &c.distance, gateways: len(c.config.Gateways), began: now, deadline: now.Add(patience)}
	defer time.AfterFunc(scoutAfter, func() { c.scout(ctx) }).Stop()
	for {
		gateway, started := c.gateway.Load(), time.Now()
		got := c.attempt(context.WithValue(ctx, refusalKey{}, e.deadline.Add(timeToConfirm)), c.config.Gateways[gateway], &e)
		if refused, ok := errors.AsType[*Error](got.err); ok && refused.SpentID && ctx.Err() == nil && e.attempts > 0 {
			return c.do(ctx, r) // no earlier try has had or can have an effect
		}
		if got.final {
			if got.err == nil {
				c.noteAnswer()
			}
			return e.settle(got.err)
		}
		got = e.excusingSilence(got, c.wasServedSince(started))
		e.record(c.config.Gateways[gateway], got)
		if got.busy {
			c.leaveIfCrowded(gateway, got.err)
			e.stayAway(ctx, got.stayAway)
		} else if c.passOver(gateway); e.attempts%e.gateways == 0 {
			if e.strangers == e.attempts {
				return e.failure // no gateway is this pool's, so waiting will not help
			}
			if e.left() > 0 { // after it, a pause would only delay the refusal
				pause(ctx)
			}
		}
		took := time.Since(*cmp.Or(got.lastLife, &started))
		if errors.Is(got.err, errSilent) && !got.uncertain || got.busy {
			took = 0 // its connection is still being made, and the next attempt may get it. Or it has waited in a line, as the next may.
		}
		if ctx.Err() != nil || !e.mayGoOn(took) {
			return e.giveUp(cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrUnavailable, e.failure)))
		}
	}
}

// An effort is what the attempts at one request have come to so far.
type effort struct {
	request
	distance           *distance
	began, deadline    time.Time
	gateways, attempts int
	// strangers counts the attempts that met a certificate which is not the pool's.
	strangers int
	// refusals counts the last attempts in a row that surely failed, and not for lack of time.
	refusals int
	// rest is the least time that it last stayed away from a busy pool.
	rest time.Duration
	// excuses is how many more silent attempts it puts down to the crowd that a busy pool has told of.
	excuses int
	// written is what the download had when renewals was last zero.
	written  int64
	renewals int
	failure  error
	// uncertain means that the request changes the pool, and may have done so.
	uncertain bool
}

// left allows for the distance only until the pool has had its say.
func (e *effort) left() time.Duration {
	left := time.Until(e.deadline)
	switch {
	case e.refusals >= e.gateways:
		return left
	case e.distance.mayBeFar():
		return left + timeToConfirm
	}
	return left + e.distance.delay()
}

func (e *effort) silence() time.Duration {
	return min(quickSilence, max(e.left(), leastSilence))
}

// excusingSilence takes a silent attempt for a busy pool's if that has lately said so, or has served this client's other calls meanwhile.
// In a crowd, an attempt can run out of time before it has its connection. To give up then could leave a change in doubt.
func (e *effort) excusingSilence(got outcome, othersServed bool) outcome {
	_, noTunnel := errors.AsType[*pki.TunnelRefusal](got.err)
	_, refused := errors.AsType[*Error](got.err)
	switch {
	case got.stayAway > 0:
		e.excuses = excusesInACrowd
	case (noTunnel || refused) && !got.busy: // it has now said that it has no leader
		e.excuses = 0
	case errors.Is(got.err, errSilent) && !e.bulk && (othersServed || e.excuses > 0):
		e.excuses, got.busy, got.stayAway = e.excuses-1, true, firstRest
	}
	return got
}

func (c *Client) noteAnswer() {
	c.permit.spend()
	if c.calls.Load() > openingAtOnce {
		c.served.Store(new(time.Now()))
	}
}

// wasServedSince reports whether the leader has answered a call while the client had more of them than it opens connections at once.
func (c *Client) wasServedSince(since time.Time) bool {
	served := c.served.Load()
	return served != nil && served.After(since)
}

func (e *effort) record(gateway string, got outcome) {
	e.attempts++
	if errors.Is(got.err, pki.ErrUntrusted) || errors.Is(got.err, pki.ErrExpired) {
		e.strangers++
	}
	if e.refusals++; errors.Is(got.err, errSilent) || got.uncertain || got.busy {
		e.refusals = 0
	}
	// Silence says less than any failure before it.
	if e.failure == nil || !errors.Is(got.err, errSilent) {
		e.failure = fmt.Errorf("gateway %s: %w", gateway, got.err)
	}
	e.uncertain = e.uncertain || got.uncertain && e.method != http.MethodGet
	if e.bulk && got.uncertain {
		e.renew()
	}
	// The time that the leader had the request in hand is no time that the pool was unavailable. But a leader also shows life
	// for a moment as it loses its majority, and a read, which leaves nothing in doubt, must then refuse within five seconds.
	inHand := got.lastLife != nil && (e.method != http.MethodGet || got.lastLife.Sub(e.began) > quickSilence)
	if inHand && !got.busy && e.renewals < maxRenewals {
		e.deadline, e.renewals = got.lastLife.Add(patience), e.renewals+1
	}
}

// stayAway waits as a busy pool has asked, and twice as long each time. A random extra keeps a crowd from coming back together.
func (e *effort) stayAway(ctx context.Context, asked time.Duration) {
	if asked > 0 {
		e.rest = max(asked, min(2*e.rest, lastRest/2))
		wait.For(ctx, e.rest+rand.N(e.rest))
	} else {
		pause(ctx)
	}
	if time.Since(e.began) < busyPatience {
		e.deadline = time.Now().Add(patience)
	}
}

// leaveIfCrowded stays with a gateway if it is the leader that is busy. Another would only pass the same on, and may be frozen.
func (c *Client) leaveIfCrowded(gateway int64, busy error) {
	if refused, ok := errors.AsType[*Error](busy); !ok || refused.Status != http.StatusTooManyRequests {
		c.passOver(gateway)
	}
}

// renew lets a transfer that has outlasted patience ride out a fail-over, unless it keeps getting no further.
func (e *effort) renew() {
	if e.download != nil && e.download.written > e.written {
		e.written, e.renewals = e.download.written, 0
		// As long as a command that began when the last byte came.
		if fresh := e.download.lastByte.Add(patience); fresh.After(e.deadline) {
			e.deadline = fresh
		}
	}
	if e.renewals++; e.renewals <= maxRenewals && time.Until(e.deadline) < renewedPatience {
		e.deadline = time.Now().Add(renewedPatience)
	}
}

func (e *effort) mayGoOn(lastAttempt time.Duration) bool {
	left := e.left()
	if e.attempts >= e.gateways && left < leastSilence {
		return false // only a gateway that has not been tried is worth a late refusal
	}
	if e.uncertain || e.method == http.MethodGet || e.attempts < e.gateways {
		return left > 0 && (!e.once || !e.uncertain)
	}
	// An attempt that the deadline cut short would turn a sure refusal into an unknown outcome.
	return left > lastAttempt
}

func (e *effort) giveUp(err error) error {
	if e.uncertain {
		return &UnknownOutcomeError{Err: err}
	}
	return err
}

// settle judges a final answer by the attempts before it.
func (e *effort) settle(err error) error {
	refused, ok := errors.AsType[*Error](err)
	switch {
	case !ok || !e.uncertain:
		return err
	case e.removes && refused.Status == http.StatusNotFound:
		return nil
	case !refused.Decides():
		return e.giveUp(err) // it says nothing of the earlier attempts
	}
	return err
}

// passOver moves on from a gateway that failed, unless another call has done so.
func (c *Client) passOver(gateway int64) {
	c.gateway.CompareAndSwap(gateway, (gateway+1)%int64(len(c.config.Gateways)))
}

func pause(ctx context.Context) { wait.For(ctx, retryPause/2+rand.N(retryPause)) }
