package kernels

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// A Native computes in Go what src/sums.c or src/maps.c would, without the cost of a sandbox.
type Native struct {
	job   Job
	terms *contract.Contract
}

// NativeFor refuses all but the plain jobs of those two kernels, which have no input and no fault.
func NativeFor(terms *contract.Contract) (*Native, error) {
	job := Job{Seed: terms.Seed, Shards: terms.Shards, Sums: int(terms.Outputs[0].Length)}
	job.Top, job.Scattered = slices.Contains(terms.Args, "top"), slices.Contains(terms.Args, "scattered")
	if terms.Outputs[0].Type == contract.F64 && len(terms.Args) > 1 {
		job.Wet, _ = strconv.Atoi(terms.Args[1]) // the hashes differ if it is no number
	}
	if job.Contract().Hash() != terms.Hash() {
		return nil, errors.New("it is not one of the benchmarks' jobs of sums or maps, without inputs")
	}
	return &Native{job, terms}, nil
}

// Run returns a shard's outputs. It reuses the memory of an earlier call's, which may be nil.
func (n *Native) Run(shard uint64, reuse [][]byte) [][]byte {
	outputs := slices.Grow(reuse[:0], len(n.terms.Outputs))[:len(n.terms.Outputs)]
	for i, output := range n.terms.Outputs {
		outputs[i] = slices.Grow(outputs[i][:0], output.RowBytes())[:output.RowBytes()]
	}
	seed := n.terms.ShardSeed(shard)
	if n.job.Wet > 0 {
		n.writeMap(outputs[0], seed)
		return outputs
	}
	state, total := splitMix(binary.BigEndian.Uint64(seed[24:])), uint64(0)
	for row := outputs[0]; len(row) >= 8; row = row[8:] {
		drawn := state.next()
		loss := 100 + drawn>>36>>(drawn&15)
		binary.LittleEndian.PutUint64(row, loss)
		total += loss
	}
	if n.job.Top {
		putFloat(outputs[1], 0, float64(total))
		putFloat(outputs[1], 1, float64(shard))
	}
	return outputs
}

func (n *Native) writeMap(file []byte, seed [32]byte) {
	const rowCells = 500
	random := sha256.Sum256(slices.Concat([]byte("tidepool/1/random/"), seed[:], make([]byte, 8)))
	state := splitMix(binary.LittleEndian.Uint64(random[:]))
	leftShare := state.below(257)
	clear(file)
	for done, all := 0, n.job.Sums; done < all; done += rowCells {
		row, cells := file[8*done:], min(all-done, rowCells)
		wet := (done+cells)*n.job.Wet/all - done*n.job.Wet/all
		if n.job.Scattered {
			for wet > 0 {
				if cell := state.below(cells); binary.LittleEndian.Uint64(row[8*cell:]) == 0 {
					putFloat(row, cell, state.depth())
					wet--
				}
			}
			continue
		}
		bend := done / rowCells % 200
		channel := cells * (150 + min(bend, 200-bend)*2) / rowCells
		start := min(max(channel-wet*leftShare>>8, 0), cells-wet)
		for cell := start; cell < start+wet; cell++ {
			putFloat(row, cell, state.depth())
		}
	}
}

func putFloat(file []byte, index int, value float64) {
	binary.LittleEndian.PutUint64(file[8*index:], math.Float64bits(value))
}

// splitMix is the state of SplitMix64.
type splitMix uint64

func (s *splitMix) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (s *splitMix) below(limit int) int { return int(s.next() >> 32 * uint64(limit) >> 32) }

func (s *splitMix) depth() float64 { return float64(int64(s.next()>>11+1)) * 0x1p-51 }
