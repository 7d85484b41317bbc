package gateway

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// listingRetry is the pause after a listing's indexes could not be fetched.
const listingRetry = 500 * time.Millisecond

// A listing is all that a job's agents may fetch: its kernel, whole inputs, indexes and
// chunks. Jobs with the same files and secret share one, since it can be large.
type listing struct {
	key    contract.Hash
	secret wire.CacheSecret
	// named has what the contract itself names. chunks may be read once listed is closed.
	named, chunks map[wire.CacheName]contract.Hash
	listed        chan struct{}
	// kept has the kept inputs by their handles, which are among the named.
	kept map[contract.Hash]contract.Input
	// newestJob is the one for which the cache keeps these files.
	newestJob atomic.Uint64

	// ctx ends when the listing is dropped: its last job has ended, or a ban has replaced its secret.
	ctx  context.Context
	drop context.CancelFunc

	// Guarded by Gateway.mu.
	jobs      int
	lastJob   uint64 // in whose name a kept input was fetched
	downloads map[*session]int
}

// blobsOf returns the files that a contract names.
func blobsOf(c *contract.Contract) []contract.Hash {
	hashes := []contract.Hash{c.Kernel}
	for _, input := range c.Inputs {
		if input.Kind != contract.Kept {
			hashes = append(hashes, input.Hash)
		}
	}
	return hashes
}

// holdListing returns a job's listing, until dropListing. The caller holds g.mu.
func (g *Gateway) holdListing(job uint64, c *contract.Contract, secret wire.CacheSecret) *listing {
	files := contract.Contract{Kernel: c.Kernel, Inputs: c.Inputs}
	key := contract.HashOf(append(files.Encode(), secret...))
	l := g.listings[key]
	if l == nil {
		ctx, drop := context.WithCancel(g.ctx)
		l = &listing{
			key: key, secret: secret, named: map[wire.CacheName]contract.Hash{}, kept: map[contract.Hash]contract.Input{},
			listed: make(chan struct{}), ctx: ctx, drop: drop, downloads: map[*session]int{},
		}
		for _, hash := range blobsOf(c) {
			l.named[secret.Name(hash)] = hash
		}
		for _, input := range c.Inputs {
			if input.Kind == contract.Kept {
				handle := inputs.KeptHandle(input)
				l.named[secret.Name(handle)], l.kept[handle] = handle, input
			}
		}
		g.listings[key] = l
		l.newestJob.Store(job)
		go g.listChunks(ctx, l, c)
		go g.prefetch(ctx, l, c) // the first agents will ask within a round trip
	}
	l.newestJob.Store(job)
	l.jobs++
	return l
}

func (g *Gateway) dropListing(l *listing) {
	l.jobs--
	if l.jobs == 0 {
		l.drop()
		delete(g.listings, l.key)
	}
}

// prefetch leaves chunks until they are asked for: a job may have more than the cache holds, and read few.
func (g *Gateway) prefetch(ctx context.Context, l *listing, c *contract.Contract) {
	for _, hash := range blobsOf(c) {
		file, err := g.cache.open(ctx, l.newestJob.Load(), hash)
		if err != nil {
			return // an agent's request tries again
		}
		file.Close()
	}
}

func (g *Gateway) listChunks(ctx context.Context, l *listing, c *contract.Contract) {
	defer close(l.listed)
	load := func(input contract.Input) ([]byte, error) {
		file, err := g.cache.open(ctx, l.newestJob.Load(), input.Hash)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.LimitReader(file, inputs.MaxIndexBytes+1))
	}
	indexes, err := inputs.LoadIndexes(c.Inputs, load)
	for err != nil && wait.For(ctx, listingRetry) {
		indexes, err = inputs.LoadIndexes(c.Inputs, load)
	}
	l.chunks = map[wire.CacheName]contract.Hash{}
	for _, index := range indexes {
		for _, chunk := range index.Chunks {
			l.chunks[l.secret.Name(chunk.Hash)] = chunk.Hash
		}
	}
}

// find returns the file with a name. If there is none, sure says whether there may yet be.
func (l *listing) find(name wire.CacheName) (hash contract.Hash, found, sure bool) {
	hash, found = l.named[name]
	if found {
		return hash, true, true
	}
	select {
	case <-l.listed:
		hash, found = l.chunks[name]
		return hash, found, true
	default:
		return hash, false, false
	}
}
