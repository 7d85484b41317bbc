package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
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
func (c *Coordinator) GiveOpinion(r *http.Request, gists []ledger.Gist) (opinion Opinion, err error) {
	var needed uint64
	for _, gist := range gists {
		needed = max(needed, gist.Index)
	}
	if err := c.awaitApplied(r.Context(), needed); err != nil {
		return opinion, err
	}
	return c.opinionInSteps(r.Context(), gists)
}

// opinionInSteps lets commands in between its steps, and ends once the leader no longer waits.
func (c *Coordinator) opinionInSteps(ctx context.Context, gists []ledger.Gist) (opinion Opinion, err error) {
	const gistsAtOnce = 256 // since each may take a read of the store
	for some := range slices.Chunk(gists, gistsAtOnce) {
		if err := ctx.Err(); err != nil {
			return opinion, err
		}
		if opinion, err = c.opinionOf(some); err != nil || opinion.Differs != 0 {
			break
		}
	}
	return opinion, err
}

func (c *Coordinator) opinionOf(gists []ledger.Gist) (opinion Opinion, err error) {
	c.mu.lockAhead()
	defer c.mu.unlockAhead()
	if err := c.core.ledger.Err(); err != nil {
		return opinion, err
	}
	err = ledger.Reading(func() {
		if at := slices.IndexFunc(gists, c.core.ledger.Contradicts); at >= 0 {
			opinion.Differs = gists[at].ID
			if set := c.core.ledger.TotalledSet(gists[at]); set != nil {
				set.ForgetTotals() // in case the fault is in those
			}
		}
	})
	return opinion, err
}

// SecondOpinions asks the other coordinators about what a leader is going to show.
type SecondOpinions struct {
	c     *Coordinator
	peers peer.Client
}

// SecondOpinions returns one with connections of its own.
func (c *Coordinator) SecondOpinions() SecondOpinions {
	return SecondOpinions{c, c.peers.WithAtMost(opinionConnections)}
}

// Contradict reports whether a follower has other gists, and none has these. The coordinators then compare their states, which settles who is wrong.
func (o SecondOpinions) Contradict(gists []ledger.Gist) (contradicted bool) {
	if len(gists) == 0 {
		return false
	}
	status := o.c.host.Status()
	followers := slices.DeleteFunc(slices.Clone(status.Members), func(m replica.Member) bool {
		return m.Name == status.Name || !m.Voter || !m.Reachable || m.Behind
	})
	opinions := make(chan *Opinion, len(followers))
	for _, m := range followers {
		go func() { opinions <- o.ask(m, gists) }()
	}
	for range followers {
		switch opinion := <-opinions; {
		case opinion == nil:
		case opinion.Differs == 0:
			return false
		default:
			o.c.CompareJob(opinion.Differs)
			contradicted = true
		}
	}
	return contradicted
}

// ask returns nil if no answer comes. It goes on after another follower has answered, since a call that is cut off costs its connection.
func (o SecondOpinions) ask(m replica.Member, gists []ledger.Gist) *Opinion {
	ctx, stop := context.WithTimeout(context.Background(), opinionPatience)
	defer stop()
	var opinion Opinion
	if o.peers.To(m.Name).Call(ctx, m.Address+OpinionPath, gists, &opinion) != nil {
		return nil
	}
	return &opinion
}
