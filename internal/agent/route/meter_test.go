package route

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllConnectionsShareTheRateAndAHeartbeatPassesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, transfers, each = 62_500, 40, 125_000
		var m meter
		m.LimitRate(rate)
		var all sync.WaitGroup
		carry := func(size int, upload bool) {
			near, far := net.Pipe()
			var from io.Writer = far
			var to io.Reader = meteredConn{near, &m}
			if upload {
				from, to = meteredConn{near, &m}, far
			}
			all.Go(func() { _, _ = from.Write(make([]byte, size)) })
			if _, err := io.ReadFull(to, make([]byte, size)); err != nil {
				t.Error(err)
			}
		}
		began := time.Now()
		for i := range transfers {
			all.Go(func() { carry(each, i%2 == 0) })
		}
		time.Sleep(10 * time.Second)
		if carry(30, false); time.Since(began) > 11*time.Second {
			t.Errorf("a heartbeat that came after 10 s was read after %v", time.Since(began))
		}
		all.Wait()
		if took, want := time.Since(began), transfers*each/rate*time.Second; (took-want).Abs() > time.Second/10 || m.Bytes() != transfers*each+30 {
			t.Errorf("%d bytes took %v, want %v", m.Bytes(), took, want)
		}
		m.LimitRate(0)
		began = time.Now()
		if carry(each, true); time.Since(began) > 0 {
			t.Error("the cap outlasts its end")
		}
	})
}
