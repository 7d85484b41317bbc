package gateway

import (
	"net"
	"sync"
	"time"
)

const (
	// openingAtOnce keeps a crowd's handshakes from slowing the leader's answers.
	openingAtOnce = 4
	// crowdedOpening requests may wait for those, which even a busy leader serves well within a client's patience. Then only
	// addresses with under fewOpening get in, up to mostOpening. So one machine's flood shuts no other out.
	crowdedOpening, fewOpening, mostOpening = 128, 4, 256
)

// opening counts the requests that have yet to get a connection to the leader. It is safe for concurrent use.
type opening struct {
	mu         sync.Mutex
	requests   int
	byAddress  map[string]int
	lastOpened time.Time
}

// begin returns nil if the caller should come back later. It does not while no connection opens, since the pool is then out of reach, and not busy.
func (o *opening) begin(caller string) (end func()) {
	address, _, _ := net.SplitHostPort(caller)
	o.mu.Lock()
	defer o.mu.Unlock()
	isCrowded := o.requests >= mostOpening || o.requests >= crowdedOpening && o.byAddress[address] >= fewOpening
	if isCrowded && time.Since(o.lastOpened) < time.Second {
		return nil
	}
	o.count(address, +1)
	return sync.OnceFunc(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.count(address, -1)
	})
}

func (o *opening) count(address string, change int) {
	if o.byAddress == nil {
		o.byAddress = map[string]int{}
	}
	o.requests += change
	if o.byAddress[address] += change; o.byAddress[address] == 0 {
		delete(o.byAddress, address)
	}
}

func (o *opening) noteOpened() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lastOpened = time.Now()
}
