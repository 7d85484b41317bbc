package api

import (
	"context"
	"hash/maphash"
	"math/bits"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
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

// A request that reads a job's outputs holds them in memory until it has been answered: about
// three times their encoded size, at its peak. So requests for large ones wait for their turns.
const (
	// readingBytes bounds the encoded size of all that is being read. One analyst may take half.
	readingBytes = 512 << 20
	// Outputs of under smallBytes never wait behind large ones.
	smallBytes = 1 << 20
)

type readingRoom struct {
	all      *semaphore.Weighted
	analysts sync.Map // of each one's name to a semaphore
}

// enter waits until there is room for outputs of some size.
func (r *readingRoom) enter(ctx context.Context, analyst string, bytes int64) (leave func(), err error) {
	bytes = min(bytes, readingBytes/2)
	stored, _ := r.analysts.LoadOrStore(analyst, semaphore.NewWeighted(readingBytes/2))
	own := stored.(*semaphore.Weighted)
	if err := own.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	if err := r.all.Acquire(ctx, bytes); err != nil {
		own.Release(bytes)
		return nil, err
	}
	return func() { r.all.Release(bytes); own.Release(bytes) }, nil
}

// reserveOutputs keeps room for a job's outputs until the call ends.
func (s *server) reserveOutputs(c *call, job snapshot) (err error) {
	bytes := int64(reduce.MaxEncodedBytes(job.contract, reduce.Block{Level: uint8(bits.Len64(job.contract.Shards - 1))}))
	if bytes < smallBytes || c.release != nil {
		return nil
	}
	defer c.showLife()()
	c.release, err = s.reading.enter(c.Context(), c.account.Name, bytes)
	return err
}
