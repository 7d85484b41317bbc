// Package compare tells whether two builds of a model wrote the same answer. Their mathematical
// libraries round differently, so numbers need only be close.
package compare

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// Rules say what counts as the same.
type Rules struct {
	// Tolerance is how far two numbers may differ, as a share of the larger.
	Tolerance float64
	// Ignore matches the lines of text to leave out.
	Ignore []*regexp.Regexp
}

// A Verdict is on one file. The builds agree if it has no differences.
type Verdict struct {
	// Unit is what was counted: "lines", "values" or "bytes".
	Unit        string `json:"unit"`
	Compared    int    `json:"compared"`
	Differences int    `json:"differences"`
	// LargestGap is between any two numbers, as a share of the larger.
	LargestGap float64 `json:"largest_gap"`
	// First describes the first difference.
	First string `json:"first,omitempty"`
}

// Files compares values if they have a type, and otherwise lines of text, or the bytes of anything else.
func (r Rules) Files(kernel, native []byte, values contract.Type) Verdict {
	switch {
	case values == contract.F64:
		return records("values", contract.ValueBytes, kernel, native, r.near,
			func(b []byte) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(b)) })
	case values == contract.I64:
		return records("values", contract.ValueBytes, kernel, native, equal, func(b []byte) int64 { return int64(binary.LittleEndian.Uint64(b)) })
	case bytes.IndexByte(kernel, 0) >= 0 || bytes.IndexByte(native, 0) >= 0:
		return records("bytes", 1, kernel, native, equal, func(b []byte) byte { return b[0] })
	}
	return r.text(kernel, native)
}

func (v *Verdict) differ(format string, args ...any) {
	if v.Differences++; v.Differences == 1 {
		v.First = fmt.Sprintf(format, args...)
	}
}

func equal[T comparable](_ *Verdict, a, b T) bool { return a == b }

func (r Rules) near(v *Verdict, a, b float64) bool {
	larger := max(math.Abs(a), math.Abs(b))
	gap := math.Abs(a/larger - b/larger)
	if math.IsNaN(gap) { // both are zero, or one is not finite
		return a == b
	}
	v.LargestGap = max(v.LargestGap, gap)
	return gap <= r.Tolerance
}

func records[T any](unit string, size int, kernel, native []byte, same func(*Verdict, T, T) bool, decode func([]byte) T) Verdict {
	v := Verdict{Unit: unit}
	for at := 0; at < max(len(kernel), len(native)); at += size {
		v.Compared++
		if at+size > min(len(kernel), len(native)) {
			v.differ("the kernel wrote %d bytes, and the native build %d", len(kernel), len(native))
		} else if a, b := decode(kernel[at:]), decode(native[at:]); !same(&v, a, b) {
			v.differ("at byte %d, the kernel has %v, and the native build %v", at, a, b)
		}
	}
	return v
}

// A reader goes through the lines that count.
type reader struct {
	rest, line []byte
	number     int
}

func (t *reader) next(ignore []*regexp.Regexp) bool {
lines:
	for len(t.rest) > 0 {
		t.line, t.rest, _ = bytes.Cut(t.rest, []byte("\n"))
		t.line, t.number = bytes.TrimSuffix(t.line, []byte("\r")), t.number+1
		for _, pattern := range ignore {
			if pattern.Match(t.line) {
				continue lines
			}
		}
		if t.line = bytes.TrimSpace(t.line); len(t.line) > 0 {
			return true
		}
	}
	t.line = nil
	return false
}

func (t reader) String() string {
	if t.line == nil {
		return "has no more lines"
	}
	return fmt.Sprintf("line %d: %.200q", t.number, t.line)
}

func (r Rules) text(kernel, native []byte) Verdict {
	v, a, b := Verdict{Unit: "lines"}, reader{rest: kernel}, reader{rest: native}
	for {
		if hasA, hasB := a.next(r.Ignore), b.next(r.Ignore); !hasA && !hasB {
			return v
		}
		v.Compared++
		if !r.sameLine(&v, a.line, b.line) {
			v.differ("kernel %v\nnative %v", a, b)
		}
	}
}

// A token is a number, a word or a mark. Spaces do not count, since a column's padding follows the width of its number.
// Digits with several points are one token, which is no number: they are columns that touch, and nothing says where each ends.
var token = regexp.MustCompile(`[-+]?(?:\d*(?:\.\d+){2,}|\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?|[\pL_][\pL\d_]*|\S`)

var (
	digitsAndMarks   = regexp.MustCompile(`\d[\d.,]*\d`)
	withDecimalComma = regexp.MustCompile(`^\d+(\.\d{3})*(,\d+)+$`)
)

// sameLine wants both readings of a comma between digits to agree: as a decimal mark, and as the end of a number.
func (r Rules) sameLine(v *Verdict, kernel, native []byte) bool {
	return bytes.Equal(kernel, native) || r.sameTokens(v, withPoints(kernel), withPoints(native)) && r.sameTokens(v, kernel, native)
}

func withPoints(line []byte) []byte {
	return digitsAndMarks.ReplaceAllFunc(line, func(number []byte) []byte {
		if withDecimalComma.Match(number) {
			return bytes.ReplaceAll(bytes.ReplaceAll(number, []byte("."), nil), []byte(","), []byte("."))
		}
		return number
	})
}

func (r Rules) sameTokens(v *Verdict, kernel, native []byte) bool {
	as, bs := token.FindAll(kernel, -1), token.FindAll(native, -1)
	if len(as) != len(bs) {
		return false
	}
	same := true
	for i := range as {
		if !bytes.Equal(as[i], bs[i]) {
			a, errA := strconv.ParseFloat(string(as[i]), 64)
			b, errB := strconv.ParseFloat(string(bs[i]), 64)
			same = errA == nil && errB == nil && r.near(v, a, b) && same
		}
	}
	return same
}
