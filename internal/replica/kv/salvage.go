package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

// Salvage is a scan that goes on past damage. It tells lack of each range of keys that it cannot read, in their order.
func Salvage(r Reader, prefix []byte, visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
	switch r := r.(type) {
	case *Pebble:
		return r.salvage(prefix, visit, lack)
	case pebbleReader:
		return r.salvage(prefix, visit, lack)
	}
	return r.Scan(prefix, visit)
}

func (r pebbleReader) salvage(prefix []byte, visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
	for next := bytes.Clone(prefix); next != nil; {
		var refusal error
		err := r.ScanFrom(prefix, bytes.Clone(next), func(key, value []byte) error {
			next = append(append(next[:0], key...), 0)
			refusal = visit(key, value)
			return refusal
		})
		if refusal != nil || !errors.Is(err, ErrDamaged) {
			return err
		}
		gap := r.gapFrom(next, afterPrefix(prefix))
		if err := lack(gap, err); err != nil {
			return err
		}
		next = bytes.Clone(gap.To)
	}
	return nil
}

// gapFrom measures the damage at which a scan has failed. A large value lies in another file than its key, which is
// then all that is lost. Otherwise a block of keys is. Its end is found by walking back from some sound place beyond it.
func (r pebbleReader) gapFrom(from, end []byte) keyvalue.Gap {
	if key := r.firstKey(from, end); key != nil {
		return keyvalue.Gap{From: key, To: keyvalue.After(key)}
	}
	for _, beyond := range append(placesBeyond(from), end) {
		if key := r.walkBack(beyond, keyvalue.After(from)); key != nil {
			return keyvalue.Gap{From: from, To: key}
		}
	}
	return keyvalue.Gap{From: from}
}

// placesBeyond returns keys that are ever farther from one. They are few, since a failing disk is slow to refuse each read.
func placesBeyond(key []byte) (places [][]byte) {
	const usualBytes = 10 // a space, a kind and a number
	key = keyvalue.After(key)
	for at := min(len(key), usualBytes) - 1; at > 0; at-- {
		for step := 1; int(key[at])+step <= 0xff && (step == 1 || at == 1); step *= 2 {
			places = append(places, append(bytes.Clone(key[:at]), key[at]+byte(step)))
		}
	}
	return places
}

func (r pebbleReader) firstKey(from, end []byte) []byte {
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
	if err != nil {
		return nil
	}
	defer iterator.Close()
	if !iterator.First() {
		return nil
	}
	return bytes.Clone(iterator.Key())
}

// walkBack returns the lowest key that it reaches, or nil.
func (r pebbleReader) walkBack(beyond, least []byte) (key []byte) {
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: least, UpperBound: beyond})
	if err != nil {
		return nil
	}
	defer iterator.Close()
	for iterator.Last(); iterator.Valid(); iterator.Prev() {
		key = append(key[:0], iterator.Key()...)
	}
	return key
}
