package gateway

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A frame costs a token, and one more for each answer, released lease and bytesPerToken.
const (
	bytesPerToken = 16 << 10
	// progressPerToken lets an agent with every slot busy pause without debt.
	progressPerToken = 8
	// tokensPerLease pays for an answer in a frame of its own, with room to spare.
	tokensPerLease = 4 + wire.InlineValueBytes/bytesPerToken
	// freeTokensPerSecond pay for heartbeats and changes of capacity.
	freeTokensPerSecond = 100
	freeTokens          = 200
	// maxTokens bounds what an agent can save up for a burst: all its leases, and maxAskedBytes of large values.
	maxTokens     = tokensPerLease*wire.MaxHeld + maxAskedBytes/bytesPerToken
	maxAskedBytes = 256 << 20
)

// An allowance limits what an agent may send. No fixed rate suits both a laptop
// and 256 cores on empty shards, so the leases that the pool hands out pay for
// their answers. An honest agent is never slowed, and a flood gets a trickle.
type allowance struct {
	tokens float64
	asOf   time.Duration
}

func newAllowance(now time.Duration) allowance { return allowance{freeTokens, now} }

func (a *allowance) grant(tokens int) { a.tokens = min(a.tokens+float64(tokens), maxTokens) }

// spend returns how long the agent must wait to be out of debt.
func (a *allowance) spend(tokens int, now time.Duration) time.Duration {
	if a.tokens < freeTokens {
		a.tokens = min(a.tokens+(now-a.asOf).Seconds()*freeTokensPerSecond, freeTokens)
	}
	a.tokens, a.asOf = a.tokens-float64(tokens), now
	return time.Duration(max(-a.tokens, 0) / freeTokensPerSecond * float64(time.Second))
}
