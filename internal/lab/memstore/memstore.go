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
	return s.ScanFrom(prefix, prefix, visit)
}

// ScanFrom is Scan, but leaves out the keys before first.
func (s Store) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	var keys []string
	start, least := string(prefix), string(first)
	for key := range s {
		if strings.HasPrefix(key, start) && key >= least {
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

// Set keeps a copy of the value.
func (s Store) Set(key, value []byte) { s[string(key)] = bytes.Clone(value) }

// Delete removes a key.
func (s Store) Delete(key []byte) { delete(s, string(key)) }

// DeletePrefix removes the keys that have a prefix.
func (s Store) DeletePrefix(prefix []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, string(prefix)) })
}
