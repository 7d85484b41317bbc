package coordinator

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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
	// A round asks the next follower if one has not agreed within secondAfter. The next round may then start too.
	secondAfter = 20 * time.Millisecond
	// gistsPerRound keeps a long list from holding up the short ones.
	gistsPerRound = 1024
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

// SecondOpinions asks the other coordinators about what a leader is going to show. Those who ask at about the same time
// share a round, which goes to one follower. Only if that disagrees does each ask all followers for itself.
type SecondOpinions struct {
	c     *Coordinator
	peers peer.Client
	// turn is held by the round that is under way. agreed is the follower that was last the first to agree.
	turn   sync.Mutex
	agreed atomic.Pointer[string]

	mu   sync.Mutex
	next *opinionRound
}

type opinionRound struct {
	gists        []ledger.Gist
	ended        chan struct{}
	contradicted bool
}

// SecondOpinions returns one with connections of its own.
func (c *Coordinator) SecondOpinions() *SecondOpinions {
	return &SecondOpinions{c: c, peers: c.peers.WithAtMost(opinionConnections)}
}

// Contradict reports whether a follower has other gists, and none has these. The coordinators then compare their states, which settles who is wrong.
func (o *SecondOpinions) Contradict(gists []ledger.Gist) bool {
	if len(gists) == 0 {
		return false
	}
	if round := o.join(gists); round != nil {
		if <-round.ended; !round.contradicted {
			return false
		}
	}
	return o.askInTurn(gists)
}

// join returns nil if the next round has no room.
func (o *SecondOpinions) join(gists []ledger.Gist) *opinionRound {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.next == nil {
		o.next = &opinionRound{ended: make(chan struct{})}
		go o.run(o.next)
	}
	if len(o.next.gists)+len(gists) > gistsPerRound {
		return nil
	}
	o.next.gists = append(o.next.gists, gists...)
	return o.next
}

func (o *SecondOpinions) run(round *opinionRound) {
	defer close(round.ended)
	o.turn.Lock()
	endTurn := sync.OnceFunc(o.turn.Unlock)
	defer endTurn()
	defer time.AfterFunc(secondAfter, endTurn).Stop()
	o.mu.Lock()
	o.next = nil
	o.mu.Unlock()
	round.contradicted = len(round.gists) > 0 && o.askInTurn(round.gists)
}

func (o *SecondOpinions) askInTurn(gists []ledger.Gist) (contradicted bool) {
	followers := o.followers()
	opinions, first := make(chan *Opinion, len(followers)), sync.Once{}
	for asked, awaited := 0, len(followers); awaited > 0; {
		var impatient <-chan time.Time
		if asked < len(followers) {
			m := followers[asked]
			go func() {
				opinion := o.ask(m, gists)
				if opinion != nil && opinion.Differs == 0 {
					first.Do(func() { o.agreed.Store(&m.Name) })
				}
				opinions <- opinion
			}()
			asked, impatient = asked+1, time.After(secondAfter)
		}
		select {
		case <-impatient:
		case opinion := <-opinions:
			if awaited--; opinion != nil && opinion.Differs == 0 {
				return false
			} else if opinion != nil {
				o.c.CompareJob(opinion.Differs)
				contradicted = true
			}
		}
	}
	return contradicted
}

// followers returns those that can have an opinion, and first the one that was last quickest.
func (o *SecondOpinions) followers() []replica.Member {
	status, last := o.c.host.Status(), o.agreed.Load()
	followers := slices.DeleteFunc(status.Members, func(m replica.Member) bool {
		return m.Name == status.Name || !m.Voter || !m.Reachable || m.Behind
	})
	if at := slices.IndexFunc(followers, func(m replica.Member) bool { return last != nil && m.Name == *last }); at > 0 {
		followers[0], followers[at] = followers[at], followers[0]
	}
	return followers
}

// ask returns nil if no answer comes. It goes on after another follower has answered, since a call that is cut off costs its connection.
func (o *SecondOpinions) ask(m replica.Member, gists []ledger.Gist) *Opinion {
	ctx, stop := context.WithTimeout(context.Background(), opinionPatience)
	defer stop()
	var opinion Opinion
	if o.peers.To(m.Name).Call(ctx, m.Address+OpinionPath, gists, &opinion) != nil {
		return nil
	}
	return &opinion
}
