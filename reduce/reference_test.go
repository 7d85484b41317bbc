package reduce_test

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// This file is the specification done the slow, obvious way. It shares no code with the package.

type naiveCell struct {
	integer *big.Int // nil for an f64
	float   float64
}

type naiveRow struct {
	shard, index int
	cells        []naiveCell
}

func (a naiveCell) compare(b naiveCell) int {
	if a.integer != nil {
		return a.integer.Cmp(b.integer)
	}
	return cmp.Or(cmp.Compare(a.float, b.float), cmp.Compare(math.Copysign(1, a.float), math.Copysign(1, b.float)))
}

func naiveRows(o contract.Output, shard int, file []byte) (rows []naiveRow) {
	for raw := range slices.Chunk(file, o.RowBytes()) {
		row := naiveRow{shard: shard, index: len(rows)}
		for word := range slices.Chunk(raw, 8) {
			bits := binary.LittleEndian.Uint64(word)
			if o.Type == contract.I64 {
				row.cells = append(row.cells, naiveCell{integer: big.NewInt(int64(bits))})
			} else {
				row.cells = append(row.cells, naiveCell{float: math.Float64frombits(bits)})
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// naiveOutput reduces output k, given every shard's files. One that has failed has none.
func naiveOutput(o contract.Output, k int, shards [][][]byte) []naiveRow {
	var all []naiveRow
	for shard, files := range shards {
		if files != nil {
			all = append(all, naiveRows(o, shard, files[k])...)
		}
	}
	switch o.Reduce {
	case contract.Concat:
		return all
	case contract.Top:
		slices.SortFunc(all, func(a, b naiveRow) int {
			return cmp.Or(b.cells[0].compare(a.cells[0]), a.shard-b.shard, a.index-b.index)
		})
		return all[:min(len(all), int(o.Keep))]
	}
	if all == nil {
		return nil
	}
	var result naiveRow
	for column := range o.Length {
		cells := make([]*naiveCell, len(shards))
		for _, row := range all {
			cells[row.shard] = &row.cells[column]
		}
		result.cells = append(result.cells, *naiveColumn(o.Reduce, cells))
	}
	return []naiveRow{result}
}

func naiveColumn(reducer contract.Reducer, cells []*naiveCell) *naiveCell {
	var present []naiveCell
	for _, cell := range cells {
		if cell != nil {
			present = append(present, *cell)
		}
	}
	switch {
	case present == nil:
		return nil
	case reducer == contract.Min:
		return new(slices.MinFunc(present, naiveCell.compare))
	case reducer == contract.Max:
		return new(slices.MaxFunc(present, naiveCell.compare))
	case len(cells) == 1:
		return cells[0]
	}
	k := 1
	for 2*k < len(cells) {
		k *= 2
	}
	left, right := naiveColumn(reducer, cells[:k]), naiveColumn(reducer, cells[k:])
	if left == nil || right == nil {
		return cmp.Or(left, right)
	} else if left.integer != nil {
		return &naiveCell{integer: new(big.Int).Add(left.integer, right.integer)}
	}
	return &naiveCell{float: left.float + right.float}
}

// naiveEncoding returns the root's encoding, or false if a sum overflowed.
func naiveEncoding(c *contract.Contract, shards [][][]byte) (out []byte, finite bool) {
	for k, o := range c.Outputs {
		rows := naiveOutput(o, k, shards)
		if o.Reduce == contract.Top || o.Reduce == contract.Concat {
			out = naiveVarint(out, big.NewInt(int64(len(rows))))
		}
		for _, row := range rows {
			for _, cell := range row.cells {
				switch {
				case cell.integer != nil:
					out = naiveVarint(out, cell.integer)
				case math.IsInf(cell.float, 0) || math.IsNaN(cell.float):
					return nil, false
				default:
					out = binary.LittleEndian.AppendUint64(out, math.Float64bits(cell.float))
				}
			}
		}
	}
	return out, true
}

func naiveVarint(out []byte, n *big.Int) []byte {
	z := new(big.Int).Lsh(n, 1)
	if n.Sign() < 0 {
		z.Neg(z).Sub(z, big.NewInt(1))
	}
	for z.BitLen() > 7 {
		group := new(big.Int)
		z.DivMod(z, big.NewInt(128), group)
		out = append(out, byte(group.Int64()+128))
	}
	return append(out, byte(z.Int64()))
}
