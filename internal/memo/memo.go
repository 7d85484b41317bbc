// Package memo remembers values that are costly to make, within a bound on memory.
package memo

import (
	"container/list"
	"context"
	"sync"
)

// entryBytes is about what an entry takes beside its value's own bytes.
const entryBytes = 256

// Cache drops the values that were used longest ago. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	limit int
	size  func(V) int

	mu      sync.Mutex
	entries map[K]*entry[V]
	byUse   list.List // of the keys that have their values, oldest first
	bytes   int
}

type entry[V any] struct {
	value V
	done  chan struct{}
	place *list.Element // nil until it has its value
}

// New returns a cache of about limit bytes, which always keeps its newest value. size returns a value's bytes.
func New[K comparable, V any](limit int, size func(V) int) *Cache[K, V] {
	return &Cache[K, V]{limit: limit, size: size, entries: map[K]*entry[V]{}}
}

// OfBytes is [New] for slices of bytes.
func OfBytes[K comparable](limit int) *Cache[K, []byte] {
	return New[K](limit, func(data []byte) int { return len(data) })
}

// Get returns a key's value, which one caller at a time tries to make. An error goes only to that caller.
func (c *Cache[K, V]) Get(ctx context.Context, key K, build func() (V, error)) (none V, _ error) {
	for {
		e, mine := c.claim(key)
		if mine {
			value, err := build()
			c.settle(key, e, value, err)
			return value, err
		}
		select {
		case <-e.done:
			if e.place != nil {
				return e.value, nil
			}
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// Forget drops a key's value, unless that is being made.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[key]; e != nil && e.place != nil {
		c.drop(key)
	}
}

func (c *Cache[K, V]) claim(key K) (_ *entry[V], mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if mine = e == nil; mine {
		e = &entry[V]{done: make(chan struct{})}
		c.entries[key] = e
	} else if e.place != nil {
		c.byUse.MoveToBack(e.place)
	}
	return e, mine
}

func (c *Cache[K, V]) settle(key K, e *entry[V], value V, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(e.done)
	if err != nil {
		delete(c.entries, key)
		return
	}
	e.value, e.place = value, c.byUse.PushBack(key)
	for c.bytes += entryBytes + c.size(value); c.bytes > c.limit && c.byUse.Len() > 1; {
		c.drop(c.byUse.Front().Value.(K))
	}
}

func (c *Cache[K, V]) drop(key K) {
	e := c.entries[key]
	c.bytes -= entryBytes + c.size(e.value)
	c.byUse.Remove(e.place)
	delete(c.entries, key)
}
