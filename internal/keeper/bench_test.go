package keeper

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

type discard struct{ Objects }

func (discard) PutSparing(objects.Name, []byte, string) (bool, error) { return false, nil }

// BenchmarkMaps adds up eight flood maps of 2 MB that are a quarter wet, beside the two steps that no keeper can leave out.
func BenchmarkMaps(b *testing.B) {
	const cells, wet, maps = 250_000, 60_000, 8
	c := &contract.Contract{Shards: maps, Outputs: []contract.Output{{Name: "depths", Type: contract.F64, Length: cells, Reduce: contract.Sum}}}
	plan, random := Plan{Plan: ledger.Plan{Span: reduce.Block{Level: 3}}}, rand.New(rand.NewPCG(1, 2))
	var value []byte
	for shard := range uint64(maps) {
		value = make([]byte, cells*contract.ValueBytes)
		for cell, from := 0, random.IntN(wet); cell < wet; cell++ {
			binary.LittleEndian.PutUint64(value[(from+cell)*contract.ValueBytes:], math.Float64bits(4*random.Float64()))
		}
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: reduce.Block{Start: shard}, Hash: contract.HashOf(value)})
		plan.Sent = append(plan.Sent, Whole(wire.Pack(value), len(value)))
	}
	perMap := func(name string, count int, work func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*count), "ms/map")
		})
	}
	perMap("unpack", 1, func() { _ = wire.Unpack(plan.Sent[0].Parcels[0].Data, len(value), func([]byte) error { return nil }) })
	perMap("hash", 1, func() { contract.HashOf(value) })
	for name, wordOnly := range map[string]bool{"make": false, "confirm": true} {
		perMap(name, maps, func() {
			Keeper{Objects: discard{}}.Do(&Task{Contract: c, Product: Subtree, Plans: []Plan{plan}, WordOnly: wordOnly})
		})
	}
}
