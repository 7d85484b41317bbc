// Package limit keeps one caller from taking the leader's time or memory from the rest.
package limit

import (
	"hash/maphash"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// tokenRate, in requests a second, lets one analyst wait on hundreds of jobs at once.
	tokenRate = 2000
	// addressRate is for browsers, and for tokens that have not yet proved good.
	addressRate = 200
	// addressBuckets bounds memory however many addresses call. Those that collide share a limit.
	addressBuckets = 1024
)

// Rates bound each caller's requests a second. A flood
// of wrong tokens cannot lock out a token that has worked before.
type Rates struct {
	seed      maphash.Seed
	addresses [addressBuckets]*rate.Limiter

	mu     sync.Mutex
	tokens map[contract.Hash]*rate.Limiter
}

// NewRates returns rates that know no token yet.
func NewRates() *Rates {
	l := &Rates{seed: maphash.MakeSeed(), tokens: map[contract.Hash]*rate.Limiter{}}
	for i := range l.addresses {
		l.addresses[i] = rate.NewLimiter(addressRate, addressRate)
	}
	return l
}

// Allow counts a request against its token if that has proved good, and otherwise against its address.
func (l *Rates) Allow(token contract.Hash, r *http.Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if limiter := l.tokens[token]; limiter != nil {
		return limiter.Allow()
	}
	return l.addresses[maphash.String(l.seed, addressOf(r))%addressBuckets].Allow()
}

// Know gives a token that has proved good a limit of its own.
func (l *Rates) Know(token contract.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tokens[token] == nil {
		l.tokens[token] = rate.NewLimiter(tokenRate, tokenRate)
	}
}

// Forget puts a token that has been revoked back under its address's limit.
func (l *Rates) Forget(token contract.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.tokens, token)
}

// addressOf returns the address that the gateway saw.
func addressOf(r *http.Request) string {
	if forwarded := r.Header.Get("X-Forwarded-For"); forwarded != "" {
		return forwarded[strings.LastIndex(forwarded, ",")+1:]
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}
