package agent

import (
	"context"
	"crypto/cipher"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// After a failure, the cache is left alone for restFactor times as long as that took, and
	// for at least twice as long as last time. So a dead cache costs a small share of the time.
	restFactor                            = 10
	shortestOfficeRest, longestOfficeRest = time.Second, 10 * time.Minute
)

// OfficeCache is an ordinary HTTP cache in front of the gateways, which the agent asks
// first. It sees only ciphertext, and what it sends is checked. Many agents may share one.
type OfficeCache struct {
	url    string
	client *http.Client
	log    *slog.Logger
	relay  relay

	mu       sync.Mutex
	failedAt time.Time
	rest     time.Duration
}

// NewOfficeCache returns the cache at a URL such as "http://cache.example.org:8080", or nil for none.
func NewOfficeCache(url string, transport *http.Transport, log *slog.Logger) *OfficeCache {
	if url == "" {
		return nil
	}
	return &OfficeCache{url: strings.TrimSuffix(url, "/"), client: newClient(transport), log: log}
}

func (o *OfficeCache) usable() bool {
	if o == nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Since(o.failedAt) >= o.rest
}

// judge notes how a download from the cache ended, and how long it took.
func (o *OfficeCache) judge(err error, took time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case time.Since(o.failedAt) < o.rest: // it began before the last failure
	case err == nil:
		o.rest = 0
	default:
		o.failedAt, o.rest = time.Now(), min(max(2*o.rest, restFactor*took, shortestOfficeRest), longestOfficeRest)
		o.log.Warn("fetching from the gateway instead of the cache", "cache", o.url, "for", o.rest.Round(time.Second), "error", err)
	}
}

type officeSource struct {
	*OfficeCache
	secret wire.CacheSecret
}

func (s officeSource) FetchBlob(ctx context.Context, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	return getEncrypted(ctx, s.client, s.url, Pass{Secret: s.secret, Kept: askedOf(ctx)}, hash, offset)
}

// getEncrypted is [get] for a file as gateways give it to caches.
func getEncrypted(ctx context.Context, client *http.Client, url string, pass Pass, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	known, suffix, key := pass.Kept.locate(hash)
	body, size, err := get(ctx, client, url+wire.CachePath+pass.Secret.Name(known).String()+suffix, "", offset)
	if err != nil {
		return nil, 0, err
	}
	body.Reader = cipher.StreamReader{S: pass.Secret.Stream(key, offset), R: body.Reader}
	return body, size, nil
}
