package wasi

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/contract"
)

// fillIn puts the shard's row of the table into its arguments and templates.
func (s *System) fillIn() {
	c, cells := s.contract, s.readRow()
	room, ok := contract.MaxArgBytes, false
	for i, arg := range c.Args {
		if s.args[1+i], ok = c.Table.Fill([]byte(arg), cells, room-1); !ok || bytes.IndexByte(s.args[1+i], 0) >= 0 {
			fail("has a row that gives its arguments over %d KiB, or a zero byte", contract.MaxArgBytes>>10)
		}
		room -= len(s.args[1+i]) + 1
	}
	s.filled = map[int]*node{}
	for _, template := range s.in.templates {
		text := make([]byte, template.length)
		s.readAt(template, text, 0)
		if text, ok = c.Table.Fill(text, cells, contract.MaxTemplateBytes-int(s.filledBytes)); !ok {
			fail("has a row that takes its templates past %d MiB", contract.MaxTemplateBytes>>20)
		}
		s.filled[template.input] = &node{name: template.name, kind: regularFile, inode: template.inode, data: content{head: text}}
		s.filledBytes += uint64(len(text))
		s.askForRoom()
	}
}

func (s *System) readRow() []string {
	const offsetBytes = 8
	read := func(start, end uint64) *contract.Decoder {
		if start > end || end > s.contract.Inputs[0].Size || end-start > contract.MaxRowBytes {
			fail("has no sound row in the table")
		}
		part := make([]byte, end-start)
		abandonIf(s.readInput(0, part, start))
		return &contract.Decoder{Rest: part}
	}
	offsets := read(s.shard*offsetBytes, (s.shard+2)*offsetBytes)
	row, cells := read(offsets.Number(), offsets.Number()), make([]string, len(s.contract.Table.Columns))
	for i := range cells {
		cells[i] = row.Text()
	}
	if row.Short || len(row.Rest) > 0 {
		fail("has no sound row in the table")
	}
	return cells
}

// asSeen returns a node of /in as this shard sees it.
func (s *System) asSeen(n *node) *node {
	if n.isTemplate {
		return s.filled[n.input]
	}
	return n
}
