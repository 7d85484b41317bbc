package fleetsim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A store is a coordinator's disk, in memory. It never fails: the pool simulator is for that.
type store struct {
	records *btreemap.BTreeMap[storeKey, []byte]
}

// A storeKey has its first bytes beside it. They decide most comparisons, which then follow no pointer.
type storeKey struct {
	head  [3]uint64
	whole string
}

func keyOf(key []byte) storeKey {
	var head [24]byte
	copy(head[:], key)
	return storeKey{[3]uint64{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), binary.BigEndian.Uint64(head[16:])}, string(key)}
}

func compareKeys(a, b storeKey) int {
	if a.head != b.head {
		return slices.Compare(a.head[:], b.head[:])
	}
	return strings.Compare(a.whole, b.whole)
}

func newStore() store {
	const degree = 16
	return store{btreemap.New[storeKey, []byte](degree, compareKeys)}
}

func (s store) Set(key, value []byte) { s.records.ReplaceOrInsert(keyOf(key), bytes.Clone(value)) }

func (s store) Delete(key []byte) { s.records.Delete(keyOf(key)) }

func (s store) DeletePrefix(prefix []byte) {
	var keys [][]byte
	_ = s.Scan(prefix, func(key, _ []byte) error {
		keys = append(keys, key)
		return nil
	})
	for _, key := range keys {
		s.Delete(key)
	}
}

func (s store) Get(key []byte) ([]byte, error) {
	if _, value, found := s.records.Get(keyOf(key)); found {
		return bytes.Clone(value), nil
	}
	return nil, replica.ErrNotFound
}

func (s store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return s.ScanFrom(prefix, prefix, visit)
}

func (s store) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	for key, value := range s.records.Ascend(btreemap.GE(keyOf(first)), btreemap.Max[storeKey]()) {
		if !strings.HasPrefix(key.whole, string(prefix)) {
			break
		}
		if err := visit([]byte(key.whole), value); err != nil {
			return err
		}
	}
	return nil
}
