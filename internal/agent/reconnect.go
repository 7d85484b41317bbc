package agent

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// firstRetry spreads a dead gateway's agents over a moment that costs a job little.
	firstRetry = 300 * time.Millisecond
	// longestRetry brings a whole fleet back soon after a long outage.
	longestRetry = 16 * time.Second
	// refusedRetry is the wait after a refusal that only a person can lift.
	refusedRetry = 5 * time.Minute
	// provenAfter is how long a connection must work before the wait starts over.
	// A gateway that welcomes agents and then drops them is still failing.
	provenAfter = 2 * time.Second
	// A connection that goes silent within steadyAfter counts among the early silences.
	steadyAfter, maxEarlySilences = 20 * time.Second, 4
	// An attempt that fails only after slowFailure has met a crowd, or a frozen gateway. After freeSlowFailures of those, with no steady
	// connection between, an agent rests before each: for firstRest, and twice as long each time, up to longestRest and as much again.
	slowFailure, freeSlowFailures, firstRest, longestRest = 3 * time.Second, 2, 4 * time.Second, time.Minute
)

// Refusal is the pool's reason for turning an agent away.
type Refusal struct {
	Reason     wire.Refusal_Reason
	Message    string
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return "the pool refused this agent: " + r.Message }

// Lasting reports whether the refusal stands until a person acts.
func (r *Refusal) Lasting() bool {
	switch r.Reason {
	case wire.Refusal_REASON_TOO_OLD, wire.Refusal_REASON_NOT_INVITED, wire.Refusal_REASON_BANNED:
		return true
	default:
		return false
	}
}

// stayConnected tries the gateways in turn, from its home, until ctx ends.
func (a *Agent) stayConnected(ctx context.Context) {
	gateways := a.config.Gateways
	order := rand.Perm(len(gateways)) // or a dead gateway's agents would all move to its neighbour
	home := home{gateway: gateways[order[0]], leftAt: time.Now()}
	var waits backoff
	var crowd crowding
	for next, unreached := 0, 0; ; {
		gateway := gateways[order[next%len(order)]]
		began := time.Now()
		worked, err := a.visit(ctx, gateway, &home)
		if ctx.Err() != nil {
			return
		}
		if worked >= steadyAfter {
			crowd = crowding{}
		}
		if errors.Is(err, errGoingHome) {
			next, unreached, waits = 0, 0, backoff{}
			continue
		}
		a.config.OnLink(Link{Gateway: gateway, Err: err})
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == wire.Refusal_REASON_BANNED {
			a.dropAllJobs()
		}
		if a.dropRefusedInvitation(err) {
			continue
		}
		if !wait.For(ctx, crowd.restAfter(time.Since(began), worked, err)) {
			return
		}
		if worked >= steadyAfter<<a.earlySilences {
			a.earlySilences = 0
		} else if worked > 0 && errors.Is(err, errSilent) {
			a.earlySilences = min(a.earlySilences+1, maxEarlySilences)
		}
		switch {
		case errors.As(err, new(dialError)):
			if unreached++; unreached < len(order) {
				next++
				continue
			}
			next = 0 // so that a fleet lands at home when its gateways come back together
		case worked >= provenAfter && errors.Is(err, errLost):
			// One that only hung up may be back, and otherwise refuses at once.
		default:
			next++
		}
		if unreached = 0; !wait.For(ctx, waits.after(worked, err)) {
			return
		}
	}
}

// dropAllJobs is for a banned agent, which will never hear that a job was deleted. Its running shards would save themselves again.
func (a *Agent) dropAllJobs() {
	a.mu.Lock()
	for _, l := range slices.Backward(a.unfinished) {
		a.forget(l)
	}
	a.mu.Unlock()
	if cache := a.config.Cache; cache != nil {
		for _, job := range cache.SomeCachedJobs(math.MaxInt) {
			cache.DropJob(job)
		}
	}
}

// dropRefusedInvitation keeps a group's stale invitation from shutting a member out.
func (a *Agent) dropRefusedInvitation(err error) (dropped bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	refusal, ok := errors.AsType[*Refusal](err)
	if dropped = ok && refusal.Reason == wire.Refusal_REASON_NOT_INVITED && a.config.Member && a.config.Invitation != nil; dropped {
		a.config.Invitation = nil
	}
	return dropped
}

// backoff gives the waits between attempts to connect.
type backoff struct{ last time.Duration }

// after returns the wait that follows a connection which worked for a time and ended with err.
func (b *backoff) after(worked time.Duration, err error) time.Duration {
	if worked >= provenAfter {
		b.last = 0
	}
	wait := rand.N(firstRetry)
	if b.last > 0 {
		wait = spread(b.last)
	}
	b.last = min(max(2*b.last, firstRetry), longestRetry/2)

	refusal, refused := errors.AsType[*Refusal](err)
	switch {
	case refused && refusal.RetryAfter > 0:
		return max(wait, spread(refusal.RetryAfter))
	case refused && refusal.Lasting():
		return spread(refusedRetry)
	}
	return wait
}

// crowding keeps a fleet's handshakes from being the very load that makes them fail. A gateway that is down refuses at once,
// and costs nobody anything. But on a full network every attempt takes its share, and without a rest the fleet never gets back.
type crowding struct{ slowFailures int }

// restAfter is for an attempt that took a time, and worked for a part of it.
func (c *crowding) restAfter(took, worked time.Duration, err error) time.Duration {
	const mostDoublings = 8
	hasTimedOut := errors.Is(err, errSilent) || worked == 0 && took >= slowFailure && !errors.As(err, new(*Refusal))
	if !hasTimedOut {
		return 0
	}
	if c.slowFailures++; c.slowFailures <= freeSlowFailures {
		return 0
	}
	return spread(min(firstRest<<min(c.slowFailures-freeSlowFailures-1, mostDoublings), longestRest))
}

// spread returns a random time from least to twice that, so that agents do not come back together.
func spread(least time.Duration) time.Duration { return least + rand.N(least) }

// longestHomeWait keeps a gateway that is gone for good from being asked often.
const longestHomeWait = 10 * time.Minute

var errGoingHome = errors.New("the agent's home gateway is ready again")

// A home is the gateway that an agent goes back to. Otherwise restarts would
// gather a fleet on one gateway, whose silence would then stop it all.
type home struct {
	gateway string
	leftAt  time.Time // when it last worked
}

// visit is [Agent.converse], but away from home it ends with errGoingHome once the home is ready.
func (a *Agent) visit(ctx context.Context, gateway string, h *home) (worked time.Duration, err error) {
	if gateway == h.gateway {
		if worked, err = a.converse(ctx, gateway); worked > 0 {
			h.leftAt = time.Now()
		}
		return worked, err
	}
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	go h.await(ctx, a.config.Dialer, leave)
	worked, err = a.converse(ctx, gateway)
	return worked, cmp.Or(context.Cause(ctx), err)
}

// await calls leave once the home is ready. The longer the agent has been away, the less often it asks.
func (h home) await(ctx context.Context, dialer Dialer, leave context.CancelCauseFunc) {
	for wait.For(ctx, rand.N(min(max(time.Since(h.leftAt), longestRetry), longestHomeWait))) {
		asking, cancel := context.WithTimeout(ctx, patience)
		if dialer.Ready(asking, h.gateway) {
			leave(errGoingHome)
		}
		cancel()
	}
}
