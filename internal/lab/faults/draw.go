package faults

import (
	"math/rand/v2"
	"time"
)

// A deck deals all its cards in random order before it repeats one, so a short run meets every kind.
type deck[T any] struct{ cards, left []T }

func (d *deck[T]) draw(random *rand.Rand) T {
	if len(d.left) == 0 {
		d.left = shuffled(random, d.cards)
	}
	card := d.left[0]
	d.left = d.left[1:]
	return card
}

func shuffled[T any](random *rand.Rand, items []T) []T {
	mixed := make([]T, len(items))
	for to, from := range random.Perm(len(items)) {
		mixed[to] = items[from]
	}
	return mixed
}

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}

// split returns a generator for another goroutine.
func split(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}
