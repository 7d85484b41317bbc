package poolsim

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A store stands in for Pebble, whose goroutines cannot be stepped. It keeps the
// same contract: it is in memory until a flush, and also flushes when it likes.
type store struct {
	records
	d   *disk
	dir string
}

type records map[string][]byte

const tableName = "/table"

func (d *disk) openStore(dir string, create bool) (replica.Store, error) {
	s := &store{records: records{}, d: d, dir: dir}
	if create {
		return s, d.MkdirAll(dir, 0)
	}
	table := d.live[dir+tableName]
	if table == nil || len(table.data) < 4 || crc32.ChecksumIEEE(table.data[4:]) != binary.BigEndian.Uint32(table.data) {
		return nil, fmt.Errorf("%s is %w", dir+tableName, replica.ErrDamaged)
	}
	rest := slices.Clone(table.data[4:])
	field := func() []byte {
		length := binary.BigEndian.Uint32(rest)
		field := rest[4:][:length]
		rest = rest[4+length:]
		return field
	}
	for len(rest) > 0 {
		key := string(field())
		s.records[key] = field()
	}
	return s, nil
}

func (s *store) Flush() error {
	size := 4
	for key, value := range s.records {
		size += 8 + len(key) + len(value)
	}
	table := make([]byte, 4, size)
	for key, value := range s.records { // nothing depends on their order
		table = append(binary.BigEndian.AppendUint32(table, uint32(len(key))), key...)
		table = append(binary.BigEndian.AppendUint32(table, uint32(len(value))), value...)
	}
	binary.BigEndian.PutUint32(table, crc32.ChecksumIEEE(table[4:]))
	if _, err := s.d.Create(s.dir+"/next", vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	next := s.d.live[s.dir+"/next"]
	next.data, next.synced = table, len(table)
	if err := s.d.Rename(s.dir+"/next", s.dir+tableName); err != nil {
		return err
	}
	return wal.SyncDir(s.d, s.dir)
}

func (s *store) View() replica.View      { return maps.Clone(s.records) }
func (s *store) NewBatch() replica.Batch { return &batch{s: s} }

func (records) Close() error { return nil }

func (r records) Get(key []byte) ([]byte, error) {
	value, ok := r[string(key)]
	if !ok {
		return nil, replica.ErrNotFound
	}
	return slices.Clone(value), nil
}

func (r records) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r records) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	var keys []string
	for key := range r {
		if strings.HasPrefix(key, string(prefix)) && key >= string(first) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		value := slices.Clone(r[key])
		if err := visit([]byte(key), value); err != nil {
			return err
		}
		clear(value) // a visitor may not keep it
	}
	return nil
}

type batch struct {
	s       *store
	changes []func(records)
}

func (b *batch) Set(key, value []byte) {
	name, kept := string(key), slices.Clone(value)
	b.changes = append(b.changes, func(r records) { r[name] = kept })
}

func (b *batch) Delete(key []byte) {
	name := string(key)
	b.changes = append(b.changes, func(r records) { delete(r, name) })
}

func (b *batch) DeletePrefix(prefix []byte) {
	start := string(prefix)
	b.changes = append(b.changes, func(r records) {
		maps.DeleteFunc(r, func(key string, _ []byte) bool { return strings.HasPrefix(key, start) })
	})
}

func (b *batch) Commit() error {
	const earlyFlushes = 0.02
	for _, change := range b.changes {
		change(b.s.records)
	}
	if b.s.d.w.chance(earlyFlushes) {
		return b.s.Flush()
	}
	return nil
}
