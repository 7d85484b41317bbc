package gateway

import (
	"net"
	"sync"
	"time"
)

const (
	// openingAtOnce keeps a crowd's handshakes from slowing the leader's answers.
	openingAtOnce = 4
	// crowdedOpening requests may wait for those, which even a busy leader serves well within a client's patience. Then only analysts with
	// under fewOpening get in, up to taggedOpening, and then only such addresses, up to mostOpening. So one flood shuts no other caller out.
	crowdedOpening, fewOpening, taggedOpening, mostOpening = 128, 4, 192, 256
)

// opening counts the requests that have yet to get a connection to the leader. It is safe for concurrent use.
type opening struct {
	mu         sync.Mutex
	requests   int
	byCaller   map[caller]int
	lastOpened time.Time
}

// A caller is an address, or one analyst there.
type caller struct {
	address, tag string
	isAnalyst    bool
}

// begin returns nil if the caller should come back later. It does not while no connection opens, since the pool is then out of reach, and not busy.
func (o *opening) begin(remote, tag string) (end func()) {
	address, _, _ := net.SplitHostPort(remote)
	machine, analyst := caller{address: address}, caller{address, tag, true}
	o.mu.Lock()
	defer o.mu.Unlock()
	hasRoom := o.requests < crowdedOpening ||
		o.requests < taggedOpening && o.byCaller[analyst] < fewOpening ||
		o.requests < mostOpening && o.byCaller[machine] < fewOpening
	if !hasRoom && time.Since(o.lastOpened) < time.Second {
		return nil
	}
	o.count(+1, machine, analyst)
	return sync.OnceFunc(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.count(-1, machine, analyst)
	})
}

func (o *opening) count(change int, callers ...caller) {
	if o.byCaller == nil {
		o.byCaller = map[caller]int{}
	}
	o.requests += change
	for _, c := range callers {
		if o.byCaller[c] += change; o.byCaller[c] == 0 {
			delete(o.byCaller, c)
		}
	}
}

func (o *opening) noteOpened() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lastOpened = time.Now()
}
