package agent

import (
	"context"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// A KeptAddress finds a part of the files that an earlier job kept, since the pool has no index of their hashes.
type KeptAddress struct {
	Input contract.Input
	inputs.KeptPart
	// listed has the files of a parcel's listing.
	listed []contract.Digest
}

type keptKey struct{}

// asking returns a context whose downloads, from any source, are of one part of a kept input.
func asking(ctx context.Context, input contract.Input, part inputs.KeptPart) context.Context {
	return context.WithValue(ctx, keptKey{}, &KeptAddress{Input: input, KeptPart: part})
}

// askedOf returns nil for a download by hash.
func askedOf(ctx context.Context) *KeptAddress {
	address, _ := ctx.Value(keptKey{}).(*KeptAddress)
	return address
}

// locate returns the hash and the end of the path by which a gateway knows a file, and the hash that its cipher's key comes from.
func (a *KeptAddress) locate(hash contract.Hash) (known contract.Hash, suffix string, key contract.Hash) {
	if a == nil {
		return hash, "", hash
	}
	handle := inputs.KeptHandle(a.Input)
	return handle, "/" + a.String(), a.Key(handle)
}

// readListing fails with errWrongHash unless it proves itself.
func (a *KeptAddress) readListing(file io.Reader) ([]byte, error) {
	listing, err := io.ReadAll(io.LimitReader(file, inputs.MaxListingBytes))
	if _, wrong := inputs.CheckListing(a.Input, a.Number, listing); err == nil && wrong != nil {
		err = errWrongHash
	}
	return listing, err
}

func (a *KeptAddress) isParcel() bool { return a != nil && a.IsParcel }

// checkParcel fails with errWrongHash unless each of its files has its hash.
func (a *KeptAddress) checkParcel(file io.Reader) error {
	parcel, err := io.ReadAll(io.LimitReader(file, int64(inputs.ParcelBytes(a.listed))+1))
	if err == nil && !inputs.IsParcelOf(a.listed, parcel) {
		err = errWrongHash
	}
	return err
}

func (f *jobFiles) ReadListing(ctx context.Context, input int, number uint64) ([]byte, error) {
	ctx = asking(ctx, f.kept[input], inputs.KeptPart{IsListing: true, Number: number})
	_, _, key := askedOf(ctx).locate(contract.Hash{})
	for range 2 {
		file, err := f.cache.open(ctx, f.origin(ctx), key, inputs.MaxListingBytes)
		if err != nil {
			return nil, err
		}
		listing, err := askedOf(ctx).readListing(file)
		if file.Close(); err == nil {
			return listing, nil
		}
		f.cache.discard(key)
	}
	return nil, fmt.Errorf("the disk does not keep %.12s as it was written", key)
}
