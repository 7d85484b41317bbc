package reduce

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/tidepool-compute/tidepool/contract"
)

// ErrOverflow marks an f64 sum that is not finite, or a concat past its limit.
// Either fails the job, and is no one shard's fault.
var ErrOverflow = errors.New("overflow")

// absorb sets v to v ⊕ right.
func (v *Value) absorb(right *Value) error {
	v.failed.absorb(&right.failed)
	for i, output := range v.outputs {
		if err := v.tables[i].absorb(output, &right.tables[i]); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) absorb(o contract.Output, right *Table) error {
	// A side whose shards have all failed has no row. No zero stands in for it, which would turn -0 into +0.
	if (len(t.words) == 0 || len(right.words) == 0) && o.Reduce.OneRow() {
		if len(t.words) == 0 {
			t.set(right)
		}
		return nil
	}
	switch o.Reduce {
	case contract.Sum:
		if o.Type == contract.I64 {
			t.addIntegers(right)
		} else if !t.addFloats(right) {
			return fmt.Errorf("%w: an f64 sum in output %s is not finite", ErrOverflow, o.Name)
		}
	case contract.Min, contract.Max:
		t.keepExtremes(right, o.Reduce == contract.Max)
	case contract.Top:
		t.mergeRows(right, int(o.Keep))
	case contract.Files:
		t.digest = t.digest.Join(right.digest)
	case contract.Concat:
		if (len(t.words)+len(right.words))*contract.ValueBytes > contract.MaxConcatBytes {
			return fmt.Errorf("%w: output %s passes the limit of %d MiB for a concat", ErrOverflow, o.Name, contract.MaxConcatBytes>>20)
		}
		t.words = append(t.words, right.words...)
	}
	return nil
}

func (t *Table) addIntegers(right *Table) {
	n := len(t.words)
	lows, highs, rightLows, rightHighs := t.words, t.highs[:n], right.words[:n], right.highs[:n]
	for i := range lows {
		low, carry := bits.Add64(lows[i], rightLows[i], 0)
		lows[i] = low
		highs[i] += rightHighs[i] + int64(carry)
	}
}

func (t *Table) addFloats(right *Table) (finite bool) {
	sums, marks := t.words[:len(right.words)], uint64(0)
	for i, word := range right.words {
		sum := math.Float64bits(math.Float64frombits(sums[i]) + math.Float64frombits(word))
		sums[i], marks = sum, marks|markOf(sum)
	}
	return marks < notFiniteMark
}

func (t *Table) keepExtremes(right *Table, largest bool) {
	isFloat := t.typ == contract.F64
	for i, word := range right.words {
		// Equal ranks are equal bits, so a tie may go either way.
		if rank(word, isFloat) > rank(t.words[i], isFloat) == largest {
			t.words[i] = word
		}
	}
}

// mergeRows keeps the largest rows of two sorted tables. Ties go to t, whose
// shards are all lower, so rows need not remember their shard.
func (t *Table) mergeRows(right *Table, keep int) {
	l, r := t.Rows(), right.Rows()
	t.words = append(t.words, right.words[:(min(keep, l+r)-l)*t.length]...)
	// Merging from the smallest row up never overwrites a row that is still needed.
	for r > 0 {
		place := l + r - 1
		var row []uint64
		if l > 0 && t.rowRank(l-1) < right.rowRank(r-1) {
			l--
			row = t.row(l)
		} else {
			r--
			row = right.row(r)
		}
		if place < keep {
			copy(t.row(place), row)
		}
	}
}

// rank maps a value to an integer in the same order, with -0 below +0.
func rank(word uint64, isFloat bool) int64 {
	if isFloat {
		word ^= uint64(int64(word)>>63) >> 1
	}
	return int64(word)
}

func (t *Table) rowRank(row int) int64 { return rank(t.words[row*t.length], t.typ == contract.F64) }

// markOf adds one to an f64's exponent, which carries into the top bit only if that is not finite.
// So a loop can OR the marks of a whole map together, without a branch.
func markOf(word uint64) uint64 { return word&(0x7ff<<52) + 1<<52 }

const notFiniteMark = 1 << 63
