package api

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
	// maxUploads bounds one analyst's uploads under way, each of which holds buffers.
	maxUploads = 8
)

// limits keeps one caller from taking the leader's time from the rest. A flood
// of wrong tokens cannot lock out a token that has worked before.
type limits struct {
	seed      maphash.Seed
	addresses [addressBuckets]*rate.Limiter

	mu      sync.Mutex
	tokens  map[contract.Hash]*rate.Limiter
	uploads map[string]int
}

func newLimits() *limits {
	l := &limits{seed: maphash.MakeSeed(), tokens: map[contract.Hash]*rate.Limiter{}, uploads: map[string]int{}}
	for i := range l.addresses {
		l.addresses[i] = rate.NewLimiter(addressRate, addressRate)
	}
	return l
}

func (l *limits) allow(token contract.Hash, r *http.Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if limiter := l.tokens[token]; limiter != nil {
		return limiter.Allow()
	}
	return l.addresses[maphash.String(l.seed, addressOf(r))%addressBuckets].Allow()
}

// know gives a token that has proved good a limit of its own.
func (l *limits) know(token contract.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tokens[token] == nil {
		l.tokens[token] = rate.NewLimiter(tokenRate, tokenRate)
	}
}

// forget puts a token that has been revoked back under its address's limit.
func (l *limits) forget(token contract.Hash) {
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

// beginUpload reports whether the analyst may start an upload, which endUpload must then follow.
func (l *limits) beginUpload(analyst string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.uploads[analyst] >= maxUploads {
		return false
	}
	l.uploads[analyst]++
	return true
}

func (l *limits) endUpload(analyst string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uploads[analyst]--
}
