package replica

// A leader's work may all succeed, and yet be slow because it is far from the rest. It then gives way to one that the hellos show to be nearer.

const (
	// A leader is far if its round trip to a majority is twice another's, and farTicks more, for farLimit without a break.
	farTicks, farLimit = 3 * second / 20, 5 * second
	// A member that was far does not ask to lead for this long. If its successor is far too, it is the load that slows
	// a leader's links, and that one stays.
	farPause = 600 * second
)

// A misplacement counts the ticks for which a leader has been far.
type misplacement struct {
	far int64
	// loaded says that its distance is put down to its load, until that falls.
	loaded bool
}

// BeginTransfer is for one that may fill this member's uplink, and that a change of leader would break off.
func (h *Host) BeginTransfer() (end func()) {
	h.node.transfers.Add(1)
	return func() { h.node.transfers.Add(-1) }
}

func (n *Node) describeLinks(hello *Hello, to *peer) {
	hello.Reached, hello.Hindered, hello.TakesEntries, hello.Tick = n.reached(), !n.fitToLead(), n.takesEntries(), n.now
	if to.hello.Tick != 0 {
		hello.EchoTick = to.hello.Tick + n.now - to.heardAt
	}
	if hello.WasFar = n.now < n.farUntil; !hello.WasFar {
		hello.Distance = n.distance()
	}
}

func (n *Node) timeRoundTrip(p *peer) {
	if p.roundTrip = 0; n.present(p) && p.hello.EchoTick != 0 {
		p.roundTrip = max(n.now-p.hello.EchoTick, 1)
	}
}

// distance is the round trip to the nearest majority, or 0 if there is none.
func (n *Node) distance() (nearest int64) {
	for _, p := range n.peers {
		within := func(s Seat) bool {
			other := n.peerNamed(s.Name)
			return s.Name == n.cfg.Name || n.fellow(other, Fit) && other.roundTrip != 0 && other.roundTrip <= p.roundTrip
		}
		if p.roundTrip != 0 && (nearest == 0 || p.roundTrip < nearest) && n.newest.majority(within) {
			nearest = p.roundTrip
		}
	}
	return nearest
}

func (n *Node) tickPlacement() {
	m, distance := &n.office.misplacement, n.distance()
	far := n.someFellow(func(p *peer) bool {
		return p.hello.Distance != 0 && distance >= 2*p.hello.Distance+farTicks && (p.hello.Reached || !n.reached()) && n.maySucceed(p)
	})
	m.loaded = far && (m.loaded || n.someFellow(func(p *peer) bool { return p.hello.WasFar }))
	// The count rests during a transfer. It does not start again, or snapshots that keep failing would hide a real lag.
	if n.transfers.Load() == 0 && lasted(&m.far, far && !m.loaded) >= farLimit {
		n.farUntil = n.now + farPause
		n.abdicate("this coordinator's links lag far more than the others'")
	}
}
