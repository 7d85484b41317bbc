// Package chance turns a seed into years: random numbers that belong to a year
// and a building, and the distributions that they are read through.
//
// Each value comes from one uniform by its inverse distribution, so no draw
// depends on how years are sharded, on how many there are, or on which buildings exist.
package chance

import "encoding/binary"

// Variable names what a draw is for. A new one changes no existing draw.
type Variable uint8

// The variables of the flood model.
const (
	PeakFlow Variable = iota
	FlowFactor
	Building  // a building's part of its draws
	Buildings // a year's part of every building's draws
	Record    // the peaks of a record that might have been
	Sobol     // the scrambles of solved years' points
	Rounding  // of a weighted amount
	OwnFlood  // which of a year's floods is the one that came
)

// IDBits is the width of a building's number. The low 32 bits are the counter's
// last word, and the rest lie above the variable.
const IDBits = 56

// Source is Philox4x32-10 (Salmon and others, 2011) under one key.
type Source struct{ k0, k1 uint32 }

// NewSource takes its key from the first eight bytes of a job's seed.
func NewSource(seed [32]byte) Source {
	return Source{binary.LittleEndian.Uint32(seed[:]), binary.LittleEndian.Uint32(seed[4:])}
}

// Draw returns four independent words for the counter
// (year low, year high, variable, id).
func (s Source) Draw(year uint64, variable Variable, id uint64) (a, b, c, d uint32) {
	// The words are held in 64 bits and their high halves ignored, because Go
	// has no narrower registers in WebAssembly and would clear them at each step.
	c0, c1, c2, c3 := year, year>>32, uint64(variable)|id>>32<<8, id
	k0, k1 := uint64(s.k0), uint64(s.k1)
	c0, c1, c2, c3 = round(c0, c1^k0, c2, c3^k1)
	for range 3 {
		c0, c1, c2, c3 = round(c0, c1^(k0+1*weyl0), c2, c3^(k1+1*weyl1))
		c0, c1, c2, c3 = round(c0, c1^(k0+2*weyl0), c2, c3^(k1+2*weyl1))
		k0, k1 = k0+3*weyl0, k1+3*weyl1
		c0, c1, c2, c3 = round(c0, c1^k0, c2, c3^k1)
	}
	return uint32(c0), uint32(c1), uint32(c2), uint32(c3)
}

// keys returns a draw as two keys for hashes.
func (s Source) keys(year uint64, variable Variable, id uint64) (first, second uint64) {
	a, b, c, d := s.Draw(year, variable, id)
	return uint64(a)<<32 | uint64(b), uint64(c)<<32 | uint64(d)
}

// What each round adds to the key.
const weyl0, weyl1 = 0x9E3779B9, 0xBB67AE85

// round is one round, with the key already mixed into c1 and c3.
func round(c0, c1, c2, c3 uint64) (_, _, _, _ uint64) {
	a, b := 0xD2511F53*uint64(uint32(c0)), 0xCD9E8D57*uint64(uint32(c2))
	return b>>32 ^ c1, b, a>>32 ^ c3, a
}

// Uniform returns a number in the open interval (0, 1), from the first word of a draw.
func (s Source) Uniform(year uint64, variable Variable, id uint64) float64 {
	word, _, _, _ := s.Draw(year, variable, id)
	return (float64(int64(word)) + 0.5) / (1 << 32)
}
