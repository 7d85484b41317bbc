package inputs

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

func keptFile(index uint64) []byte { return fmt.Append(nil, "file ", index) }

func keptDigests(_ context.Context, start, end uint64) (digests []contract.Digest, _ error) {
	for i := start; i < end; i++ {
		digests = append(digests, contract.DigestOf(keptFile(i)))
	}
	return digests, nil
}

func keptInputOf(files uint64) contract.Input {
	digests, _ := keptDigests(context.Background(), 0, files)
	return KeptInput(&contract.Contract{Shards: files}, "made", contract.JoinAll(digests))
}

func TestEveryListingProvesItsFilesAndNoOthers(t *testing.T) {
	for _, files := range []uint64{1, 2, 63, 64, 65, 128, 129, 200, 449, 1025} {
		input, tree := keptInputOf(files), NewTree(files, keptDigests)
		for number := range Listings(files) {
			listing, _ := tree.Listing(t.Context(), number)
			digests, err := CheckListing(input, number, listing)
			if err != nil || digests[0] != contract.DigestOf(keptFile(number*ListingFiles)) {
				t.Fatalf("listing %d of %d files: %v", number, files, err)
			}
			if _, err := CheckListing(input, number+1, listing); err == nil {
				t.Errorf("listing %d of %d files passes for the next", number, files)
			}
		}
	}
}

// The files are all alike, so that the tree of a billion takes no time to make.
func TestOneOfABillionFilesTakesOneListingAndThatFile(t *testing.T) {
	const files, wanted = contract.MaxShards, 987_654_321
	levels := map[uint64]contract.Digest{1: contract.DigestOf([]byte("same"))}
	for size := uint64(1); size < files; size *= 2 {
		levels[2*size] = levels[size].Join(levels[size])
	}
	var listing contract.Encoder
	for range ListingFiles {
		listing.Digest(levels[1])
	}
	_, beside := pathTo(files, wanted/ListingFiles)
	for _, other := range beside {
		listing.Digest(levels[other.end-other.start])
	}
	for file, sound := range map[string]bool{"same": true, "sane": false} {
		var asked []string
		content := NewKept(KeptInput(&contract.Contract{Shards: files}, "made", levels[files]), KeptElsewhere(func(_ context.Context, part KeptPart) ([]byte, error) {
			if asked = append(asked, part.String()); part.IsListing {
				return listing[:min(len(listing), MaxListingBytes)], nil
			}
			return []byte(file), nil
		}))
		local, _ := Describe([]contract.Input{content.Outline("from", false)}, []*Content{content})
		reader := local.Set().NewReader()
		chunk, err := reader.OpenKept(t.Context(), 0, wanted)
		if err != nil {
			t.Fatal(err)
		}
		got := make([]byte, chunk.Size)
		err = reader.ReadAt(t.Context(), 0, got, chunk.Offset)
		if (err == nil) != sound || (string(got) == file) != sound || fmt.Sprint(asked) != "[listing-15432098 file-987654321]" {
			t.Errorf("%q was read as %q (%v), after asking for %v", file, got, err, asked)
		}
	}
}

func FuzzCheckListing(f *testing.F) {
	input, tree := keptInputOf(131), NewTree(131, keptDigests)
	for number := range Listings(131) {
		listing, _ := tree.Listing(f.Context(), number)
		f.Add(KeptPart{IsListing: true, Number: number}.String(), listing)
		f.Add(KeptPart{IsParcel: true, Number: number}.String(), listing)
		f.Add("listing-02", listing[1:])
	}
	f.Fuzz(func(t *testing.T, name string, listing []byte) {
		part, named := ParseKeptPart(name, 131)
		if named && part.String() != name {
			t.Errorf("%q was read as %v", name, part)
		}
		if _, err := CheckListing(input, part.Number, listing); err == nil {
			if want, _ := tree.Listing(t.Context(), part.Number); !bytes.Equal(listing, want) {
				t.Errorf("accepted %x", listing)
			}
		}
	})
}
