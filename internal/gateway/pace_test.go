package gateway

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFastStartEarnsNoRightToStall(t *testing.T) {
	var p pace
	p.begin(0)
	p.end(1<<30, time.Second)
	p.begin(time.Hour) // the wait until now was not the peer's
	if lag := p.behind(time.Hour + time.Minute); lag != time.Minute {
		t.Errorf("after a minute's silence it is %v behind", lag)
	}
	p.end(60*minBytesPerSecond, time.Hour+time.Minute)
	if lag := p.behind(2 * time.Hour); lag != 0 {
		t.Errorf("after catching up it is %v behind", lag)
	}
}

func TestATunnelFallsBehindOnlyWhileNothingMovesEitherWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		e := &exchange{limits: new(newLimits())}
		tunnel := exchangeConn{near, e}
		go func() { _, _ = io.Copy(io.Discard, tunnel) }()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		for range 100 {
			time.Sleep(leastLag / 2)
			if lag := e.behind(uptime()); lag > leastLag {
				t.Fatalf("a download that moves is %v behind", lag)
			}
			_, _ = tunnel.Write(make([]byte, minBytesPerSecond))
		}
		if time.Sleep(time.Minute); e.behind(uptime()) != time.Minute {
			t.Errorf("after an idle minute it is %v behind", e.behind(uptime()))
		}
	})
}
