package terms

import (
	"encoding/json"
	"hash/fnv"
	"strings"
)

// An office's terms reach its machines as JSON, which the ledger and the gateways pass on unread.
// An agent refuses a key that it does not know, so any new term must be left out unless it is set.

// Encode returns what [Terms.Merge] reads.
func (t Terms) Encode() string {
	encoded, _ := json.Marshal(t) // no field can fail
	return string(encoded)
}

// Merge changes the terms that some JSON names, and leaves the others. An empty text names none.
func (t *Terms) Merge(encoded string) error {
	if encoded == "" {
		return nil
	}
	decoder := json.NewDecoder(strings.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(t); err != nil {
		return err
	}
	return t.Validate()
}

// Digest lets an agent say which terms it keeps. It is never zero, which is what an agent of 0.7.0 says.
func Digest(encoded string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(encoded))
	return hash.Sum64() | 1
}
