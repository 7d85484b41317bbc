package keeper

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// However a page was cut, whatever was outvoted beside its values, and whichever
// of them have several parts, it folds to its shards in order.
func TestFoldsPiecesOfEveryShape(t *testing.T) {
	const shards, longRows = 1024, ledger.PartBytes/8 + 1
	c := &contract.Contract{Shards: shards, Outputs: []contract.Output{{Name: "rows", Type: contract.F64, Length: 1, Reduce: contract.Concat}}}
	for seed := range uint64(20) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memstore.Store{}
		put := func(span reduce.Block, rows []float64) ledger.Piece {
			folder := reduce.NewFolder(c, span.Start)
			for file, _ := binary.Append(nil, binary.LittleEndian, rows); folder.Next() < span.End(); file = nil {
				if err := folder.AddShard([][]byte{file}); err != nil {
					t.Fatal(err)
				}
			}
			value, _ := folder.Value()
			encoded := value.Encode()
			piece := ledger.Piece{Span: span, Hash: contract.HashOf(encoded)}
			piece.Key = ledger.ValueKey(1, span.Start, piece.Hash)
			for number, part := range slices.Collect(slices.Chunk(encoded, ledger.PartBytes)) {
				store.Set(ledger.PartKey(piece.Key, uint32(number)), part)
			}
			return piece
		}

		var pieces []ledger.Piece
		var want []float64
		for start := uint64(0); start < shards; start = pieces[len(pieces)-1].Span.End() {
			span, rows := reduce.Largest(start, shards, uint8(random.IntN(1+int(seed%10)))), []float64{float64(start)}
			if random.IntN(400) == 0 {
				rows = slices.Repeat(rows, longRows)
			}
			put(span, []float64{-1})
			pieces, want = append(pieces, put(span, rows)), append(want, rows...)
		}

		value, err := (Keeper{Store: store}).Fold(c, pieces)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		table := value.Outputs()["rows"]
		got := make([]float64, table.Rows())
		for row := range got {
			got[row] = table.Float(row, 0)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: the rows differ", seed)
		}

		gone := pieces[random.IntN(len(pieces))]
		store.DeletePrefix(gone.Key)
		if first, count, err := (Keeper{Store: store}).FoldFirst(c, pieces); err != nil || count != gone.Span.Start || (first == nil) != (count == 0) {
			t.Fatalf("seed %d: without %v it folded %d shards: %v", seed, gone.Span, count, err)
		}
		if _, err := (Keeper{Store: store}).Fold(c, pieces); !errors.Is(err, ErrLost) {
			t.Fatalf("seed %d: a missing value went unnoticed", seed)
		}
	}
}

// shelf has batches, and counts the parts that are read.
type shelf struct {
	Objects
	batches map[objects.Name][]byte
	parts   int
}

func (s *shelf) Get(name objects.Name) ([]byte, error) {
	if s.batches[name] == nil {
		return nil, objects.ErrNotFound
	}
	return s.batches[name], nil
}

func (s *shelf) ReadParts(parts []objects.Part) (found [][]byte) {
	found, s.parts = make([][]byte, len(parts)), s.parts+len(parts)
	for i, part := range parts {
		if data := s.batches[part.Name]; data != nil {
			found[i] = data[part.Range.Offset:part.Range.End()]
		}
	}
	return found
}

func TestATasksPagesShareTheirReadsOfABatch(t *testing.T) {
	const pages, level, batches = 8, 4, 4
	task, s := sumOf(Page, make([]float64, pages<<level)...), &shelf{batches: map[objects.Name][]byte{}}
	pieces, data := task.Plans[0].Pieces, make([][]byte, batches)
	for shard := range pieces {
		value := encoded(float64(shard))
		pieces[shard].Hash, pieces[shard].Offset, pieces[shard].Length = contract.HashOf(value), uint32(len(data[shard%batches])), uint32(len(value))
		data[shard%batches] = append(data[shard%batches], value...)
	}
	for shard := range pieces {
		name := objects.NameOf(1, data[shard%batches])
		s.batches[name], pieces[shard].Batch = data[shard%batches], &schema.Object{Stamp: 1, Hash: name.Hash[:], Size: name.Size}
	}
	task.Plans = nil
	for page := range slices.Chunk(pieces, 1<<level) {
		task.Plans = append(task.Plans, Plan{Plan: ledger.Plan{Span: reduce.Block{Start: page[0].Span.Start, Level: level}, Pieces: page}})
	}
	for page, made := range (Keeper{Objects: s}).Do(task) {
		if want := float64(page<<(2*level) + 15*16/2); !bytes.Equal(made.Value, encoded(want)) || s.parts != batches {
			t.Fatalf("page %d is %v after %d reads: %v", page, made.Value, s.parts, made.Err())
		}
	}

	delete(s.batches, objects.NameOf(1, data[1]))
	if made := (Keeper{Objects: s}).Do(task)[0]; !errors.Is(made.Err(), ErrLost) || made.Piece != 1 || !slices.Equal(made.AlsoLost, []int{4, 8, 12}) {
		t.Errorf("with a batch lost: %+v", made)
	}
}
