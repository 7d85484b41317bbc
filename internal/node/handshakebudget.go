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
	// Beyond that they may take handshakeBurst of each core at once. Then only addresses that have taken under
	// addressBurst get in, until the burst has doubled. So one machine's flood shuts no other out.
	handshakeBurst, addressBurst = 100 * time.Millisecond, 20 * time.Millisecond
	// An address's debt is paid off at one part in addressShare of a core. Those that collide in a bucket share it.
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

func (b *handshakeBudget) debtOf(caller net.Addr) *debt {
	address, _, _ := net.SplitHostPort(caller.String())
	return &b.byAddress[maphash.String(b.seed, address)%addressBuckets]
}

func (b *handshakeBudget) allows(caller net.Addr) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := b.all.owed(handshakeShare)
	return owed < handshakeBurst || owed < 2*handshakeBurst && b.debtOf(caller).owed(addressShare) < addressBurst
}

func (b *handshakeBudget) charge(caller net.Addr, took time.Duration) {
	took = min(took, addressBurst/4) // more than that was a pause of the process
	b.mu.Lock()
	defer b.mu.Unlock()
	b.all.add(took/time.Duration(b.cores), handshakeShare)
	if own := b.debtOf(caller); own.owed(addressShare) < 2*addressBurst { // so that a flood is soon forgotten
		own.add(took, addressShare)
	}
}
