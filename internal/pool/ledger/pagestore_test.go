package ledger

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A meter is a store that counts the bytes written to it.
type meter struct {
	memstore.Store
	written int
}

func (m *meter) Set(key, value []byte) {
	m.written += len(key) + len(value)
	m.Store.Set(key, value)
}

func TestAPageIsWrittenInProportionToItsChanges(t *testing.T) {
	tier.Long(t)
	const shards = 512
	c, store := &clerk{}, &meter{Store: memstore.Store{}}
	p := &page{job: &Job{record: &schema.Job{}}, span: reduce.Block{Level: 9}}
	change := func(shard uint64) {
		b, _ := p.search(reduce.Block{Start: shard})
		if b == nil {
			b = p.cut(reduce.Block{Start: shard})
			b.Answers = append(b.Answers, Answer{})
		}
		b.Votes = append(b.Votes, vote{Worker: 40_000, Index: 1 << 30, Class: 1, Seconds: 1})
		c.saveBlock(p, b)
	}
	for vote := range uint64(2 * shards) {
		if change(vote % shards); vote%4 == 3 {
			p.checkpoint(store)
		}
	}
	p.folded, p.settled = true, shards
	whole := len(p.checkpoint(store))
	if store.written > 4*whole || len(store.Store) != 1 {
		t.Errorf("a page of %d bytes took %d to write, and is left in %d records", whole, store.written, len(store.Store))
	}

	store.written = 0
	change(7) // as after a catch
	if p.checkpoint(store); store.written > whole/100 {
		t.Errorf("one more vote in a page that was done took %d bytes to write", store.written)
	}
	for range 10_000 {
		p.checkpoint(store)
	}
	if len(store.Store) > 1000 {
		t.Errorf("the page has gathered %d records", len(store.Store))
	}
}
