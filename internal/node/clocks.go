package node

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const (
	// Gateways and keepers call the leader every second, so an older date than dateLife is that of one which has stopped.
	dateLife = 5 * time.Second
	// datePatience is how long a frozen coordinator may hold up a diagnosis.
	datePatience = 500 * time.Millisecond
)

func (c *callers) noteDate(name string, date time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dates[name] = replica.ClockReading{Said: date, HeardAt: time.Now()}
}

// clocks is for [api.Options.Clocks]. A coordinator whose clock is months out is silent, since its certificate or all others' seem expired.
func (c *callers) clocks(identity *pki.Identity) func(context.Context, []replica.Member) map[string]replica.ClockReading {
	transport := &http.Transport{TLSClientConfig: identity.AskDateTLS(), DisableKeepAlives: true}
	return func(ctx context.Context, silent []replica.Member) map[string]replica.ClockReading {
		var asking sync.WaitGroup
		for _, m := range silent {
			asking.Go(func() {
				if name, date, err := askDate(ctx, transport, m.Address); err == nil {
					c.noteDate(name, date)
				}
			})
		}
		asking.Wait()
		c.mu.Lock()
		defer c.mu.Unlock()
		maps.DeleteFunc(c.dates, func(_ string, reading replica.ClockReading) bool { return time.Since(reading.HeardAt) > dateLife })
		return maps.Clone(c.dates)
	}
}

// askDate needs no path of its own, since every answer has a date.
func askDate(ctx context.Context, transport http.RoundTripper, address string) (name string, date time.Time, err error) {
	ctx, stop := context.WithTimeout(ctx, datePatience)
	defer stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/", nil)
	if err != nil {
		return "", date, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", date, err
	}
	defer response.Body.Close()
	date, err = http.ParseTime(response.Header.Get("Date"))
	return response.TLS.PeerCertificates[0].Subject.CommonName, date, err
}
