package fleetsim

import (
	"bytes"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A store is a coordinator's disk, in memory. It never fails: the pool simulator is for that.
type store struct {
	records *btreemap.BTreeMap[string, []byte]
}

func newStore() store {
	const degree = 16
	return store{btreemap.New[string, []byte](degree, strings.Compare)}
}

func (s store) Set(key, value []byte) { s.records.ReplaceOrInsert(string(key), bytes.Clone(value)) }

func (s store) Delete(key []byte) { s.records.Delete(string(key)) }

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
	if _, value, found := s.records.Get(string(key)); found {
		return bytes.Clone(value), nil
	}
	return nil, replica.ErrNotFound
}

func (s store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	for key, value := range s.records.Ascend(btreemap.GE(string(prefix)), btreemap.Max[string]()) {
		if !strings.HasPrefix(key, string(prefix)) {
			break
		}
		if err := visit([]byte(key), value); err != nil {
			return err
		}
	}
	return nil
}
