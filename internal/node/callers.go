package node

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// callers notes which keys other nodes show to a coordinator, and what they know of their pool. It is safe for concurrent use.
type callers struct {
	own client.NodeKeys

	mu    sync.Mutex
	heard map[[2]string]*caller // by name and role
	// memories are the last that each gateway and keeper has told of, by name.
	memories map[string]peer.Memory
	// dates are the last that each has told of, by name.
	dates map[string]replica.ClockReading
}

// A caller counts while it has a request open, as a link is, and for a moment after one, as between a keeper's greetings.
type caller struct {
	keys string
	open int
	last time.Time
}

func newCallers(name string, authority *pki.Authority) *callers {
	return &callers{own: client.NodeKeys{Name: name, Role: string(pki.Coordinator), Keys: authority.KeysID()}, heard: map[[2]string]*caller{}, memories: map[string]peer.Memory{},
		dates: map[string]replica.ClockReading{}}
}

func (c *callers) watch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := pki.PeerOf(r)
		// A gateway passes a stranger's headers on.
		if memory, told := peer.MemoryIn(r); told && r.Header.Get(gateway.PublicHeader) == "" {
			c.remember(from.Name, memory)
		}
		if date, told := peer.DateIn(r); told && from.Role != pki.Coordinator && r.Header.Get(gateway.PublicHeader) == "" {
			c.noteDate(from.Name, date)
		}
		who := [2]string{from.Name, string(from.Role)}
		c.count(who, pki.KeysIDOf(r.TLS), +1)
		defer c.count(who, "", -1)
		next.ServeHTTP(w, r)
	})
}

func (c *callers) count(who [2]string, keys string, change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := cmp.Or(c.heard[who], new(caller))
	c.heard[who] = was
	*was = caller{cmp.Or(keys, was.keys), was.open + change, time.Now()}
}

func (c *callers) remember(name string, memory peer.Memory) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memories[name] = memory
}

func (c *callers) remembered() map[string]peer.Memory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.memories)
}

func (c *callers) list() []client.NodeKeys {
	c.mu.Lock()
	defer c.mu.Unlock()
	nodes := []client.NodeKeys{c.own}
	for who, heard := range c.heard {
		if heard.open > 0 || time.Since(heard.last) < keeper.GreetingLife {
			nodes = append(nodes, client.NodeKeys{Name: who[0], Role: who[1], Keys: heard.keys})
		}
	}
	slices.SortStableFunc(nodes, func(a, b client.NodeKeys) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}
