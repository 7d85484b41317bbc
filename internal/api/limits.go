package api

import (
	"context"
	"hash/maphash"
	"math/bits"
	"net"
	"net/http"
	"slices"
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
)

// limits keeps one caller from taking the leader's time from the rest. A flood
// of wrong tokens cannot lock out a token that has worked before.
type limits struct {
	seed      maphash.Seed
	addresses [addressBuckets]*rate.Limiter

	mu     sync.Mutex
	tokens map[contract.Hash]*rate.Limiter
}

func newLimits() *limits {
	l := &limits{seed: maphash.MakeSeed(), tokens: map[contract.Hash]*rate.Limiter{}}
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

// A request that reads a job's outputs holds them in memory until its answer has been made: about
// three times their encoded size, at its peak. So requests for large ones wait for their turns.
const (
	// readingBytes bounds the encoded size of all that is being read. One analyst may take half.
	readingBytes = 512 << 20
	// Outputs of under smallBytes never wait behind large ones.
	smallBytes = 1 << 20
	// Those of up to modestBytes do not either: while the room is full, they have asideBytes to themselves.
	modestBytes, asideBytes = 16 << 20, 64 << 20
)

type readingRoom struct {
	all, aside *semaphore.Weighted
	analysts   line
}

func newReadingRoom() *readingRoom {
	return &readingRoom{all: semaphore.NewWeighted(readingBytes), aside: semaphore.NewWeighted(asideBytes), analysts: line{each: readingBytes / 2}}
}

// enter waits until there is room for outputs of some size.
func (r *readingRoom) enter(ctx context.Context, analyst string, bytes int64) (leave func(), err error) {
	bytes = min(bytes, readingBytes/2)
	releaseOwn, err := r.analysts.take(ctx, analyst, bytes)
	if err != nil {
		return nil, err
	}
	room := r.all
	if !room.TryAcquire(bytes) {
		if bytes <= modestBytes {
			room = r.aside
		}
		if err := room.Acquire(ctx, bytes); err != nil {
			releaseOwn()
			return nil, err
		}
	}
	return func() { room.Release(bytes); releaseOwn() }, nil
}

// outputBytes returns the room that reading a job's outputs takes. A contract gives only the largest
// possible size, which is 64 MiB for any concat. A job that has ended knows what it stores.
func outputBytes(job snapshot) int64 {
	bytes := int64(reduce.MaxEncodedBytes(job.contract, reduce.Block{Level: uint8(bits.Len64(job.contract.Shards - 1))}))
	stored := int64(job.record.KeptBytes)
	if job.record.Result == nil || stored == 0 {
		return bytes
	}
	if slices.ContainsFunc(job.contract.Outputs, func(o contract.Output) bool { return o.Type == contract.I64 }) {
		stored *= contract.ValueBytes // a small integer is stored in one byte
	}
	return min(bytes, stored)
}

// reserveOutputs keeps room for a job's outputs until the call ends, or releases it.
func (s *server) reserveOutputs(c *call, job snapshot) (err error) {
	if bytes := outputBytes(job); bytes >= smallBytes && c.leaveRoom == nil {
		c.leaveRoom, err = s.reading.enter(c.Context(), c.account.Name, bytes)
	}
	return err
}

// awaitOutputs is [server.reserveOutputs] for a call that has sent nothing yet.
func (s *server) awaitOutputs(c *call, job snapshot) error {
	defer c.showLife()()
	return s.reserveOutputs(c, job)
}

func (c *call) releaseOutputs() {
	if c.leaveRoom != nil {
		c.leaveRoom()
		c.leaveRoom = nil
	}
}
