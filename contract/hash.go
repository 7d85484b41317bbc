package contract

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
)

// Hash is a SHA-256 digest. As text it is 64 lower-case hex digits.
type Hash [sha256.Size]byte

// HashOf returns the SHA-256 of data.
func HashOf(data []byte) Hash { return sha256.Sum256(data) }

// CopyHashed copies all of r to w, and returns its SHA-256.
func CopyHashed(w io.Writer, r io.Reader) (Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(io.MultiWriter(w, hasher), r)
	return Hash(hasher.Sum(nil)), err
}

// ParseHash reads 64 lower-case hex digits.
func ParseHash(text string) (Hash, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != sha256.Size || hex.EncodeToString(raw) != text {
		return Hash{}, fmt.Errorf("%.80q is not a hash of 64 lower-case hex digits", text)
	}
	return Hash(raw), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}

// Hash returns the contract hash: the SHA-256 of [Contract.Encode].
func (c *Contract) Hash() Hash { return HashOf(c.Encode()) }

// JobSeed returns SHA-256("tidepool/1/seed/" ‖ seed). It depends on nothing
// else in the contract, so two scenarios can share their random numbers.
func (c *Contract) JobSeed() [32]byte { return HashOf([]byte("tidepool/1/seed/" + c.Seed)) }

// ShardSeed returns SHA-256(job seed ‖ shard as 8 big-endian bytes), for the index that the shard runs as.
func (c *Contract) ShardSeed(shard uint64) [32]byte {
	var message [32 + 8]byte
	*(*[32]byte)(message[:]) = c.JobSeed()
	binary.BigEndian.PutUint64(message[32:], c.RunsAs(shard))
	return HashOf(message[:])
}
