package ledger

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestALargePageKeepsBlocksThatAreCutInAnyOrder(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := &page{job: &Job{}, span: reduce.Block{Start: 1 << 12, Level: 12}, version: 7}
		covering, hadLate := make([]*block, p.span.Size()), false // by shard
		for try := range 3 * len(covering) {
			level := uint8(random.IntN(8) / 6 * random.IntN(4))
			offset := random.Uint64N(p.span.Size()) >> level << level
			span, under := reduce.Block{Start: p.span.Start + offset, Level: level}, covering[offset:offset+1<<level]
			wanted, wantedFree := under[0], !slices.ContainsFunc(under, func(b *block) bool { return b != nil })
			if wanted != nil && spanOf(wanted) != span {
				wanted = nil
			}
			if b, free := p.search(span); b != wanted || free != wantedFree {
				t.Fatalf("seed %d: a search for %v finds %v, and free is %v", seed, span, b, free)
			}
			if wantedFree {
				copy(under, slices.Repeat([]*block{p.cut(span)}, len(under)))
			}
			if hadLate = hadLate || len(p.late.blocks) > 0; try%1000 == 0 {
				all := slices.Compact(slices.DeleteFunc(slices.Clone(covering), func(b *block) bool { return b == nil }))
				if !slices.Equal(p.blocks(), all) || !bytes.Equal(p.encode(), marshal(recordOf(7, all))) {
					t.Fatalf("seed %d: after %d tries, the page does not list its %d blocks in order", seed, try, len(all))
				}
				if spans := slices.Collect(Page{p}.Blocks()); len(spans) != len(all) {
					t.Fatalf("seed %d: after %d tries, a new leader would see %d of the page's %d blocks", seed, try, len(spans), len(all))
				}
			}
		}
		if !hadLate {
			t.Fatalf("seed %d: no block was ever late", seed)
		}
	}
}

func recordOf(version uint64, blocks []*block) *schema.Page {
	r := &schema.Page{Version: version}
	for _, b := range blocks {
		b.fill(extend(&r.Blocks))
	}
	return r
}

// A field that the schema gains must get its place in a block too, or a restart would lose it.
func TestABlockKeepsEveryFieldOfItsRecord(t *testing.T) {
	for seed := range uint64(50) {
		stored, again := &schema.PageBlock{}, &schema.PageBlock{}
		setFields(stored.ProtoReflect(), rand.New(rand.NewPCG(seed, 0)))
		for _, a := range stored.Answers { // an answer is a value or a failure
			if a.Unlogged {
				a.Failure = nil
			} else {
				a.Hash = nil
			}
		}
		blockFrom(stored).fill(again)
		if !proto.Equal(stored, again) {
			t.Fatalf("seed %d: %v came back as %v", seed, stored, again)
		}
	}
}

// setFields gives every field of a message, at any depth, a random value.
func setFields(m protoreflect.Message, random *rand.Rand) {
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); {
		case f.IsList():
			for range random.IntN(4) {
				if list := m.Mutable(f).List(); f.Message() != nil {
					setFields(list.AppendMutable().Message(), random)
				} else {
					list.Append(randomLike(list.NewElement(), random))
				}
			}
		case f.Message() != nil:
			setFields(m.Mutable(f).Message(), random)
		default:
			m.Set(f, randomLike(f.Default(), random))
		}
	}
}

func randomLike(zero protoreflect.Value, random *rand.Rand) protoreflect.Value {
	small := 1 + random.Uint32N(200)
	values := map[reflect.Kind]any{
		reflect.Bool: small%2 == 0, reflect.Uint32: small, reflect.Uint64: random.Uint64(), reflect.Float32: float32(small),
		reflect.String: "text", reflect.Slice: bytes.Repeat([]byte{byte(small)}, 32),
	}
	return protoreflect.ValueOf(values[reflect.TypeOf(zero.Interface()).Kind()])
}
