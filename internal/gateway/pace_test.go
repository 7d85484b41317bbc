package gateway

import (
	"testing"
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
