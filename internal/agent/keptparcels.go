package agent

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

const (
	// requestWorthBytes is about how many bytes cost as much as a request. A parcel is fetched once the
	// requests for its files would have paid for it, so a shard that reads at random wastes at most that much on each.
	requestWorthBytes = 32 << 10
	// recentParcels is how many listings' reads a job counts, at 3 KiB each.
	recentParcels = 64
	// parcelRest is how long files come singly after a parcel has failed, as it does with a gateway or leader of 0.7.0.
	parcelRest = 30 * time.Second
)

// keptParcels decides when a job's small kept files come in parcels. The bytes are in the cache, like any other file's.
type keptParcels struct {
	recent   [recentParcels]atomic.Pointer[keptParcel]
	failedAt atomic.Pointer[time.Time]
}

type keptParcel struct {
	input   int
	address *KeptAddress
	key     contract.Hash
	bytes   uint64
	// misses counts the reads of its files that the cache could not serve.
	misses atomic.Uint64
}

// parcelOf returns the parcel that a small file is in.
func (f *jobFiles) parcelOf(ctx context.Context, input int, file uint64) (*keptParcel, error) {
	const apart = 13 // so that inputs which are read side by side do not share a place
	number := file / inputs.ListingFiles
	place := &f.parcels.recent[(number+apart*uint64(input))%recentParcels]
	if b := place.Load(); b != nil && b.input == input && b.address.Number == number {
		return b, nil
	}
	listing, err := f.ReadListing(ctx, input, number)
	if err != nil {
		return nil, err
	}
	files, err := inputs.CheckListing(f.kept[input], number, listing)
	if err != nil {
		return nil, err
	}
	address := &KeptAddress{Input: f.kept[input], KeptPart: inputs.ParcelOf(file), listed: files}
	b := &keptParcel{input: input, address: address, key: address.Key(inputs.KeptHandle(address.Input)), bytes: inputs.ParcelBytes(files)}
	place.Store(b)
	return b, nil
}

// openParcel returns a kept file's parcel and the file's offset in it, or nil if the file is to come by itself.
func (f *jobFiles) openParcel(ctx context.Context, input int, chunk inputs.Chunk) (_ *os.File, offset uint64) {
	if chunk.Size > inputs.MaxParcelFileBytes || f.cache.has(chunk.Hash) {
		return nil, 0
	}
	b, err := f.parcelOf(ctx, input, chunk.KeptFile())
	if err != nil || !f.cache.has(b.key) && !f.parcels.isWorthFetching(b, chunk.Size) {
		return nil, 0
	}
	ctx = context.WithValue(ctx, keptKey{}, b.address)
	parcel, err := f.cache.open(ctx, f.chunkOrigin(ctx), b.key, b.bytes)
	if err != nil && ctx.Err() == nil {
		f.parcels.failedAt.Store(new(time.Now()))
	}
	return parcel, inputs.ParcelBytes(b.address.listed[:chunk.KeptFile()%inputs.ListingFiles])
}

// isWorthFetching counts one more miss, of a file of that size.
func (k *keptParcels) isWorthFetching(b *keptParcel, fileBytes uint64) bool {
	if failedAt := k.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < parcelRest {
		return false
	}
	return b.bytes > fileBytes && b.misses.Add(1)*requestWorthBytes >= b.bytes
}
