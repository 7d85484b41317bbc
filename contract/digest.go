package contract

import "math/bits"

// DigestBytes is the size of a digest, as [Encoder.Digest] writes it.
const DigestBytes = 40

// Digest stands for one shard's kept file, or for those of a subtree of shards.
type Digest struct {
	// Hash is a file's SHA-256, or else covers the digests of the subtree's two halves.
	Hash Hash `json:"hash"`
	// Size counts the bytes of all the files.
	Size uint64 `json:"size"`
}

// DigestOf returns the digest of one file.
func DigestOf(file []byte) Digest { return Digest{HashOf(file), uint64(len(file))} }

// Join returns the digest of the subtree whose halves are d and right. A file cannot pass
// for a subtree, since the count of shards fixes the tree's shape.
func (d Digest) Join(right Digest) Digest {
	const magic = "tidepool/3/files/"
	e := append(make(Encoder, 0, len(magic)+2*DigestBytes), magic...)
	e.Digest(d)
	e.Digest(right)
	return Digest{HashOf(e), d.Size + right.Size}
}

// JoinAll joins neighbouring subtrees as the fixed tree does. There is at least one, and all but the last have the same size.
func JoinAll(digests []Digest) Digest {
	if len(digests) == 1 {
		return digests[0]
	}
	half := LeftHalf(uint64(len(digests)))
	return JoinAll(digests[:half]).Join(JoinAll(digests[half:]))
}

// LeftHalf returns how many of n > 1 shards the tree puts on its left: the largest power of two below n.
func LeftHalf(n uint64) uint64 { return 1 << (bits.Len64(n-1) - 1) }

// Digest appends a hash and a size.
func (e *Encoder) Digest(d Digest) {
	e.Hash(d.Hash)
	e.Number(d.Size)
}

// Digest reads a digest.
func (d *Decoder) Digest() Digest { return Digest{d.Hash(), d.Number()} }
