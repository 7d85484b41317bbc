package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	dialTimeout = 5 * time.Second
	// Gateways are few, so they can afford to find a restarted coordinator quickly.
	firstRedial, lastRedial = 20 * time.Millisecond, 500 * time.Millisecond
	// corkBytes is how much of a batch goes to the kernel in one call.
	corkBytes = 256 << 10
)

// errSecondAddress means that the gateway reaches this coordinator under another address already.
var errSecondAddress = errors.New("already linked under another address")

type linkFailure struct {
	err error
	at  time.Duration
}

// dialAll keeps dialling the coordinators that are known, and no others. The caller holds g.mu.
func (g *Gateway) dialAll() {
	wanted := g.pool.Addresses()
	for address, stop := range g.dialers {
		if !slices.Contains(wanted, address) {
			stop()
			delete(g.dialers, address)
		}
	}
	for _, address := range wanted {
		if g.dialers[address] == nil {
			ctx, stop := context.WithCancel(g.ctx)
			g.dialers[address] = stop
			g.dialling.Go(func() { g.keepLink(ctx, address) })
		}
	}
}

// whyNoLeader tells a gateway that is lost from a pool that is down, as far as it can.
func (g *Gateway) whyNoLeader() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if clash := g.datesClash.Load(); len(g.links) == 0 && clash != nil && uptime()-clash.at < dialTimeout {
		return fmt.Sprintf("the gateway reaches no coordinator, since its clock or theirs is wrong: %v", clash.err)
	}
	if len(g.links) == 0 {
		return "the gateway finds no leader, as it reaches none of the coordinators that it knows of: they are down or cut off, " +
			"or were all replaced while it was away, and then its node.toml needs the new ones"
	}
	why := []string{"the pool has no leader: a majority of its coordinators is down or cut off"}
	for _, l := range slices.SortedFunc(maps.Values(g.links), func(a, b *link) int { return strings.Compare(a.name, b.name) }) {
		if refusal := g.pool.Check(l.timeline); l.leading && refusal != nil {
			return fmt.Sprintf("the gateway refuses %s, since %v", l.name, refusal)
		} else if reason := g.pool.WhyUnshown(l.address); reason != "" {
			return fmt.Sprintf("the gateway has no leader until %s has looked at its receipts and revocations: %s", l.name, reason)
		} else if l.why != "" {
			why = append(why, l.name+" says: "+l.why)
		}
	}
	return strings.Join(why, ". ")
}

// keepLink dials one address again and again until ctx ends.
func (g *Gateway) keepLink(ctx context.Context, address string) {
	pause, complained := firstRedial, false
	for {
		began := uptime()
		err := g.runLink(ctx, address)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, pki.ErrExpired) {
			g.datesClash.Store(&linkFailure{err, uptime()})
		}
		if uptime()-began > dialTimeout+wire.LinkHeartbeat {
			pause, complained = firstRedial, false
		}
		if !complained && !errors.Is(err, errSecondAddress) {
			g.log.Warn("no link to coordinator", "address", address, "error", err)
			complained = true
		}
		wait.For(ctx, pause/2+rand.N(pause/2))
		pause = min(2*pause, lastRedial)
	}
}

func (g *Gateway) runLink(ctx context.Context, address string) error {
	l := &link{address: address}
	l.ctx, l.close = context.WithCancelCause(ctx)
	defer l.close(nil)
	dialCtx, cancel := context.WithTimeout(l.ctx, dialTimeout)
	defer cancel()

	plain, err := new(net.Dialer).DialContext(dialCtx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(l.ctx, func() { plain.Close() })
	l.socket = &corkedConn{Conn: plain, buffer: bufio.NewWriterSize(plain, corkBytes)}
	secure := tls.Client(l.socket, g.config.Identity.DialTLS())
	if err := secure.HandshakeContext(dialCtx); err != nil {
		return err
	}
	certificate := secure.ConnectionState().PeerCertificates[0]
	key := string(certificate.RawSubjectPublicKeyInfo)
	if l.name = certificate.Subject.CommonName; !g.addLink(key, l) {
		return errSecondAddress
	}
	defer g.removeLink(key)

	transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secure, nil }}
	header := padding()
	maps.Copy(header, g.pool.Header())
	//nolint:bodyclose // Dial owns the body
	conn, response, err := socket.Dial(dialCtx, http.Client{Transport: transport}, "wss://"+address+wire.LinkPath, header)
	if err != nil {
		return cmp.Or(g.config.Identity.ExpiredFor(l.name, response), err)
	}
	l.conn = conn
	defer l.conn.HangUp()
	l.conn.SetReadLimit(wire.MaxLinkFrameBytes)
	go g.keepAlive(l)
	l.close(g.readLink(l))
	return context.Cause(l.ctx)
}
