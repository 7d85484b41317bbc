package coordinator

import (
	"errors"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A thin link stays open, and its heartbeats arrive, but behind seconds of leases and votes. So each frame has its
// time of sending, which the gateway's next pulse gives back. A link is thin if none has come back within linkLag
// for thinAfter, while both its readers kept up. thinAfter outlasts [wire.LinkSilence], which deals with a dead link.
const linkLag, thinAfter = 2 * time.Second, wire.LinkSilence + time.Second

var errThinLinks = errors.New("this coordinator's links to the gateways cannot carry the fleet's leases and votes")

// linkHealth has the open links. It has a lock of its own, since the replica may not wait for the core's.
type linkHealth struct {
	began time.Time
	mu    sync.Mutex
	open  map[*Link]*linkState
}

type linkState struct {
	gateway, trouble string
	agents           int
	// soundAt is zero for a gateway of release 0.7.0, which sends no pulses.
	soundAt time.Time
}

func (s *linkState) isThin() bool { return !s.soundAt.IsZero() && time.Since(s.soundAt) > thinAfter }

func newLinkHealth() *linkHealth { return &linkHealth{began: time.Now(), open: map[*Link]*linkState{}} }

func (h *linkHealth) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (h *linkHealth) add(l *Link, gateway string) (remove func()) {
	h.locked(func() { h.open[l] = &linkState{gateway: gateway} })
	return func() { h.locked(func() { delete(h.open, l) }) }
}

// stamp returns the time for a frame that is about to be sent. It is never zero.
func (h *linkHealth) stamp(l *Link, agents int) uint64 {
	h.locked(func() {
		if s := h.open[l]; s != nil {
			s.agents = agents
		}
	})
	return uint64(time.Since(h.began).Milliseconds()) + 1
}

// hear takes the pulse of a frame, which most lack.
func (h *linkHealth) hear(l *Link, pulse *wire.Pulse, keepsUp bool) {
	h.locked(func() {
		s := h.open[l]
		if s == nil || pulse == nil && (keepsUp || s.soundAt.IsZero()) {
			return
		}
		if pulse != nil {
			s.trouble = pulse.Trouble
		}
		if echo := time.Duration(pulse.GetEchoMs()) * time.Millisecond; !keepsUp || echo == 0 || time.Since(h.began)-echo < linkLag {
			s.soundAt = time.Now()
		}
	})
}

func (h *linkHealth) count() (links int) {
	h.locked(func() { links = len(h.open) })
	return links
}

// failing is for [replica.Config.Failing]. It goes by the links that most agents are behind, or on a follower by most links.
func (h *linkHealth) failing() error {
	thinLead := 0
	h.locked(func() {
		for _, s := range h.open {
			if s.isThin() {
				thinLead += s.agents + 1
			} else {
				thinLead -= s.agents + 1
			}
		}
	})
	if thinLead > 0 {
		return errThinLinks
	}
	return nil
}

// GatewayTroubles returns the names of the gateways whose links are thin, and what others say is wrong with them.
func (c *Coordinator) GatewayTroubles() (thin []string, troubles map[string]string) {
	troubles = map[string]string{}
	c.links.locked(func() {
		for _, s := range c.links.open {
			if s.isThin() {
				thin = append(thin, s.gateway)
			} else if s.trouble != "" {
				troubles[s.gateway] = s.trouble
			}
		}
	})
	return thin, troubles
}
