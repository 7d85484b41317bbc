package gateway_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/gateway"
)

// A firewall lets no new connection in once it is shut, and keeps the open ones.
type firewall struct {
	net.Listener
	shut atomic.Bool
}

func (f *firewall) Accept() (net.Conn, error) {
	for {
		conn, err := f.Listener.Accept()
		if err != nil || !f.shut.Load() {
			return conn, err
		}
		conn.Close()
	}
}

func TestALinkEndsIfRequestsFailOnlyWithItsCoordinator(t *testing.T) {
	r, wall := newRig(t), &firewall{Listener: listen()}
	leader, follower := r.newCoordinatorAt("c1", wall), r.newCoordinator("c2")
	r.start(gateway.Config{}, leader, follower)
	l := receive(t, leader.links)
	receive(t, follower.links)
	l.lead(1)
	wall.shut.Store(true)
	response, err := r.http.Get("https://" + r.address + client.Prefix + "/pool")
	must(0, err)
	response.Body.Close()
	ended := make(chan bool, 1)
	go func() {
		for range l.frames {
		}
		ended <- true
	}()
	receive(t, ended)
}
