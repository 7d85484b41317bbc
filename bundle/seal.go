package bundle

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// sealMagic is the seal's first line, with its version. It also keeps a seal from being taken for anything else that the pool signs.
	sealMagic = "tidepool/%v/seal\n"
	// maxLabelRunes keeps a seal well within maxSealBytes.
	maxLabelRunes = 256
	maxSealBytes  = 4096
	noKey         = "none"
	timeLayout    = "2006-01-02T15:04:05Z"
)

// Seal is a pool's statement that a contract had a result.
type Seal struct {
	// Job, Name and Assurance are labels. They decide nothing.
	Job       string    `json:"job"`
	Name      string    `json:"name"`
	Assurance string    `json:"assurance"`
	SealedAt  time.Time `json:"sealed_at"`

	Contract contract.Hash `json:"contract_hash"`
	// Submitted is the hash of the kernel before admission.
	Submitted contract.Hash `json:"submitted_kernel_hash"`
	// Subtrees is from [SubtreesHash].
	Subtrees contract.Hash `json:"subtrees_hash"`
	Result   contract.Hash `json:"result_hash"`
	// LeastLevel says, with the contract, which subtrees those are.
	LeastLevel reduce.LeastLevel `json:"least_level,omitempty"`

	// PoolKey is set by [Sign]. It is nil if nobody signed.
	PoolKey PublicKey `json:"pool_key,omitempty"`
}

// PublicKey is a pool's Ed25519 key. As text it is 64 lower-case hex digits.
type PublicKey ed25519.PublicKey

func (k PublicKey) String() string { return hex.EncodeToString(k) }

// MarshalText implements [encoding.TextMarshaler].
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *PublicKey) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != ed25519.PublicKeySize {
		return fmt.Errorf("%.80q is not a pool key of 64 hex digits", text)
	}
	*k = raw
	return nil
}

// SubtreesHash returns SHA-256("tidepool/1/subtrees/" ‖ each hash), given the
// hash of each kept subtree's encoded value, in the order of [reduce.LeastLevel.Kept].
func SubtreesHash(values []contract.Hash) contract.Hash {
	message := []byte("tidepool/1/subtrees/")
	for _, hash := range values {
		message = append(message, hash[:]...)
	}
	return contract.HashOf(message)
}

// Sign returns the seal's text followed by its signature, for a pool to store
// and later hand to [Write]. The same key and seal give the same bytes.
// With a nil key it returns the text alone, which says that nobody signed.
func Sign(key ed25519.PrivateKey, seal Seal) []byte {
	if key == nil {
		seal.PoolKey = nil
		return seal.Text()
	}
	seal.PoolKey = PublicKey(key.Public().(ed25519.PublicKey))
	text := seal.Text()
	return append(text, ed25519.Sign(key, text)...)
}

// Verify reads what [Sign] returned, and checks it against the key that it names.
func Verify(signed []byte) (Seal, error) {
	return verifySeal(splitSigned(signed))
}

func splitSigned(signed []byte) (text, signature []byte) {
	size := len(sealPattern.Find(signed))
	return signed[:size], signed[size:]
}

// Text returns the lines that [Sign] signs.
func (s Seal) Text() []byte {
	key := noKey
	if s.PoolKey != nil {
		key = s.PoolKey.String()
	}
	text := fmt.Appendf(nil, sealMagic+"job: %s\nname: %s\nassurance: %s\nsealed-at: %s\ncontract: %v\nsubmitted-kernel: %v\n",
		s.Version(), label(s.Job), label(s.Name), label(s.Assurance), s.SealedAt.UTC().Format(timeLayout), s.Contract, s.Submitted)
	if s.LeastLevel > 0 {
		text = fmt.Appendf(text, "least-level: %d\n", s.LeastLevel)
	}
	return fmt.Appendf(text, "subtrees: %v\nresult: %v\npool-key: %s\n", s.Subtrees, s.Result, key)
}

// Version returns that of the seal and its export. It is the lowest that can hold them, so that older replayers read all that they can.
func (s Seal) Version() int {
	if s.LeastLevel > 0 {
		return 2
	}
	return 1
}

// label makes a user's text one short line that cannot steer a terminal.
func label(text string) string {
	return fmt.Sprintf("%.*s", maxLabelRunes, strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text))
}

var (
	magicPattern = regexp.MustCompile("^" + fmt.Sprintf(sealMagic, "[12]"))
	sealPattern  = regexp.MustCompile(magicPattern.String() + "job: (.*)\nname: (.*)\nassurance: (.*)\nsealed-at: (.*)\ncontract: (.*)\nsubmitted-kernel: (.*)\n" +
		"(?:least-level: (.*)\n)?subtrees: (.*)\nresult: (.*)\npool-key: (.*)\n")
)

// ParseSeal is the inverse of [Seal.Text].
func ParseSeal(text []byte) (Seal, error) {
	if !magicPattern.Match(text) {
		return Seal{}, fmt.Errorf("is not a seal of version 1 or 2: it starts with %.20q", text)
	}
	field := sealPattern.FindSubmatch(text)
	if field == nil {
		return Seal{}, errors.New("does not have the lines of a seal")
	}
	s := Seal{Job: string(field[1]), Name: string(field[2]), Assurance: string(field[3])}
	// A field that fails to parse is written back differently, which is caught below.
	s.SealedAt, _ = time.Parse(timeLayout, string(field[4]))
	_ = s.Contract.UnmarshalText(field[5])
	_ = s.Submitted.UnmarshalText(field[6])
	level, _ := strconv.ParseUint(string(field[7]), 10, 8)
	s.LeastLevel = min(reduce.LeastLevel(level), reduce.MaxLeastLevel)
	_ = s.Subtrees.UnmarshalText(field[8])
	_ = s.Result.UnmarshalText(field[9])
	_ = s.PoolKey.UnmarshalText(field[10])
	if !bytes.Equal(s.Text(), text) {
		return Seal{}, errors.New("has a malformed line")
	}
	return s, nil
}

func verifySeal(text, signature []byte) (Seal, error) {
	seal, err := ParseSeal(text)
	switch {
	case err != nil:
		return Seal{}, &PartError{sealPart, err}
	case seal.PoolKey == nil && len(signature) == 0:
		return seal, nil
	case seal.PoolKey == nil:
		return Seal{}, refuse(signaturePart, "is present, but %s names no key", sealPart)
	case len(signature) == 0:
		return Seal{}, refuse(signaturePart, "is missing")
	case !ed25519.Verify(ed25519.PublicKey(seal.PoolKey), text, signature):
		return Seal{}, refuse(signaturePart, "is not the pool's signature of %s: one of them was altered", sealPart)
	}
	return seal, nil
}

// SealOf returns the hashes of a seal, given each kept subtree's encoded value. The caller adds the labels.
func SealOf(c *contract.Contract, submitted contract.Hash, values [][]byte) (Seal, error) {
	return SealAt(0, c, submitted, values)
}

// SealAt is [SealOf] for the subtrees that are kept at some least level.
func SealAt(least reduce.LeastLevel, c *contract.Contract, submitted contract.Hash, values [][]byte) (Seal, error) {
	if kept := len(least.Kept(c)); len(values) != kept {
		return Seal{}, fmt.Errorf("the job keeps %d subtrees, not %d", kept, len(values))
	}
	seal, _, err := foldKept(c, least, func(i int, _ reduce.Block) ([]byte, error) { return values[i], nil })
	seal.Submitted = submitted
	return seal, err
}

// foldKept asks for each kept subtree's encoded value in turn, and returns the root and the hashes that follow from them.
func foldKept(c *contract.Contract, least reduce.LeastLevel, value func(int, reduce.Block) ([]byte, error)) (Seal, *reduce.Value, error) {
	folder := reduce.NewFolder(c, 0)
	var hashes []contract.Hash
	for i, block := range least.Kept(c) {
		encoded, err := value(i, block)
		if err == nil {
			err = folder.AddEncoded(block, encoded)
		}
		if err != nil {
			return Seal{}, nil, fmt.Errorf("%v: %w", block, err)
		}
		hashes = append(hashes, contract.HashOf(encoded))
	}
	root, err := folder.Root()
	if err != nil {
		return Seal{}, nil, err
	}
	return Seal{Contract: c.Hash(), Subtrees: SubtreesHash(hashes), Result: reduce.ResultHash(c, root), LeastLevel: least}, root, nil
}
