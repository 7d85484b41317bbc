package api

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A client takes two seconds of silence for a frozen gateway. It then hangs up and sends its request again, which costs
// the leader two handshakes more, and leaves it in doubt about a change. So the leader sends interim answers, if they
// were asked for, while it has a request in hand.
const (
	lifeInterval = 400 * time.Millisecond
	// Waiting clients are many, so they get a sign only in each heldLifeInterval. One that can be told gets them still more seldom in a crowd.
	heldLifeInterval, longestLifeInterval = 1200 * time.Millisecond, 6 * time.Second
	// longestBusyLife lets silence tell of a request that hangs while the rest of the pool goes on.
	longestBusyLife = 3 * longestInLine
)

// showLife sends signs of life until stop is called. It is for work that is known to be long.
func (c *call) showLife() (stop func()) { return c.showLifeEvery(lifeInterval) }

func (c *call) showLifeEvery(interval time.Duration) (stop func()) {
	return c.showLifeIf(interval, func() bool { return true })
}

// showLifeWhileHeld is for a request that waits so long for its turn to get a report of progress.
func (c *call) showLifeWhileHeld(hold time.Duration) (stop func()) {
	interval, header := heldLifeInterval, c.response.Header()
	if c.Header.Get(client.LifeHeader) == client.LifeAsTold {
		interval = min(max(heldLifeInterval, (hold/3).Truncate(heldLifeInterval)), longestLifeInterval) // so that many share a timer's round
		header.Set(client.NextLifeHeader, strconv.FormatFloat(interval.Seconds(), 'f', -1, 64))
	}
	c.response.WriteHeader(http.StatusProcessing)
	stopSigns := c.showLifeEvery(interval)
	return func() {
		stopSigns()
		header.Del(client.NextLifeHeader)
	}
}

// showLifeWhileBusy is for a request that would be quick, but for the others ahead of it. It gives a sign only if the pool
// has got further since the last, so one that has lost its majority or its disk is still given up in time.
func (s *server) showLifeWhileBusy(c *call) (stop func()) {
	began, advanced := time.Now(), c.followProgress(s.logStatus, &s.lines.looks)
	return c.showLifeIf(lifeInterval, func() bool { return advanced() && time.Since(began) < longestBusyLife })
}

// sharedInRounds has the signs of life of one round share one status. Each would otherwise take the log's lock, and a crowd's would hold the log up.
func sharedInRounds(status func() replica.Status) func() replica.Status {
	const sharedFor = lifeInterval / 8
	var mu sync.Mutex
	var last replica.Status
	var until time.Time
	return func() replica.Status {
		mu.Lock()
		defer mu.Unlock()
		if !time.Now().Before(until) {
			last = status()
			until = time.Now().Add(sharedFor)
		}
		return last
	}
}

// followProgress returns what reports whether the work ahead of a call has got further since it last did.
func (c *call) followProgress(status func() replica.Status, looks *line) (advanced func() bool) {
	var last uint64
	advanced = func() bool {
		now, before := status(), last
		if last = now.Applied; c.Method != http.MethodGet {
			return last != before // a change is better waited for than left in doubt
		}
		// A read that only waits for slow followers is behind nobody, though the log may still creep on.
		awaitsFollowers := c.confirming.Load() && now.Applied >= now.Committed
		last += looks.served.Load()
		return last != before && !awaitsFollowers
	}
	advanced()
	return advanced
}

// showLifeIf asks lives after each interval. Until stop has returned, nothing else may use the response.
func (c *call) showLifeIf(interval time.Duration, lives func() bool) (stop func()) {
	if c.Header.Get(client.LifeHeader) == "" {
		return func() {}
	}
	var timer *time.Timer // guarded by c.signing, and nil once stopped
	c.signing.Lock()
	defer c.signing.Unlock()
	timer = time.AfterFunc(interval, func() {
		c.signing.Lock()
		defer c.signing.Unlock()
		if timer == nil {
			return
		}
		if lives() {
			c.response.WriteHeader(http.StatusProcessing)
		}
		timer.Reset(wait.NextRound(interval))
	})
	return sync.OnceFunc(func() {
		c.signing.Lock()
		defer c.signing.Unlock()
		timer.Stop()
		timer = nil
	})
}
