package reduce

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// failures are the shards of a subtree that failed, in a job that allows some to.
//
// They are part of its value, so whatever vouches for a value vouches for them: a quorum, a keeper's
// word, the result hash. A subtree may have more than the job allows, and still has a value. Only a
// fold from the job's first shard can tell which shard is the one too many, whatever the blocks were.
type failures struct {
	allowed uint64 // the contract's MayFail. With none, a value's encoding has no list.
	count   uint64
	first   []uint64 // rising, and at most allowed + 1 of them
}

func (f *failures) reset(allowed uint64) { *f = failures{allowed: allowed, first: f.first[:0]} }

func (f *failures) absorb(right *failures) {
	room := int(f.allowed) + 1 - len(f.first)
	f.count, f.first = f.count+right.count, append(f.first, right.first[:min(room, len(right.first))]...)
}

// appendEncoding writes the count, and then each listed shard, all as i64s.
func (f *failures) appendEncoding(out []byte) []byte {
	if f.allowed == 0 {
		return out
	}
	out = binary.AppendVarint(out, int64(f.count))
	for _, shard := range f.first {
		out = binary.AppendVarint(out, int64(shard))
	}
	return out
}

// maxFailuresBytes bounds that encoding for a block of some level.
func maxFailuresBytes(c *contract.Contract, level uint8) int {
	if c.MayFail == 0 {
		return 0
	}
	return binary.MaxVarintLen32 * int(1+min(c.MayFail+1, 1<<level))
}

// decode reads the failures among the shards from start up to end.
func (f *failures) decode(start, end uint64, rest []byte) (_ []byte, err error) {
	if f.allowed == 0 {
		return rest, nil
	}
	if f.count, rest, err = readWithin(0, end-start, rest); err != nil {
		return nil, err
	}
	for listed := range min(f.count, f.allowed+1) {
		var shard uint64
		// Each leaves room for those that follow it, listed or not.
		if shard, rest, err = readWithin(start, end-(f.count-listed), rest); err != nil {
			return nil, err
		}
		f.first, start = append(f.first, shard), shard+1
	}
	return rest, nil
}

// CountFailures returns how many shards have failed, as a sound encoding of a value says.
func CountFailures(c *contract.Contract, encoded []byte) (count uint64) {
	if c.MayFail > 0 {
		count, _, _ = readWithin(0, c.Shards, encoded)
	}
	return count
}

func readWithin(least, most uint64, encoded []byte) (_ uint64, rest []byte, _ error) {
	n, size, err := readVarint(encoded)
	if err != nil {
		return 0, nil, err
	}
	if n.high != 0 || n.low < least || n.low > most {
		return 0, nil, fmt.Errorf("has %v where only %d to %d can be", n.big(), least, most)
	}
	return n.low, encoded[size:], nil
}

// setFailed makes v the value of a shard that failed: no rows, and an empty file where one is kept.
func (v *Value) setFailed(c *contract.Contract, shard uint64) {
	v.shape(c.Outputs, c.MayFail)
	v.failed.count, v.failed.first = 1, append(v.failed.first, shard)
	for i, output := range c.Outputs {
		if v.tables[i].shape(output, 0); output.Reduce == contract.Files {
			v.tables[i].digest = contract.DigestOf(nil)
		}
	}
}

// FailedShards returns those that added nothing to the value, in order. The list is whole for a
// job's root, and for any subtree of a job that has one. The caller must not change it.
func (v *Value) FailedShards() []uint64 { return slices.Clip(v.failed.first) }

// FailedShardsTable names their list wherever it stands among a job's outputs. No output's name has a space.
const FailedShardsTable = "failed shards"

// TableOfShards returns a row for each.
func TableOfShards(shards []uint64) Table {
	return Table{typ: contract.I64, length: 1, words: shards, notSum: true}
}

// OutputsAndFailures is [Value.Outputs], with a [FailedShardsTable] if any have failed.
func (v *Value) OutputsAndFailures() Outputs {
	outputs := v.Outputs()
	if v.failed.count > 0 {
		outputs[FailedShardsTable] = TableOfShards(v.failed.first)
	}
	return outputs
}

// AddFailure adds the next shard as one that failed. The contract must allow some to.
func (f *Folder) AddFailure() error {
	return f.add(Block{Start: f.next}, func(own *Value) error {
		if f.c.MayFail == 0 {
			return errors.New("no shard of this job may fail")
		}
		own.setFailed(f.c, f.next)
		return nil
	})
}

// CheckFailures returns a [*TooManyFailures] if those added so far are more than the job allows.
// It is for a folder that starts at the job's first shard.
func (f *Folder) CheckFailures() error {
	var count uint64
	for _, tree := range f.stack {
		count += tree.value.failed.count
	}
	if count <= f.c.MayFail {
		return nil
	}
	all := failures{allowed: f.c.MayFail}
	for _, tree := range f.stack {
		all.absorb(&tree.value.failed)
	}
	return all.check()
}

func (f *failures) check() error {
	if f.count <= f.allowed {
		return nil
	}
	return &TooManyFailures{Shard: f.first[f.allowed], Earlier: slices.Clone(f.first[:f.allowed])}
}

// TooManyFailures fails a job that allows some. It matches [ErrOverflow], since no one block need show it.
type TooManyFailures struct {
	// Shard is the lowest that is one too many, so the shards before it make a job that has a result.
	Shard   uint64
	Earlier []uint64
}

func (e *TooManyFailures) Error() string {
	return fmt.Sprintf("it is one more than may_fail = %d allows, after %s", len(e.Earlier), NameShards(e.Earlier))
}

// Is implements the interface of [errors.Is].
func (e *TooManyFailures) Is(target error) bool { return target == ErrOverflow }

// NameShards lists the first few of some shards for a message, as in "shards 3, 7 and 12".
func NameShards(shards []uint64) string {
	const shown = 20
	var words []string
	for _, shard := range shards[:min(len(shards), shown)] {
		words = append(words, strconv.FormatUint(shard, 10))
	}
	if len(shards) > shown {
		words = append(words, fmt.Sprintf("%d more", len(shards)-shown))
	}
	last := len(words) - 1
	if last < 1 {
		return "shard " + strings.Join(words, "")
	}
	return "shards " + strings.Join(words[:last], ", ") + " and " + words[last]
}
