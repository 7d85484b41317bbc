package reduce

import (
	"encoding/binary"
	"math"
	"math/big"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// Outputs is a value's tables by name. As JSON each is a list of rows, where an
// i64 is a decimal string and an f64 is a number that reads back to the same bits.
type Outputs map[string]Table

// Table is the rows of one output. The zero Table has no rows.
type Table struct {
	typ    contract.Type
	length int
	words  []uint64 // row by row: the bits of an f64, or the low 64 of an integer
	highs  []int64  // the high 64 bits of each word, or empty if all fit in 64
	notSum bool     // set by [Outputs.Declare]

	// The table of an output with [contract.Files] has no rows, but a digest.
	isFiles bool
	digest  contract.Digest
}

// Digest returns that of the output's files, or false if it has rows instead.
func (t Table) Digest() (contract.Digest, bool) { return t.digest, t.isFiles }

// isWide reports whether the output's values can need more than 64 bits.
func isWide(o contract.Output) bool { return o.Type == contract.I64 && o.Reduce == contract.Sum }

// shape sizes the table, keeping any memory that it has. The caller fills it.
func (t *Table) shape(o contract.Output, rows int) {
	t.typ, t.length = o.Type, int(o.Length)
	t.isFiles, t.digest = o.Reduce == contract.Files, contract.Digest{}
	t.words, t.highs = resize(t.words, rows*t.length), t.highs[:0]
	if isWide(o) {
		t.highs = resize(t.highs, len(t.words))
	}
}

func (t *Table) row(row int) []uint64 { return t.words[row*t.length:][:t.length] }

func (t *Table) integer(i int) int128 {
	if len(t.highs) == 0 {
		return int128{int64(t.words[i]) >> 63, t.words[i]}
	}
	return int128{t.highs[i], t.words[i]}
}

// Type returns the values' type. It is empty for a table read from JSON with no rows.
func (t Table) Type() contract.Type { return t.typ }

// MayBeSum is false if the table is known to have another reducer. One that was read from JSON needs [Outputs.Declare] to know.
func (t Table) MayBeSum() bool { return !t.notSum }

// Declare tells each table what its values do not: whether it is a sum.
func (o Outputs) Declare(declared []contract.Output) {
	for _, output := range declared {
		if table, ok := o[output.Name]; ok {
			table.notSum = output.Reduce != contract.Sum
			o[output.Name] = table
		}
	}
}

// Length returns the number of values in a row.
func (t Table) Length() int { return t.length }

// Rows returns the number of rows.
func (t Table) Rows() int { return len(t.words) / max(t.length, 1) }

// Float returns one value. An integer is rounded to the nearest float64.
func (t Table) Float(row, column int) float64 {
	word := t.row(row)[column]
	if t.typ == contract.F64 {
		return math.Float64frombits(word)
	}
	n := t.integer(row*t.length + column)
	if n.fitsInt64() {
		return float64(int64(word))
	}
	nearest, _ := n.big().Float64()
	return nearest
}

// Floats returns one row, as [Table.Float] would.
func (t Table) Floats(row int) []float64 {
	values := make([]float64, t.length)
	for column := range values {
		values[column] = t.Float(row, column)
	}
	return values
}

// Int returns one value of an i64 table exactly, or nil for an f64 table.
func (t Table) Int(row, column int) *big.Int {
	if t.typ != contract.I64 {
		return nil
	}
	return t.integer(row*t.length + column).big()
}

// File returns the rows as a kernel writes them, or false if a sum needs more than 64 bits.
func (t Table) File() (file []byte, ok bool) {
	for i, word := range t.words {
		if !t.integer(i).fitsInt64() {
			return nil, false
		}
		file = binary.LittleEndian.AppendUint64(file, word)
	}
	return file, true
}

// Text returns one value in decimal, with enough digits to read back the same bits.
func (t Table) Text(row, column int) string { return string(t.appendText(nil, row*t.length+column)) }

func (t *Table) appendText(out []byte, i int) []byte {
	if t.typ == contract.F64 {
		return appendFloat(out, math.Float64frombits(t.words[i]))
	}
	if n := t.integer(i); !n.fitsInt64() {
		return n.big().Append(out, 10)
	}
	return strconv.AppendInt(out, int64(t.words[i]), 10)
}

// appendFloat stays exact for readers that take a number without a point for
// an integer: it marks -0, and gives large numbers an exponent.
func appendFloat(out []byte, f float64) []byte {
	switch size := math.Abs(f); {
	case f == 0 && math.Signbit(f):
		return append(out, "-0.0"...)
	case f == 0 || 1e-6 <= size && size < 1e15:
		return strconv.AppendFloat(out, f, 'f', -1, 64)
	}
	return strconv.AppendFloat(out, f, 'e', -1, 64)
}
