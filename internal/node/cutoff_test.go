package node_test

import (
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// A lossy writer drops all once it is cut.
type lossy struct {
	net.Conn
	cut *atomic.Bool
}

func (l lossy) Write(p []byte) (int, error) {
	if l.cut.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

// relay passes connections on, until they go silent.
func relay(t *testing.T, from, to string) (cut *atomic.Bool) {
	cut, listener := new(atomic.Bool), must(net.Listen("tcp", from))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() { _, _ = io.Copy(lossy{far, cut}, near); far.Close() }()
		}
	}()
	return cut
}

// A follower takes half a second to learn that it is cut off.
func TestAFollowerThatHasJustBeenCutOffServesNoRevokedKeeper(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	config := p.config("c3")
	config.Coordinator.Listen = must(loopback.FreeAddress())
	cut := relay(t, p.Coordinators[2].Address, config.Coordinator.Listen)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = node.Run(t.Context(), config, p.log) })
	p.start("c1", "c2", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	operator, keeper := p.operator(0), p.identity(pki.Keeper, "k1", 0).DialTLS()
	p.eventually("another leads", func() bool {
		_, _ = operator.Drain(t.Context(), "c3") // its answer may be lost with its leadership
		return p.coordinator("c3").Role == "follower"
	})
	isServed := func() bool {
		status, _ := call(keeper, "GET https://"+config.Coordinator.Listen+objects.PathPrefix+"held")
		return status == http.StatusOK
	}
	p.eventually("the keeper was served", isServed)
	cut.Store(true)
	if must(operator.RevokeGateway(t.Context(), "k1")); isServed() {
		t.Error("the keeper was served after its revocation was confirmed")
	}
}
