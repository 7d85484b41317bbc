package gateway

import (
	"context"
	"crypto/cipher"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// A cache may ask this gateway for a job that its agent heard of from another, a moment
	// sooner. So an unknown name is looked for again, for newsPatience, or for listingPatience
	// while some job's chunks are still being listed.
	newsPatience, listingPatience = time.Second, 15 * time.Second
	lookAgain                     = 100 * time.Millisecond
)

// serveCached gives a running job's file, encrypted, to anyone who knows its name.
// That takes the job's secret, or being the cache of an agent that has it.
func (g *Gateway) serveCached(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	name, err := contract.ParseHash(r.PathValue("name"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	e, r := g.newExchange(w, r)
	defer e.finish()
	began := time.Now()
	hash, l := g.awaitCached(r.Context(), wire.CacheName(name))
	if l == nil || l.secret == nil {
		g.denyBlob(e, http.StatusNotFound)
		return
	}
	if !g.cachedDownloads.take(e, g.limits.cachedDownloads) {
		refuseBlob(e, "the gateway has too many downloads under way")
		return
	}
	defer g.cachedDownloads.leave(e)
	defer context.AfterFunc(l.ctx, e.abort)()
	file, key, err := g.openAsked(r.Context(), l, hash, r.PathValue("part"))
	if errors.Is(err, errNoSuchPart) {
		g.denyBlob(e, http.StatusNotFound)
		return
	} else if err != nil {
		refuseBlob(e, "the gateway cannot get this file now")
		return
	}
	defer file.Close()
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	w.Header().Set(wire.FetchedHeader, time.Since(began).Round(time.Millisecond).String())
	g.sendBlob(e, r, contract.Hash(l.secret.Name(key)), &encrypted{plain: file, secret: l.secret, hash: key, stream: l.secret.Stream(key, 0)})
}

// awaitCached returns no listing if no running job has a file of that name.
func (g *Gateway) awaitCached(ctx context.Context, name wire.CacheName) (contract.Hash, *listing) {
	for began := time.Now(); ; {
		g.mu.Lock()
		listings := slices.Collect(maps.Values(g.listings))
		g.mu.Unlock()
		patience := newsPatience
		for _, l := range listings {
			switch hash, found, sure := l.find(name); {
			case found:
				return hash, l
			case !sure:
				patience = listingPatience
			}
		}
		if time.Since(began) > patience || g.isCutOff() || !wait.For(ctx, lookAgain) {
			return contract.Hash{}, nil
		}
	}
}

// encrypted is a file as a cache sees it.
type encrypted struct {
	plain  io.ReadSeeker
	secret wire.CacheSecret
	hash   contract.Hash
	stream cipher.Stream
}

func (e *encrypted) Read(p []byte) (int, error) {
	return cipher.StreamReader{S: e.stream, R: e.plain}.Read(p)
}

func (e *encrypted) Seek(offset int64, whence int) (int64, error) {
	offset, err := e.plain.Seek(offset, whence)
	e.stream = e.secret.Stream(e.hash, offset)
	return offset, err
}
