package reduce

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// MarshalJSON implements [json.Marshaler].
func (t Table) MarshalJSON() ([]byte, error) {
	var text bytes.Buffer
	err := t.WriteJSON(&text)
	return text.Bytes(), err
}

// WriteJSON streams the table as a list of rows, without spaces.
func (t Table) WriteJSON(w io.Writer) error {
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

// UnmarshalJSON implements [json.Unmarshaler].
func (t *Table) UnmarshalJSON(text []byte) error {
	*t = Table{}
	// Rows are read one at a time, since a concat can have millions.
	decoder := json.NewDecoder(bytes.NewReader(text))
	if token, err := decoder.Token(); err != nil || token != json.Delim('[') {
		return errors.New("an output must be a list of rows")
	}
	var row []json.RawMessage
	for decoder.More() {
		if err := decoder.Decode(&row); err != nil {
			return fmt.Errorf("an output's row: %w", err)
		}
		if len(row) == 0 || t.length != 0 && len(row) != t.length {
			return errors.New("an output's rows must have one length, of at least 1")
		}
		t.length = len(row)
		for _, cell := range row {
			if err := t.appendCell(cell); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Table) appendCell(cell []byte) error {
	digits := bytes.Trim(cell, `"`)
	typ := contract.F64
	if len(digits) < len(cell) {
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
