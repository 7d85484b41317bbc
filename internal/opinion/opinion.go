// Package opinion has a leader's followers confirm what it is about to show, with few calls.
//
// One follower's agreement is enough. Those who ask at about the same time share a round, which goes to the follower that
// was quickest last time. Only if a round is contradicted does each ask for itself, so that one's fault refuses no other.
package opinion

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The next follower is asked if one has not agreed within secondAfter. The next round may then start too.
	secondAfter = 20 * time.Millisecond
	// claimsPerRound keeps a long list from holding up the short ones.
	claimsPerRound = 1024
)

// A Verdict is what one follower says of some claims.
type Verdict int

// A follower that is Silent has given no answer in time.
const (
	Silent Verdict = iota
	Agrees
	Differs
)

// A Panel is safe for concurrent use.
type Panel[Claim any] struct {
	// Followers returns the names of those that can have an opinion, in a slice that the panel may change.
	Followers func() []string
	// Ask must end by itself. It goes on after another follower has answered.
	Ask func(follower string, claims []Claim) Verdict

	quickest atomic.Pointer[string]

	mu   sync.Mutex
	next *round[Claim]
	// underWay is closed once the round after the last may start.
	underWay chan struct{}
}

// A round takes claims until it starts, so every claim is put to a follower after it was made.
type round[Claim any] struct {
	claims       []Claim
	ended        chan struct{}
	contradicted bool
}

// Contradicts reports whether a follower differs from the claims, and none agrees.
func (p *Panel[Claim]) Contradicts(claims []Claim) bool {
	if len(claims) == 0 {
		return false
	}
	if shared := p.join(claims); shared != nil {
		if <-shared.ended; !shared.contradicted {
			return false
		}
	}
	return p.askInTurn(claims)
}

// join returns nil if the next round has no room.
func (p *Panel[Claim]) join(claims []Claim) *round[Claim] {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next == nil {
		p.next = &round[Claim]{ended: make(chan struct{})}
		go p.run(p.next)
	}
	if len(p.next.claims)+len(claims) > claimsPerRound {
		return nil
	}
	p.next.claims = append(p.next.claims, claims...)
	return p.next
}

func (p *Panel[Claim]) run(r *round[Claim]) {
	defer close(r.ended)
	p.mu.Lock()
	earlier, mayFollow := p.underWay, make(chan struct{})
	p.underWay = mayFollow
	p.mu.Unlock()
	if earlier != nil {
		<-earlier
	}
	p.mu.Lock()
	p.next = nil
	p.mu.Unlock()
	letNextStart := sync.OnceFunc(func() { close(mayFollow) })
	defer letNextStart()
	defer time.AfterFunc(secondAfter, letNextStart).Stop()
	r.contradicted = len(r.claims) > 0 && p.askInTurn(r.claims)
}

func (p *Panel[Claim]) askInTurn(claims []Claim) (contradicted bool) {
	type answer struct {
		follower string
		verdict  Verdict
	}
	unasked := p.Followers()
	if quickest := p.quickest.Load(); quickest != nil && slices.Contains(unasked, *quickest) {
		unasked[slices.Index(unasked, *quickest)], unasked[0] = unasked[0], *quickest
	}
	answers := make(chan answer, len(unasked))
	for awaited := len(unasked); awaited > 0; {
		var impatient <-chan time.Time
		if len(unasked) > 0 {
			follower := unasked[0]
			go func() { answers <- answer{follower, p.Ask(follower, claims)} }()
			unasked, impatient = unasked[1:], time.After(secondAfter)
		}
		select {
		case <-impatient:
		case got := <-answers:
			if got.verdict == Agrees {
				p.quickest.Store(&got.follower)
				return false
			}
			awaited, contradicted = awaited-1, contradicted || got.verdict == Differs
		}
	}
	return contradicted
}
