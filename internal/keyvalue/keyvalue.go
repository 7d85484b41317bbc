// Package keyvalue says what an ordered key-value store can do, so that the rules can use one without importing any.
package keyvalue

import "errors"

// ErrNotFound means that the store has no such key.
var ErrNotFound = errors.New("not found")

// A Reader reads a store.
type Reader interface {
	// Get returns a copy of the key's value, or ErrNotFound.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys with the prefix in ascending order, until visit
	// fails. The slices are valid only during the visit.
	Scan(prefix []byte, visit func(key, value []byte) error) error
	// ScanFrom is Scan, but leaves out the keys before first, which starts with the prefix.
	ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error
}

// A Writer changes a store, in the order of the calls. It copies its arguments.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeletePrefix(prefix []byte)
}
