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

func TestAFloodOfHandshakesGetsOnlyItsShareAndShutsNoOtherMachineOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, lasts = time.Millisecond, 20 * time.Second
		b, flood, other := newHandshakeBudget(1), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}
		for b.debtOf(flood) == b.debtOf(other) {
			other.IP[15]++
		}
		var taken time.Duration
		for i := range lasts / each {
			if b.allows(flood) {
				b.charge(flood, each)
				taken += each
			}
			if time.Sleep(each); i%500 == 0 {
				if !b.allows(other) {
					t.Fatalf("another machine is refused after %v", i*each)
				}
				b.charge(other, each)
			}
		}
		if share := lasts / handshakeShare; taken < share-handshakeBurst || taken > share+2*handshakeBurst {
			t.Errorf("the flood has taken %v of %v", taken, lasts)
		}
	})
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
			config = pki.ComingBack(config)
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
