package inputs

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/memo"
)

// A listing proves the digests of ListingFiles neighbouring kept files, to a reader that has only the digest of all.
// It has theirs, and then that of each subtree that the tree joins to them, from the root down.
const (
	ListingFiles = 64
	// MaxListingBytes allows for the depth of the largest job's tree.
	MaxListingBytes = (ListingFiles + 30) * contract.DigestBytes
)

// A subtree has the files from start up to end.
type subtree struct{ start, end uint64 }

func (s subtree) halves() (left, right subtree) {
	middle := s.start + contract.LeftHalf(s.end-s.start)
	return subtree{s.start, middle}, subtree{middle, s.end}
}

// pathTo returns a listing's own files, and the subtrees beside them from the root down.
func pathTo(files, number uint64) (own subtree, beside []subtree) {
	for own.end = files; own.end-own.start > ListingFiles; {
		left, right := own.halves()
		if number*ListingFiles >= right.start {
			left, right = right, left
		}
		own, beside = left, append(beside, right)
	}
	return own, beside
}

// Listings returns how many listings so many files have.
func Listings(files uint64) uint64 { return (files + ListingFiles - 1) / ListingFiles }

// CheckListing returns the digests of a listing's files, if it proves them to be a kept input's.
func CheckListing(input contract.Input, number uint64, encoded []byte) ([]contract.Digest, error) {
	own, beside := pathTo(input.Source.Shards, number)
	digests := make([]contract.Digest, int(own.end-own.start)+len(beside))
	d := contract.Decoder{Rest: encoded}
	for i := range digests {
		digests[i] = d.Digest()
	}
	files, others := digests[:own.end-own.start], digests[own.end-own.start:]
	root := contract.JoinAll(files)
	for i, other := range slices.Backward(others) {
		if beside[i].start < own.start {
			root = other.Join(root)
		} else {
			root = root.Join(other)
		}
	}
	tooLarge := func(file contract.Digest) bool { return file.Size > contract.MaxFileBytes }
	if number >= Listings(input.Source.Shards) || d.Short || len(d.Rest) > 0 || root != input.Digest() || slices.ContainsFunc(files, tooLarge) {
		return nil, fmt.Errorf("the files from %d to %d, or others near them, are not those that their job kept", own.start, own.end-1)
	}
	return files, nil
}

// A DigestsFunc returns the digest of each kept file from start up to end.
type DigestsFunc func(ctx context.Context, start, end uint64) ([]contract.Digest, error)

// treeBytes holds the subtrees of half a million files, or those near the listings that are in use.
const treeBytes = 4 << 20

// Tree makes the listings of one output's files. It is safe for concurrent use, once it knows what it can.
type Tree struct {
	files   uint64
	digests DigestsFunc
	known   map[subtree]contract.Digest
	found   *memo.Cache[subtree, contract.Digest]
}

// NewTree returns the tree of so many files. Its first listing asks for all their digests, except in the subtrees that it knows.
func NewTree(files uint64, digests DigestsFunc) *Tree {
	return &Tree{files, digests, map[subtree]contract.Digest{}, memo.New[subtree](treeBytes, func(contract.Digest) int { return 0 })}
}

// MaxBytes returns about the most memory that the tree will take.
func (t *Tree) MaxBytes() int {
	const knownBytes, bytesPerFile = 96, 8
	return len(t.known)*knownBytes + int(min(t.files*bytesPerFile, treeBytes))
}

// Know gives the tree the digest of the subtree from start up to end.
func (t *Tree) Know(start, end uint64, d contract.Digest) { t.known[subtree{start, end}] = d }

// Listing returns one of them, which nobody has checked.
func (t *Tree) Listing(ctx context.Context, number uint64) ([]byte, error) {
	own, beside := pathTo(t.files, number)
	digests, err := t.digests(ctx, own.start, own.end)
	if err != nil {
		return nil, err
	}
	var e contract.Encoder
	for _, d := range digests {
		e.Digest(d)
	}
	for _, other := range beside {
		d, err := t.digest(ctx, other)
		if err != nil {
			return nil, err
		}
		e.Digest(d)
	}
	return e, nil
}

func (t *Tree) digest(ctx context.Context, s subtree) (contract.Digest, error) {
	if d, ok := t.known[s]; ok {
		return d, nil
	}
	return t.found.Get(ctx, s, func() (none contract.Digest, _ error) {
		if s.end-s.start <= ListingFiles && !t.knowsPartOf(s) {
			digests, err := t.digests(ctx, s.start, s.end)
			if err != nil {
				return none, err
			}
			return contract.JoinAll(digests), nil
		}
		first, second := s.halves()
		left, err := t.digest(ctx, first)
		if err != nil {
			return none, err
		}
		right, err := t.digest(ctx, second)
		return left.Join(right), err
	})
}

func (t *Tree) knowsPartOf(s subtree) (knows bool) {
	for !knows && s.end-s.start > 1 {
		s, _ = s.halves()
		_, knows = t.known[s]
	}
	return knows
}
