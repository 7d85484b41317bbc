package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/opinion"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// OpinionPath is for [Coordinator.GiveOpinion]. Let only coordinators in. Its number must rise if what is in a [ledger.Gist] changes.
const OpinionPath = "/opinion/1"

const (
	// opinionPatience is how long an answer waits for a follower. After that it goes unconfirmed, so that a slow follower is no outage.
	opinionPatience = time.Second
	// opinionConnections bounds the sockets that a crowd of readers can open to each follower.
	opinionConnections = 32
)

// An Opinion is what one coordinator says of another's gists.
type Opinion struct {
	// Differs is the id of the first job or set that it has otherwise, or zero.
	Differs uint64
}

// GiveOpinion waits until this coordinator has come as far in the log as the gists are.
func (c *Coordinator) GiveOpinion(r *http.Request, gists []ledger.Gist) (answer Opinion, err error) {
	var needed uint64
	for _, gist := range gists {
		needed = max(needed, gist.Index)
	}
	if err := c.awaitApplied(r.Context(), needed); err != nil {
		return answer, err
	}
	return c.opinionInSteps(r.Context(), gists)
}

// opinionInSteps lets commands in between its steps, and ends once the leader no longer waits.
func (c *Coordinator) opinionInSteps(ctx context.Context, gists []ledger.Gist) (answer Opinion, err error) {
	const gistsAtOnce = 256 // since each may take a read of the store
	for some := range slices.Chunk(gists, gistsAtOnce) {
		if err := ctx.Err(); err != nil {
			return answer, err
		}
		if answer, err = c.opinionOf(some); err != nil || answer.Differs != 0 {
			break
		}
	}
	return answer, err
}

func (c *Coordinator) opinionOf(gists []ledger.Gist) (answer Opinion, err error) {
	c.mu.lockAhead()
	defer c.mu.unlockAhead()
	if err := c.core.ledger.Err(); err != nil {
		return answer, err
	}
	err = ledger.Reading(func() {
		if at := slices.IndexFunc(gists, c.core.ledger.Contradicts); at >= 0 {
			answer.Differs = gists[at].ID
			if set := c.core.ledger.TotalledSet(gists[at]); set != nil {
				set.ForgetTotals() // in case the fault is in those
			}
		}
	})
	return answer, err
}

// SecondOpinions returns what asks the other coordinators about what a leader is going to show. It has connections of its own.
// If one differs, the coordinators compare their states, which settles who is wrong.
func (c *Coordinator) SecondOpinions() *opinion.Panel[ledger.Gist] {
	peers := c.peers.WithAtMost(opinionConnections)
	ask := func(follower string, gists []ledger.Gist) opinion.Verdict {
		ctx, stop := context.WithTimeout(context.Background(), opinionPatience) // not the caller's, since a call that is cut off costs its connection
		defer stop()
		var answer Opinion
		switch err := peers.To(follower).Call(ctx, c.addressOf(follower)+OpinionPath, gists, &answer); {
		case err != nil:
			return opinion.Silent
		case answer.Differs == 0:
			return opinion.Agrees
		}
		c.CompareJob(answer.Differs)
		return opinion.Differs
	}
	return &opinion.Panel[ledger.Gist]{Followers: c.followersInStep, Ask: ask}
}

func (c *Coordinator) followersInStep() (names []string) {
	status := c.host.Status()
	for _, m := range status.Members {
		if m.Name != status.Name && m.Voter && m.Reachable && !m.Behind {
			names = append(names, m.Name)
		}
	}
	return names
}
