package keeper

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestConcatsThatAreTooLargeTogetherOverflowBeforeTheRestIsRead(t *testing.T) {
	// Each shard has 8 MiB in each of 8 outputs, so the fifth passes the limit. A zero takes one byte.
	const outputs, values, shards = 8, 1 << 20, 8
	c := &contract.Contract{Shards: shards}
	var value []byte
	for i := range outputs {
		c.Outputs = append(c.Outputs, contract.Output{Name: fmt.Sprint("map", i), Type: contract.I64, Length: values, Reduce: contract.Concat})
		value = append(binary.AppendVarint(value, 1), make([]byte, values)...)
	}
	plan, packed := Plan{}, wire.Pack(value)
	for shard := range uint64(shards) {
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: reduce.Block{Start: shard}, Hash: contract.HashOf(value)})
		plan.Sent = append(plan.Sent, Whole(packed, len(value)))
	}
	made := Keeper{}.Do(&Task{Contract: c, Product: Trial, Plans: []Plan{plan}})[0]
	if !errors.Is(made.Err(), reduce.ErrOverflow) || made.Piece != 4 || made.Word == (contract.Hash{}) {
		t.Errorf("at piece %d: %v", made.Piece, made.Err())
	}
}
