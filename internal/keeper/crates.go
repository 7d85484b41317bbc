package keeper

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A crate is an object with the kept files of some blocks of one job. It has a row for each file,
// and then the files as their voters packed them. Both go by shard, and within a shard by output.
//
//	row = digest (40 bytes) ‖ offset (4) ‖ length (4) ‖ CRC-32 of the file's number in its job (8) and all that (4)
//
// So a file is read without its neighbours, and a row that is damaged or misplaced is noticed.

// RowBytes is the size of a crate's row.
const RowBytes = contract.DigestBytes + 12

type row struct {
	digest contract.Digest
	packed objects.Range
	// sum is not stored. It is the CRC-32 that the packed file had before it was checked.
	sum uint32
}

func (r row) append(table []byte, number uint64) []byte {
	e := contract.Encoder(table)
	e.Digest(r.digest)
	e = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(e, uint32(r.packed.Offset)), uint32(r.packed.Length))
	return binary.BigEndian.AppendUint32(e, rowSum(number, e[len(table):]))
}

func readRow(table []byte, number uint64) (r row, sound bool) {
	d := contract.Decoder{Rest: table[:RowBytes]}
	r.digest = d.Digest()
	r.packed = objects.Range{Offset: uint64(binary.BigEndian.Uint32(d.Rest)), Length: uint64(binary.BigEndian.Uint32(d.Rest[4:]))}
	return r, binary.BigEndian.Uint32(d.Rest[8:]) == rowSum(number, table[:RowBytes-crc32.Size])
}

func rowSum(number uint64, fields []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, number)), crc32.IEEETable, fields)
}

// keptOutputs returns the places of the outputs whose files are kept.
func keptOutputs(c *contract.Contract) (places []int) {
	for place, output := range c.Outputs {
		if output.Reduce == contract.Files {
			places = append(places, place)
		}
	}
	return places
}

// A cargo is what a voter has sent of one block, once it is checked. Its rows' offsets are within files.
type cargo struct {
	// first is the number of its first file in the job.
	first              uint64
	rows               []row
	digests            [][]contract.Digest // by output
	files, packedValue []byte
}

// openCargo checks the value against the hash that was voted for, and the files against the value.
func openCargo(c *contract.Contract, piece ledger.Piece, sent []byte, valueBytes int) (cargo, error) {
	places, rest := keptOutputs(c), sent
	digests := make([][]contract.Digest, len(places))
	opened := cargo{first: piece.Span.Start * uint64(len(places)), digests: digests}
	for range piece.Span.Size() {
		for i, place := range places {
			var packed []byte
			packed, rest = wire.CutItem(rest)
			r := row{packed: objects.Range{Offset: uint64(len(sent) - len(rest) - len(packed)), Length: uint64(len(packed))}, sum: crc32.ChecksumIEEE(packed)}
			if wire.Unpack(packed, int(c.Outputs[place].MaxBytes), func(file []byte) error { r.digest = contract.DigestOf(file); return nil }) != nil {
				return cargo{}, ErrNotTheValue
			}
			if len(packed) > wire.MaxPackedBytes(int(r.digest.Size)) { // or a voter could use up the analyst's quota with padding
				return cargo{}, ErrNotTheValue
			}
			opened.rows, digests[i] = append(opened.rows, r), append(digests[i], r.digest)
		}
	}
	if len(rest) > wire.ItemHeadBytes+wire.MaxPackedBytes(valueBytes) { // or padding would pass for files, when the leader plans their room
		return cargo{}, ErrNotTheValue
	}
	opened.files = sent[:len(sent)-len(rest)]
	opened.packedValue, _ = wire.CutItem(rest)
	err := wire.Unpack(opened.packedValue, valueBytes, func(encoded []byte) error {
		if contract.HashOf(encoded) != piece.Hash {
			return ErrNotTheValue
		}
		value, err := reduce.Decode(c, piece.Span, encoded)
		if err != nil {
			return ErrMalformed
		}
		for i, place := range places {
			if contract.JoinAll(digests[i]) != value.Digest(place) {
				return ErrNotTheValue
			}
		}
		return nil
	})
	if errors.Is(err, wire.ErrNotPacked) {
		err = ErrNotTheValue
	}
	if err != nil {
		return cargo{}, err
	}
	return opened, nil
}

// crate puts the files of those of a plan's cargoes that are sound. If none is, there is no object.
func (k Keeper) crate(task *Task, plan Plan, o *Outcome) (err error) {
	cargoes := make([]cargo, len(plan.Pieces))
	o.Cargoes = make([]Outcome, len(plan.Pieces))
	open := func(i int) {
		opened, err := openCargo(task.Contract, plan.Pieces[i], plan.fetched[i], plan.Sent[i].RawBytes)
		k.tell(peer.Moved)
		if err == nil && plan.Sent[i].ValueWanted {
			o.Cargoes[i].Object, err = k.put(task, plan, slices.Clone(opened.packedValue))
		}
		if cargoes[i] = opened; err != nil {
			cargoes[i] = cargo{}
			o.Cargoes[i].fail(err)
		}
	}
	var others errgroup.Group
	others.SetLimit(k.Goroutines)
	for i := range cargoes {
		if !others.TryGo(func() error { open(i); return nil }) {
			open(i)
		}
	}
	_ = others.Wait() // none fails

	var pieces []ledger.Piece
	var sound []cargo
	for i, c := range cargoes {
		if c.rows != nil {
			pieces, sound = append(pieces, plan.Pieces[i]), append(sound, c)
		}
	}
	if sound == nil {
		return nil
	}
	data := joinCargoes(sound)
	if o.Object, err = k.put(task, plan, data); err != nil {
		return err
	} else if !holds(data, sound) {
		return errors.New("some files changed in this server's memory")
	}
	o.CrateWord = ledger.CrateWord(task.Contract.Hash(), pieces, o.Object)
	return nil
}

// holds is asked once a crate has its name. A bit that flipped between the check and then would spoil every copy.
func holds(crate []byte, cargoes []cargo) bool {
	table := crate
	for _, c := range cargoes {
		for n, checked := range c.rows {
			r, sound := readRow(table, c.first+uint64(n))
			if !sound || r.digest != c.digests[n%len(c.digests)][n/len(c.digests)] ||
				r.packed.End() > uint64(len(crate)) || crc32.ChecksumIEEE(crate[r.packed.Offset:r.packed.End()]) != checked.sum {
				return false
			}
			table = table[RowBytes:]
		}
	}
	return true
}

func joinCargoes(cargoes []cargo) []byte {
	var offset, fileBytes uint64
	for _, c := range cargoes {
		offset, fileBytes = offset+uint64(len(c.rows))*RowBytes, fileBytes+uint64(len(c.files))
	}
	data := make([]byte, 0, offset+fileBytes)
	for _, c := range cargoes {
		for n, r := range c.rows {
			r.packed.Offset += offset
			data = r.append(data, c.first+uint64(n))
		}
		offset += uint64(len(c.files))
	}
	for _, c := range cargoes {
		data = append(data, c.files...)
	}
	return data
}
