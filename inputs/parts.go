package inputs

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// A KeptPart is what a machine fetches of a kept input at once: one file, one listing, or one listing's parcel.
type KeptPart struct {
	IsListing bool
	Number    uint64
	IsParcel  bool
}

// ParcelOf returns the parcel that a file is in, if the file is small.
func ParcelOf(file uint64) KeptPart { return KeptPart{IsParcel: true, Number: file / ListingFiles} }

func (p KeptPart) String() string {
	if p.IsListing {
		return fmt.Sprint("listing-", p.Number)
	}
	if p.IsParcel {
		return fmt.Sprint("parcel-", p.Number)
	}
	return fmt.Sprint("file-", p.Number)
}

// ParseKeptPart reads the name of a part that so many files have.
func ParseKeptPart(name string, files uint64) (p KeptPart, ok bool) {
	kind, digits, _ := strings.Cut(name, "-")
	p.Number, _ = strconv.ParseUint(digits, 10, 64)
	p.IsListing, p.IsParcel = kind == "listing", kind == "parcel"
	if p.IsListing || p.IsParcel {
		files = Listings(files)
	}
	return p, p.String() == name && p.Number < files
}

// KeptHandle names a kept input's files in requests, whatever their job calls them. It is the hash of no file.
func KeptHandle(input contract.Input) contract.Hash {
	e := contract.Encoder("tidepool/3/kept/")
	e.Digest(input.Digest())
	e.Number(input.Source.Shards)
	return contract.HashOf(e)
}

// Key stands for the part's bytes where their own hash is not known.
func (p KeptPart) Key(handle contract.Hash) contract.Hash {
	return contract.HashOf(append(handle[:], p.String()...))
}

// KeptElsewhere returns files whose parts are fetched as they are needed.
func KeptElsewhere(fetch func(context.Context, KeptPart) ([]byte, error)) Kept {
	return Kept{
		Listing: func(ctx context.Context, number uint64) ([]byte, error) {
			return fetch(ctx, KeptPart{IsListing: true, Number: number})
		},
		Read: wholeFiles(func(ctx context.Context, file uint64) ([]byte, error) { return fetch(ctx, KeptPart{Number: file}) }),
	}
}
