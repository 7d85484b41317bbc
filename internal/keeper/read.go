package keeper

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"runtime"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// ReadValue returns the value that key names in a coordinator's store, joined from its parts.
func ReadValue(store replica.Reader, key []byte) ([]byte, error) {
	var parts [][]byte
	for number := uint32(0); ; number++ {
		part, err := store.Get(ledger.PartKey(key, number))
		if err != nil {
			return nil, fmt.Errorf("reading value %x: %w", key, err)
		}
		switch parts = append(parts, part); {
		case len(part) >= ledger.PartBytes:
		case number == 0:
			return part, nil
		default:
			return joinParts(parts), nil
		}
	}
}

// joinParts yields between parts. Nothing can interrupt a copy, and a collection holds up the whole
// process until each has ended. Tens of MiB of fresh memory take long enough to unseat a leader.
func joinParts(parts [][]byte) []byte {
	value := make([]byte, 0, len(parts)*ledger.PartBytes)
	for _, part := range parts {
		value = append(value, part...)
		runtime.Gosched()
	}
	return value
}

// Read passes a piece's value to use, which must not keep it. The error is [ErrLost] if there is no sound copy.
func (k Keeper) Read(piece ledger.Piece, use func(value []byte) error) error {
	checked := func(value []byte) error { return useChecked(piece, value, use) }
	if piece.Batch != nil {
		batch, err := k.Objects.Get(nameOf(piece.Batch))
		if err != nil {
			return unreadable(piece, err)
		}
		part := batch[min(int(piece.Offset), len(batch)):]
		return checked(part[:min(int(piece.Length), len(part))])
	} else if piece.Object == nil {
		value, err := ReadValue(k.Store, piece.Key)
		if err != nil {
			return unreadable(piece, err)
		}
		return checked(value)
	}
	packed, err := k.Objects.Get(nameOf(piece.Object))
	if err != nil {
		return unreadable(piece, err)
	}
	err = wire.Unpack(packed, math.MaxInt, checked)
	if errors.Is(err, wire.ErrNotPacked) {
		return unreadable(piece, err)
	}
	return err
}

func nameOf(object *schema.Object) objects.Name { return objects.Name(ledger.NameOf(object)) }

func unreadable(piece ledger.Piece, err error) error {
	switch {
	case errors.Is(err, objects.ErrNotFound):
		return fmt.Errorf("%w: that of %v", errNoCopy, piece.Span)
	case errors.Is(err, replica.ErrNotFound), errors.Is(err, wire.ErrNotPacked):
		return fmt.Errorf("%w: that of %v: %w", ErrLost, piece.Span, err)
	}
	return fmt.Errorf("reading the value of %v: %w", piece.Span, err)
}

// useChecked has no hash to check only for what was folded before version 3 of the rules, or has outlived its job's votes.
func useChecked(piece ledger.Piece, value []byte, use func([]byte) error) error {
	if piece.Hash != (contract.Hash{}) && contract.HashOf(value) != piece.Hash {
		return fmt.Errorf("%w: that of %v does not have hash %s", ErrLost, piece.Span, piece.Hash)
	}
	return use(value)
}

// readSent is [Keeper.Read] for a value that a voter has sent.
func (p Plan) readSent(at int, use func(value []byte) error) error {
	err := wire.Unpack(p.fetched[at], p.Sent[at].RawBytes, func(value []byte) error {
		if contract.HashOf(value) != p.Pieces[at].Hash {
			return ErrNotTheValue
		}
		return use(value)
	})
	if errors.Is(err, wire.ErrNotPacked) {
		return ErrNotTheValue
	}
	return err
}

// readAll passes on the values of a plan in order. With an error it returns the place of the piece that caused it.
func (k Keeper) readAll(plan Plan, use func(piece ledger.Piece, value []byte) error) (at int, err error) {
	end := plan.Pieces[len(plan.Pieces)-1].Span.End()
	next := func(value []byte) error {
		if err := use(plan.Pieces[at], value); err != nil {
			return err
		}
		at++
		k.tell(peer.Moved)
		return nil
	}
	for at < len(plan.Pieces) && err == nil {
		from := at
		if plan.Sent != nil {
			err = plan.readSent(at, next)
		} else if plan.Pieces[at].Batch != nil {
			err = k.readBatched(plan, at, next)
		} else if err = k.readNeighbours(plan.Pieces[at:], end, next); err == nil && at == from {
			err = k.Read(plan.Pieces[at], next)
		}
	}
	return at, err
}

// readNeighbours reads the first pieces in one pass over the store, if they lie
// side by side in it. That costs a fraction of looking each one up. It leaves a
// value of several parts, and all after it, to the caller.
func (k Keeper) readNeighbours(pieces []ledger.Piece, end uint64, use func(value []byte) error) error {
	prefix := pieces[0].NeighbourPrefix(end)
	if prefix == nil {
		return nil
	}
	err := k.Store.Scan(prefix, func(key, value []byte) error {
		if len(pieces) == 0 || pieces[0].Key == nil || !bytes.HasPrefix(key, pieces[0].Key) {
			return nil // outvoted
		}
		if len(value) == ledger.PartBytes {
			return errSeveralParts
		}
		piece := pieces[0]
		pieces = pieces[1:]
		return useChecked(piece, value, use)
	})
	if errors.Is(err, errSeveralParts) {
		return nil
	}
	return err
}

var errSeveralParts = errors.New("the value has several parts")
