package node

import (
	"hash/maphash"
	"net"
	"sync"
	"time"
)

const (
	// Analysts' handshakes may take one part in handshakeShare of the processor, since each costs a gateway as much again on its way to the leader.
	handshakeShare = 4
	// Beyond that they may take handshakeBurst of each core at once. Then only analysts who have taken under addressBurst get in,
	// until the burst has doubled, and then only such addresses, until it has trebled. So one flood shuts no other caller out.
	handshakeBurst, addressBurst = 100 * time.Millisecond, 20 * time.Millisecond
	// An address's or an analyst's debt is paid off at one part in addressShare of a core. Those that collide in a bucket share it.
	addressShare, addressBuckets = 100, 1024
)

// A handshakeBudget keeps a crowd of analysts' commands from taking a gateway's time from its agents, and
// from the requests that are under way. It is safe for concurrent use.
type handshakeBudget struct {
	cores int
	seed  maphash.Seed

	mu        sync.Mutex
	all       debt
	byAddress [addressBuckets]debt
	byAnalyst [addressBuckets]debt
}

// A debt is when the time that was taken will have been paid off.
type debt time.Time

func (d *debt) owed(share int) time.Duration {
	return max(time.Until(time.Time(*d)), 0) / time.Duration(share)
}

func (d *debt) add(took time.Duration, share int) {
	*d = debt(time.Now().Add((d.owed(share) + took) * time.Duration(share)))
}

func newHandshakeBudget(cores int) *handshakeBudget {
	return &handshakeBudget{cores: cores, seed: maphash.MakeSeed()}
}

// debtsOf returns that of a caller's address, and that of the analyst there who shows a tag.
func (b *handshakeBudget) debtsOf(caller net.Addr, tag string) (machine, analyst *debt) {
	address, _, _ := net.SplitHostPort(caller.String())
	return &b.byAddress[maphash.String(b.seed, address)%addressBuckets], &b.byAnalyst[maphash.String(b.seed, address+" "+tag)%addressBuckets]
}

func (b *handshakeBudget) allows(caller net.Addr, tag string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := b.all.owed(handshakeShare)
	machine, analyst := b.debtsOf(caller, tag)
	return owed < handshakeBurst ||
		owed < 2*handshakeBurst && analyst.owed(addressShare) < addressBurst ||
		owed < 3*handshakeBurst && machine.owed(addressShare) < addressBurst
}

func (b *handshakeBudget) charge(caller net.Addr, tag string, took time.Duration) {
	took = min(took, addressBurst/4) // more than that was a pause of the process
	b.mu.Lock()
	defer b.mu.Unlock()
	b.all.add(took/time.Duration(b.cores), handshakeShare)
	machine, analyst := b.debtsOf(caller, tag)
	for _, own := range []*debt{machine, analyst} {
		if own.owed(addressShare) < 2*addressBurst { // so that a flood is soon forgotten
			own.add(took, addressShare)
		}
	}
}
