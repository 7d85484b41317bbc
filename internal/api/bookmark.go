package api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A bookmark says where a list goes on. In a list of single jobs, its text is the id of the last.
// Otherwise it is encrypted, since its numbers would tell how busy other analysts are.
type bookmark struct {
	// The list goes on with the sets after Last, and the jobs before a serial.
	Last       ledger.Position
	JobsBefore uint64
	// AsOf is the log index at the first page. Each set has its row where it stood then.
	AsOf uint64
}

func derived(key ed25519.PrivateKey, purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append([]byte("tidepool/1/bookmark/"+purpose), data...))
	return mac.Sum(nil)
}

func bookmarkCipher(key ed25519.PrivateKey) cipher.AEAD {
	block, _ := aes.NewCipher(derived(key, "key", nil)) // which has a valid size
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

func (b bookmark) text(key ed25519.PrivateKey) string {
	numbers, _ := binary.Append(nil, binary.BigEndian, b) // whose size is fixed
	sealer := bookmarkCipher(key)
	nonce := derived(key, "nonce", numbers)[:sealer.NonceSize()]
	return base64.RawURLEncoding.EncodeToString(append(nonce, sealer.Seal(nil, nonce, numbers, nil)...))
}

func parseBookmark(key ed25519.PrivateKey, text string) (b bookmark, ok bool) {
	sealer := bookmarkCipher(key)
	sealed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(sealed) < sealer.NonceSize() {
		return b, false
	}
	numbers, err := sealer.Open(nil, sealed[:sealer.NonceSize()], sealed[sealer.NonceSize():], nil)
	if err == nil {
		_, err = binary.Decode(numbers, binary.BigEndian, &b)
	}
	return b, err == nil
}

func (s *server) findBookmark(l *ledger.Ledger, analyst, text string) (bookmark, error) {
	if text == "" {
		return bookmark{ledger.Position{Index: math.MaxUint64}, l.LastSerial() + 1, l.Pool().Applied}, nil
	}
	if b, ok := parseBookmark(s.SigningKey, text); ok {
		return b, nil
	}
	id, _ := ledger.ParseJobName(text)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return bookmark{}, invalid("after is %.40q, which is none of your jobs: start from the first page", text)
	}
	return bookmark{ledger.Position{Index: last.LogIndex()}, last.Serial(), l.Pool().Applied}, nil
}

func (b *bookmark) pass(c candidate) {
	if b.Last = c.Position; c.job != nil {
		b.JobsBefore = c.job.Serial()
	}
}
