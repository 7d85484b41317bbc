package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The listings of kept inputs, their parcels, and their files of up to smallPartBytes, are cached in memory. A job may have millions of them.
const smallPartBytes, smallPartsBytes = 64 << 10, 32 << 20

var errNoSuchPart = errors.New("no running job has that part")

// openAsked opens the blob with a hash, or else a part of the kept input that has it as its handle. The key of its cipher comes from key.
func (g *Gateway) openAsked(ctx context.Context, l *listing, hash contract.Hash, partName string) (_ io.ReadSeekCloser, key contract.Hash, err error) {
	input, isKept := l.kept[hash]
	if !isKept && partName == "" {
		file, err := g.cache.open(ctx, l.newestJob.Load(), hash)
		return file, hash, err
	}
	part, ok := inputs.ParseKeptPart(partName, input.Source.Shards)
	if !ok {
		return nil, key, errNoSuchPart
	}
	file, err := keptInput{g, l, input}.open(ctx, part)
	return file, part.Key(hash), err
}

// A keptInput is the files that an earlier job kept, as one of a listing's inputs. The gateway checks all that it caches.
type keptInput struct {
	*Gateway
	of    *listing
	input contract.Input
}

type smallPart struct{ *bytes.Reader }

func (smallPart) Close() error { return nil }

func (k keptInput) open(ctx context.Context, part inputs.KeptPart) (io.ReadSeekCloser, error) {
	number := part.Number
	if !part.IsListing && !part.IsParcel {
		number /= inputs.ListingFiles
	}
	listing, err := k.small(ctx, inputs.KeptPart{IsListing: true, Number: number}, inputs.MaxListingBytes, func(data []byte) bool {
		_, err := inputs.CheckListing(k.input, number, data)
		return err == nil
	})
	if err != nil || part.IsListing {
		return smallPart{bytes.NewReader(listing)}, err
	}
	if part.IsParcel {
		return k.openParcel(ctx, part, listing)
	}
	want := (&contract.Decoder{Rest: listing[part.Number%inputs.ListingFiles*contract.DigestBytes:]}).Digest()
	if want.Size > smallPartBytes {
		return k.cache.openFrom(ctx, k.of.newestJob.Load(), want.Hash, func(_ contract.Hash, offset int64) (io.ReadCloser, int64, error) {
			return k.fetch(part, want.Size, offset)
		})
	}
	file, err := k.small(ctx, part, want.Size, func(data []byte) bool { return contract.DigestOf(data) == want })
	return smallPart{bytes.NewReader(file)}, err
}

// openParcel has none to give while the leader is of 0.7.0. The agent then asks for each file.
func (k keptInput) openParcel(ctx context.Context, part inputs.KeptPart, listing []byte) (io.ReadSeekCloser, error) {
	files, err := inputs.CheckListing(k.input, part.Number, listing)
	if err != nil {
		return nil, err
	}
	parcel, err := k.small(ctx, part, inputs.ParcelBytes(files), func(data []byte) bool { return inputs.IsParcelOf(files, data) })
	if errors.Is(err, errNotAtLeader) {
		err = errNoSuchPart
	}
	return smallPart{bytes.NewReader(parcel)}, err
}

func (k keptInput) small(ctx context.Context, part inputs.KeptPart, maxBytes uint64, isSound func([]byte) bool) ([]byte, error) {
	return k.smallParts.Get(ctx, part.Key(inputs.KeptHandle(k.input)), func() ([]byte, error) {
		body, size, err := k.fetch(part, maxBytes, 0)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		data := make([]byte, min(uint64(size), maxBytes))
		if _, err = io.ReadFull(body, data); err == nil && !isSound(data) {
			err = fmt.Errorf("the leader's %v of input %s is not the contract's", part, k.input.Name)
			k.log.Warn("cannot fetch a blob", "error", err)
		}
		return data, err
	})
}

func (k keptInput) fetch(part inputs.KeptPart, maxBytes uint64, offset int64) (io.ReadCloser, int64, error) {
	job, running := k.jobOf(k.of)
	if !running {
		return nil, 0, errNoSuchPart
	}
	return k.fetchFromLeader(fmt.Sprintf("%s%d/%s/%v?bytes=%d", wire.LinkKeptPath, job, k.input.Name, part, maxBytes), offset)
}

// jobOf returns any one of the jobs that share a listing.
func (g *Gateway) jobOf(l *listing) (id uint64, running bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if j := g.jobs[l.lastJob]; j != nil && j.files == l {
		return l.lastJob, true
	}
	for id, j := range g.jobs {
		if j.files == l {
			l.lastJob = id
			return id, true
		}
	}
	return 0, false
}
