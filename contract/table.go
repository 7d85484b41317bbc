package contract

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// TableInput is the input that holds a table's rows. No other input's name starts with a dot, so it is the first. No kernel sees it.
//
// Its bytes are the offset of each row and of the last one's end, and then each row as the text of each cell.
const TableInput = ".table"

// Limits of a table.
const (
	// MaxColumns bounds those that a job uses.
	MaxColumns = 1024
	// MaxRowBytes bounds what a shard reads of a table.
	MaxRowBytes = 1 << 20
	// MaxTemplateBytes bounds a job's templates together, both as they are and as any row fills them in.
	MaxTemplateBytes = 16 << 20
)

// Table gives shard i its row i, whose cells fill in the arguments and the templates.
type Table struct {
	Rows uint64 `json:"rows"`
	// Columns are sorted.
	Columns []string `json:"columns"`
}

// EachPlaceholder calls visit with each name that a text has in braces, and with where those start and end.
// A name has no brace, except for the name "{", which stands for itself.
func EachPlaceholder(text []byte, visit func(name []byte, start, end int)) {
	for at := 0; ; {
		skipped := bytes.IndexByte(text[at:], '{')
		if at += skipped; skipped < 0 {
			return
		}
		length := bytes.IndexAny(text[at+1:], "{}")
		if bytes.HasPrefix(text[at:], []byte("{{}")) {
			length = 1
		} else if length < 0 {
			return
		}
		closing := at + 1 + length
		if text[closing] == '}' {
			visit(text[at+1:closing], at, closing+1)
		}
		at = closing
	}
}

// Fill puts a row's cells in the place of each {COLUMN}. It returns false if that takes over limit bytes.
func (t *Table) Fill(text []byte, cells []string, limit int) (filled []byte, ok bool) {
	done := 0
	EachPlaceholder(text, func(name []byte, start, end int) {
		cell := string(name)
		column, found := slices.BinarySearch(t.Columns, cell)
		if found {
			cell = cells[column]
		}
		if (found || cell == "{") && len(filled) <= limit {
			filled, done = append(append(filled, text[done:start]...), cell...), end
		}
	})
	filled = append(filled, text[done:]...)
	return filled, len(filled) <= limit
}

func (c *Contract) validateTable() error {
	templateBytes := uint64(0)
	for _, input := range c.Inputs {
		switch {
		case !input.Template:
		case c.Table == nil:
			return fmt.Errorf("input %q is a template, but the job has no table to fill it from", input.Name)
		case input.Kind != Whole || input.Name == TableInput:
			return fmt.Errorf("input %q cannot be a template, which is a single whole file", input.Name)
		default:
			templateBytes += input.Size
		}
	}
	switch hasInput := len(c.Inputs) > 0 && c.Inputs[0].Name == TableInput; {
	case c.Table == nil && !hasInput:
		return nil
	case c.Table == nil || !hasInput || c.Inputs[0].Kind != Whole && c.Inputs[0].Kind != Chunked:
		return fmt.Errorf("a job with a table has its rows in the file %q, and no other job has that input", TableInput)
	case templateBytes > MaxTemplateBytes:
		return fmt.Errorf("the templates have over %d MiB together", MaxTemplateBytes>>20)
	case c.Shards > c.Table.Rows || c.Table.Rows > MaxShards:
		return fmt.Errorf("shards is %d, but the table has %d rows", c.Shards, c.Table.Rows)
	case len(c.Table.Columns) < 1 || len(c.Table.Columns) > MaxColumns:
		return fmt.Errorf("a job uses from 1 to %d of its table's columns", MaxColumns)
	}
	previous := ""
	for _, column := range c.Table.Columns {
		if column <= previous || len(column) > MaxNameBytes || !utf8.ValidString(column) || strings.ContainsAny(column, "{}") {
			return errors.New("a table's columns must be distinct and sorted, and each have 1 to 200 bytes of UTF-8 with no brace")
		}
		previous = column
	}
	return nil
}
