package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A pacedFile is served at one step in each period, as by a gateway or by a cache.
type pacedFile struct {
	data   []byte
	period time.Duration
	sent   int
}

type pacedBody struct {
	*pacedFile
	ctx  context.Context
	rest io.Reader
}

func (b pacedBody) Read(p []byte) (int, error) {
	p = p[:min(len(p), 1024)]
	if !wait.For(b.ctx, b.period*time.Duration(len(p))/fetchStepBytes) {
		return 0, b.ctx.Err()
	}
	n, err := b.rest.Read(p)
	b.sent += n
	return n, err
}

func (f *pacedFile) FetchBlob(ctx context.Context, _ contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	return io.NopCloser(pacedBody{f, ctx, bytes.NewReader(f.data[offset:])}), int64(len(f.data)), nil
}

func (f *pacedFile) RoundTrip(r *http.Request) (*http.Response, error) {
	body, size, _ := f.FetchBlob(r.Context(), contract.Hash{}, 0)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: size, Body: body}, nil
}

// A lateCache begins each answer late, and passes on how much of that time the gateway took.
type lateCache struct {
	pacedFile
	late, fetchedIn time.Duration
}

func (c *lateCache) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(c.late)
	response, err := c.pacedFile.RoundTrip(r)
	response.Header = http.Header{wire.FetchedHeader: {c.fetchedIn.String()}}
	return response, err
}

func TestACacheIsNotBlamedForTheGatewaysOwnWait(t *testing.T) {
	plain, secret := noise(64<<10), wire.CacheSecret("secret")
	hash, sealed := contract.HashOf(plain), make([]byte, len(plain))
	secret.Stream(hash, 0).XORKeyStream(sealed, plain)
	for name, c := range map[string]struct {
		period, late, fetchedIn time.Duration
		stillUsed               bool
	}{
		"a cold gateway":                     {late: 10 * time.Second, fetchedIn: 10 * time.Second, stillUsed: true},
		"a cache that begins late":           {late: 10 * time.Second},
		"a slow cache with an old long wait": {period: 3 * time.Second, fetchedIn: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cache := &lateCache{pacedFile{data: sealed, period: c.period}, c.late, c.fetchedIn}
				office := &OfficeCache{url: "http://cache", client: &http.Client{Transport: cache}, log: slog.New(slog.DiscardHandler)}
				shard := Shard{Job: &Job{frame: &wire.Job{CacheSecret: secret}}, Blobs: &pacedFile{data: plain, period: time.Millisecond}, Office: office}
				for range 10 {
					d := download{path: filepath.Join(t.TempDir(), "part"), hash: hash, maxBytes: 1 << 20, reserve: func(uint64) error { return nil }}
					if err := d.run(t.Context(), origin{Shard: shard, turns: make(chan struct{}, 1)}); err != nil {
						t.Fatal(err)
					}
				}
				if office.usable() != c.stillUsed {
					t.Errorf("the cache is in use: %v", office.usable())
				}
			})
		})
	}
}

func TestASlowCacheIsGoneRoundOnlyIfTheGatewayIsFaster(t *testing.T) {
	plain, secret := noise(1<<20), wire.CacheSecret("secret")
	hash, sealed := contract.HashOf(plain), make([]byte, len(plain))
	secret.Stream(hash, 0).XORKeyStream(sealed, plain)
	for name, c := range map[string]struct {
		cache, gateway, within time.Duration
		mostFromGateway        int
		stillUsed              bool
	}{
		"a sound cache": {cache: time.Second / 2, gateway: time.Millisecond, within: time.Minute, stillUsed: true},
		"a sick cache":  {cache: 20 * time.Second, gateway: time.Millisecond, within: 2 * time.Minute, mostFromGateway: 2 << 20},
		"a thin link":   {cache: 20 * time.Second, gateway: 20 * time.Second, within: 25 * time.Minute, mostFromGateway: 1 << 17, stillUsed: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway, began := &pacedFile{data: plain, period: c.gateway}, time.Now()
				office := &OfficeCache{url: "http://cache", client: &http.Client{Transport: &pacedFile{data: sealed, period: c.cache}}, log: slog.New(slog.DiscardHandler)}
				d := download{path: filepath.Join(t.TempDir(), "part"), hash: hash, maxBytes: 1 << 20, reserve: func(uint64) error { return nil }}
				shard := Shard{Job: &Job{frame: &wire.Job{CacheSecret: secret}}, Blobs: gateway, Office: office}
				err := d.run(t.Context(), origin{Shard: shard, turns: make(chan struct{}, 1)})
				if err != nil || time.Since(began) > c.within || gateway.sent > c.mostFromGateway || office.usable() != c.stillUsed {
					t.Errorf("after %v: %v, with %d bytes from the gateway, and the cache in use: %v", time.Since(began), err, gateway.sent, office.usable())
				}
			})
		})
	}
}

func TestACacheThatIsSlowOverManyChunksIsGoneRoundOnlyIfTheGatewayIsFaster(t *testing.T) {
	const chunkBytes, chunks = 256 << 10, 128
	plain, secret := noise(chunkBytes), wire.CacheSecret("secret")
	hash, sealed := contract.HashOf(plain), make([]byte, len(plain))
	secret.Stream(hash, 0).XORKeyStream(sealed, plain)
	for name, c := range map[string]struct {
		cache, gateway, within time.Duration
		mostFromGateway        int
		stillUsed              bool
	}{
		"a sound cache": {cache: 60 * time.Millisecond, gateway: time.Millisecond, within: 3 * time.Minute, stillUsed: true},
		"a sick cache":  {cache: time.Second, gateway: time.Millisecond, within: 2 * time.Minute, mostFromGateway: chunks * chunkBytes},
		"a thin link":   {cache: time.Second, gateway: time.Second, within: 35 * time.Minute, mostFromGateway: chunkBytes / 2, stillUsed: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway, began, dir := &pacedFile{data: plain, period: c.gateway}, time.Now(), t.TempDir()
				office := &OfficeCache{url: "http://cache", client: &http.Client{Transport: &pacedFile{data: sealed, period: c.cache}}, log: slog.New(slog.DiscardHandler)}
				shard := Shard{Job: &Job{frame: &wire.Job{CacheSecret: secret}}, Blobs: gateway, Office: office}
				for range chunks {
					d := download{path: filepath.Join(dir, "part"), hash: hash, maxBytes: chunkBytes, reserve: func(uint64) error { return nil }}
					if err := errors.Join(d.run(t.Context(), origin{Shard: shard, turns: make(chan struct{}, 1)}), os.Remove(d.path)); err != nil {
						t.Fatal(err)
					}
				}
				if time.Since(began) > c.within || gateway.sent > c.mostFromGateway || office.usable() != c.stillUsed {
					t.Errorf("after %v, with %d bytes from the gateway, the cache is in use: %v", time.Since(began), gateway.sent, office.usable())
				}
			})
		})
	}
}
