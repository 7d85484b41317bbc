package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// CachePath and a [CacheName] make the path of a kernel, index or chunk, encrypted. A gateway
// gives it to anyone, and it never changes. So any HTTP cache can stand in between.
const CachePath = "/cached/"

// FetchedHeader says how long the gateway took to get such a file, as in "2.5s". A cache
// passes it on, so that an agent does not blame the cache for that time.
const FetchedHeader = "Tidepool-Fetched-In"

// A CacheSecret gives each file its name and its key. Jobs that are shown to the same
// machines have the same secret, so a cache keeps a chunk once for all of them.
//
// Both come from the secret and the file's hash. So without the secret, knowing a
// hash fetches nothing, and a cache cannot confirm a guess at what it holds.
type CacheSecret []byte

// A CacheName names an encrypted file.
type CacheName [sha256.Size]byte

func (n CacheName) String() string { return hex.EncodeToString(n[:]) }

// Name returns the name of the file with a hash.
func (s CacheSecret) Name(hash [sha256.Size]byte) CacheName {
	return CacheName(s.derive("tidepool/1/cache-name/", hash))
}

// Stream encrypts or decrypts a file from offset on, by AES-256 in counter mode. A key serves
// one plaintext only, so the counter starts at zero. The hash is what authenticates it.
func (s CacheSecret) Stream(hash [sha256.Size]byte, offset int64) cipher.Stream {
	block, _ := aes.NewCipher(s.derive("tidepool/1/cache-key/", hash)) // the key has a valid size
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

func (s CacheSecret) derive(purpose string, hash [sha256.Size]byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write(append([]byte(purpose), hash[:]...))
	return mac.Sum(nil)
}

// DeriveCacheSecret returns the secret of a group's jobs. The empty group is the whole fleet.
// lastBan is the log index at which one of those machines was last banned, and so must know it no more.
func DeriveCacheSecret(poolSecret []byte, group string, lastBan uint64) CacheSecret {
	holders := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(group), lastBan))
	return CacheSecret(poolSecret).derive("tidepool/1/cache-secret/", holders)
}
