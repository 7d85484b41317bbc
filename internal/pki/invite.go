package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/url"
	"strings"
)

const (
	// invitePrefix carries the format's version.
	invitePrefix = "tidepool1"
	// secretBytes is beyond guessing, and keeps an invitation short.
	secretBytes = 16
	// poolMarkBytes follow those. They keep pools apart, but prove nothing.
	poolMarkBytes = 4
)

// Lower-case letters and digits survive shells, chat programs and a double click.
var inviteEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// An Invite is all that a machine needs to join a pool.
type Invite struct {
	// Gateways are addresses of the form host:port.
	Gateways []string
	CAPin    Pin
	// Secret proves the invitation. The pool stores only its hash.
	Secret []byte
	// Cache, unless it is empty, is the URL of an HTTP cache in front of the gateways.
	Cache string
}

// NewSecret returns a random secret for an [Invite].
func NewSecret() []byte {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return secret
}

// NewSecretOf returns one that also says which pool it is from, by that pool's first pin.
func NewSecretOf(first Pin) []byte { return append(NewSecret(), MarkOf(first)...) }

// MarkOf returns the [Invite.PoolMark] of the pool with a first pin.
func MarkOf(first Pin) []byte {
	mark := sha256.Sum256([]byte(first))
	return mark[:poolMarkBytes]
}

// PoolMark is the same in all of a pool's invitations. It is empty if a release before 0.7.0 made this one.
func (i Invite) PoolMark() []byte {
	if len(i.Secret) != secretBytes+poolMarkBytes {
		return nil
	}
	return i.Secret[secretBytes:]
}

// String returns the invitation as one word: the prefix, then in base 32
//
//	pin ‖ secret ‖ each gateway ‖ the cache, if any ‖ CRC-32 of all before it
//
// Each field follows its length as a varint. The pin is raw, and empty for [WebPKI].
func (i Invite) String() string {
	pin, _ := hex.DecodeString(string(i.CAPin))
	if i.CAPin != WebPKI && i.CAPin.Validate() != nil {
		pin = []byte{0} // a broken pin must not read back as WebPKI
	}
	body := appendField(appendField(nil, pin), i.Secret)
	for _, gateway := range i.Gateways {
		body = appendField(body, []byte(gateway))
	}
	if i.Cache != "" {
		body = appendField(body, []byte(i.Cache))
	}
	return invitePrefix + inviteEncoding.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

func appendField(body, field []byte) []byte {
	return append(binary.AppendUvarint(body, uint64(len(field))), field...)
}

// ParseInvite reads an invitation as people paste it: in either case, and
// broken over lines. Its errors never repeat the word, which is a secret.
func ParseInvite(word string) (Invite, error) {
	encoded, ok := strings.CutPrefix(strings.ToLower(strings.Join(strings.Fields(word), "")), invitePrefix)
	if !ok {
		return Invite{}, fmt.Errorf("that is not an invitation: one starts with %q", invitePrefix)
	}
	fields := checkedFields(encoded)
	if len(fields) < 2 {
		return Invite{}, errors.New("the invitation is cut short or mistyped: copy it again")
	}
	invite := Invite{CAPin: WebPKI, Secret: fields[1]}
	if len(fields[0]) > 0 {
		invite.CAPin = Pin(hex.EncodeToString(fields[0]))
	}
	if last := string(fields[len(fields)-1]); len(fields) > 2 && strings.Contains(last, "/") {
		if err := CheckCacheURL(last); err != nil {
			return Invite{}, fmt.Errorf("the invitation's %w", err)
		}
		invite.Cache, fields = last, fields[:len(fields)-1]
	}
	if len(fields) == 2 {
		return Invite{}, errors.New("the invitation names no gateway: ask for a new one")
	}
	for _, gateway := range fields[2:] {
		if _, _, err := net.SplitHostPort(string(gateway)); err != nil {
			return Invite{}, fmt.Errorf("the invitation's gateway %.80q is not host:port", gateway)
		}
		invite.Gateways = append(invite.Gateways, string(gateway))
	}
	return invite, invite.CAPin.Validate()
}

// maxCacheURLBytes keeps an invitation short enough to paste.
const maxCacheURLBytes = 200

// CheckCacheURL refuses what cannot be the address of a cache.
func CheckCacheURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil ||
		strings.ContainsAny(text, "?# ") || len(text) > maxCacheURLBytes {
		return fmt.Errorf("cache is %.80q, but must be a URL such as http://cache.example.org:8080", text)
	}
	return nil
}

// checkedFields returns nil for a damaged word.
func checkedFields(encoded string) (fields [][]byte) {
	raw, err := inviteEncoding.DecodeString(encoded)
	if err != nil || len(raw) < crc32.Size {
		return nil
	}
	body, sum := raw[:len(raw)-crc32.Size], raw[len(raw)-crc32.Size:]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(sum) {
		return nil
	}
	for len(body) > 0 {
		size, n := binary.Uvarint(body)
		if n <= 0 || size > uint64(len(body)-n) {
			return nil
		}
		fields, body = append(fields, bytes.Clone(body[n:n+int(size)])), body[n+int(size):]
	}
	return fields
}
