//go:build knownbugs

package study

import (
	"math/rand/v2"
	"testing"
)

// The terrace is about 3.3 times as high as the land below it, and rougher, as dunes are beside a marsh.
func TestKnownBug_sound_terraces_are_refused(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 4))
		terrace := plain(random, 100, 56, func(row int, height, noise float64) float64 {
			if row > 25 {
				return 0.3*height + 0.25*noise
			}
			return height + noise
		})
		if err := terrace.checkSeams(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
