package fleetsim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// Store is a ledger's store in memory. A nil one forgets all that it is given.
type Store map[string][]byte

// Set implements [ledger.Writer].
func (s Store) Set(key, value []byte) {
	if s != nil {
		s[string(key)] = bytes.Clone(value)
	}
}

// Delete implements [ledger.Writer].
func (s Store) Delete(key []byte) { delete(s, string(key)) }

// DeletePrefix implements [ledger.Writer].
func (s Store) DeletePrefix(prefix []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, string(prefix)) })
}

// Scan implements [ledger.Reader].
func (s Store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	var keys []string
	for key := range s {
		if strings.HasPrefix(key, string(prefix)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit([]byte(key), s[key]); err != nil {
			return err
		}
	}
	return nil
}
