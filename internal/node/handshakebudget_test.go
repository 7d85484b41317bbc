package node

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestAFloodOfHandshakesGetsOnlyItsShareAndShutsNoOtherCallerOut(t *testing.T) {
	flood := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}
	for name, c := range map[string]struct {
		other     net.Addr
		floodTags time.Duration
	}{
		"another machine":                      {&net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}, 1},
		"another analyst at the same address":  {flood, 1},
		"another machine, beside made-up tags": {&net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}, 1 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			const each, lasts = time.Millisecond, 20 * time.Second
			b := newHandshakeBudget(1)
			for sharesABucket(b, flood, c.other) {
				b = newHandshakeBudget(1)
			}
			var taken time.Duration
			for i := range lasts / each {
				if tag := (i % c.floodTags).String(); b.allows(flood, tag) {
					b.charge(flood, tag, each)
					taken += each
				}
				if time.Sleep(each); i%500 == 0 {
					if !b.allows(c.other, "other") {
						t.Fatalf("%s is refused after %v", name, i*each)
					}
					b.charge(c.other, "other", each)
				}
			}
			if share := lasts / handshakeShare; taken < share-handshakeBurst || taken > share+2*handshakeBurst {
				t.Errorf("beside %s, the flood has taken %v of %v", name, taken, lasts)
			}
		})
	}
}

func sharesABucket(b *handshakeBudget, flood, other net.Addr) bool {
	floodsMachine, floodsAnalyst := b.debtsOf(flood, "0s")
	machine, analyst := b.debtsOf(other, "other")
	return analyst == floodsAnalyst || other != flood && machine == floodsMachine
}

func TestACrowdedGatewayTurnsAwayOnlyThoseWhoComeBackAndOnlyWhileItHasALeader(t *testing.T) {
	authority, _ := pki.NewAuthority()
	identity, err := authority.NewIdentity(pki.Gateway, "g1")
	if err != nil {
		t.Fatal(err)
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var led atomic.Bool
	spent := newHandshakeBudget(1)
	spent.all.add(time.Hour, handshakeShare)
	listener := listenTLS(inner, identity.PublicTLS(), spent, led.Load)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	for _, c := range []struct{ led, comesBack bool }{{true, true}, {true, false}, {false, true}} {
		led.Store(c.led)
		config := pki.ClientTLS(authority.Pin())
		if c.comesBack {
			config = pki.ComingBack(config, "ab")
		}
		conn, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		if turnedAway := c.led && c.comesBack; pki.IsCrowded(err) != turnedAway || err != nil && !turnedAway {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
