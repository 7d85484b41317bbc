package memo

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAValueIsMadeOnceUntilNewerOnesPushItOut(t *testing.T) {
	cache := OfBytes[int](2 * (1000 + entryBytes))
	var made atomic.Int32
	get := func(key int) {
		_, _ = cache.Get(t.Context(), key, func() ([]byte, error) { made.Add(1); return make([]byte, 1000), nil })
	}
	var all sync.WaitGroup
	for i := range 50 {
		all.Go(func() { get(i % 2) })
	}
	all.Wait()
	for step, test := range []struct{ key, made int }{{0, 2}, {2, 3}, {0, 3}, {1, 4}} {
		if get(test.key); int(made.Load()) != test.made {
			t.Fatalf("after step %d, %d were made", step, made.Load())
		}
	}
}

func TestAnErrorIsNotRemembered(t *testing.T) {
	cache := OfBytes[int](1 << 20)
	_, _ = cache.Get(t.Context(), 0, func() ([]byte, error) { return nil, errors.New("away") })
	if got, err := cache.Get(t.Context(), 0, func() ([]byte, error) { return []byte("back"), nil }); string(got) != "back" {
		t.Errorf("got %q, %v", got, err)
	}
}
