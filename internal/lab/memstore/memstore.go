// Package memstore is a coordinator's store in memory, for tests that need no disk.
package memstore

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Store holds values by their keys.
type Store map[string][]byte

// Get returns a copy of a key's value.
func (s Store) Get(key []byte) ([]byte, error) {
	value, found := s[string(key)]
	if !found {
		return nil, replica.ErrNotFound
	}
	return bytes.Clone(value), nil
}

// Scan visits the keys that have a prefix, in order.
func (s Store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if !strings.HasPrefix(key, string(prefix)) {
			continue
		}
		if err := visit([]byte(key), s[key]); err != nil {
			return err
		}
	}
	return nil
}

// Set keeps a copy of the value.
func (s Store) Set(key, value []byte) { s[string(key)] = bytes.Clone(value) }

// Delete removes a key.
func (s Store) Delete(key []byte) { delete(s, string(key)) }

// DeletePrefix removes the keys that have a prefix.
func (s Store) DeletePrefix(prefix []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, string(prefix)) })
}
