package reduce

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// WriteJSON streams the tables as one object, without spaces, in the order of their names.
func (o Outputs) WriteJSON(w io.Writer) error {
	out := bufio.NewWriter(w) // keeps its first error for Flush
	_ = out.WriteByte('{')
	for i, name := range slices.Sorted(maps.Keys(o)) {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		quoted, _ := json.Marshal(name) // any text can be
		_, _ = out.Write(append(quoted, ':'))
		_ = o[name].WriteJSON(out)
	}
	_ = out.WriteByte('}')
	return out.Flush()
}

// MarshalJSON implements [encoding/json.Marshaler].
func (t Table) MarshalJSON() ([]byte, error) {
	var text bytes.Buffer
	err := t.WriteJSON(&text)
	return text.Bytes(), err
}

// WriteJSON streams the table as a list of rows, without spaces. Kept files make one row: their digest's hash and size.
func (t Table) WriteJSON(w io.Writer) error {
	if t.isFiles {
		_, err := fmt.Fprintf(w, `[["%v","%d"]]`, t.digest.Hash, t.digest.Size)
		return err
	}
	quote := ""
	if t.typ == contract.I64 {
		quote = `"`
	}
	out := bufio.NewWriter(w) // keeps its first error for Flush
	_ = out.WriteByte('[')
	for i := range t.words {
		cell := out.AvailableBuffer()
		if i > 0 {
			cell = append(cell, ',')
		}
		if i%t.length == 0 {
			cell = append(cell, '[')
		}
		cell = append(t.appendText(append(cell, quote...), i), quote...)
		if (i+1)%t.length == 0 {
			cell = append(cell, ']')
		}
		_, _ = out.Write(cell)
	}
	_ = out.WriteByte(']')
	return out.Flush()
}

// UnmarshalJSON implements [encoding/json.Unmarshaler]. The text is valid JSON, and no
// cell of a table holds a comma or a bracket, so it is enough to cut at those.
// For a concat's millions of rows that is several times faster than a decoder.
func (t *Table) UnmarshalJSON(text []byte) error {
	*t = Table{}
	rows, isList := unwrap(text, "[", "]")
	if !isList {
		return errNotRows
	}
	if cells := digestRow.FindSubmatch(rows); cells != nil {
		size, err := strconv.ParseUint(string(cells[2]), 10, 63)
		t.isFiles, t.digest.Size = true, size
		return errors.Join(err, t.digest.Hash.UnmarshalText(cells[1]))
	}
	for rows = bytes.TrimSpace(rows); len(rows) > 0; {
		end := bytes.IndexByte(rows, ']') + 1
		row, isList := unwrap(bytes.TrimPrefix(rows[:end], comma), "[", "]")
		if !isList {
			return errNotRows
		}
		if err := t.appendRow(row); err != nil {
			return err
		}
		rows = bytes.TrimSpace(rows[end:])
	}
	return nil
}

var (
	digestRow  = regexp.MustCompile(`^\s*\[\s*"([0-9a-f]{64})"\s*,\s*"([0-9]+)"\s*\]\s*$`)
	comma      = []byte(",")
	errNotRows = errors.New("an output must be a list of rows")
)

// unwrap returns what stands between two marks, and whether the text has both.
func unwrap(text []byte, opening, closing string) ([]byte, bool) {
	text, opened := bytes.CutPrefix(bytes.TrimSpace(text), []byte(opening))
	text, closed := bytes.CutSuffix(text, []byte(closing))
	return text, opened && closed
}

func (t *Table) appendRow(row []byte) error {
	length := bytes.Count(row, comma) + 1
	if len(row) == 0 || t.length != 0 && length != t.length {
		return errors.New("an output's rows must have one length, of at least 1")
	}
	t.length = length
	for cell := range bytes.SplitSeq(row, comma) {
		if err := t.appendCell(bytes.TrimSpace(cell)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) appendCell(cell []byte) error {
	digits, quoted := unwrap(cell, `"`, `"`)
	typ := contract.F64
	if quoted {
		typ = contract.I64
	}
	if t.typ != "" && t.typ != typ {
		return errors.New("an output mixes strings and numbers")
	}
	t.typ = typ
	if typ == contract.F64 {
		f, err := strconv.ParseFloat(string(cell), 64)
		if err != nil {
			return fmt.Errorf("an output has %.40q, which is not an f64", cell)
		}
		t.words = append(t.words, math.Float64bits(f))
		return nil
	}
	n, ok := parseInt128(string(digits))
	if !ok {
		return fmt.Errorf("an output has %.40q, which is not an integer of under 128 bits", digits)
	}
	t.words, t.highs = append(t.words, n.low), append(t.highs, n.high)
	return nil
}

func parseInt128(digits string) (int128, bool) {
	if n, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return int128{n >> 63, uint64(n)}, true
	}
	const maxCharacters = 40 // a sign and the digits of 2^127
	if len(digits) > maxCharacters {
		return int128{}, false
	}
	n, ok := new(big.Int).SetString(digits, 10)
	if !ok || n.BitLen() > 127 {
		return int128{}, false
	}
	low := new(big.Int).And(n, new(big.Int).SetUint64(math.MaxUint64))
	return int128{n.Rsh(n, 64).Int64(), low.Uint64()}, true
}
