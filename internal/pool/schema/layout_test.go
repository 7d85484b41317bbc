package schema

import (
	"encoding/hex"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestNoMessageHasAMap(t *testing.T) {
	for _, l := range layouts {
		for _, f := range l.fields {
			if f != nil && f.IsMap() {
				t.Errorf("%s is encoded in no fixed order, so equal states would have different digests", f.FullName())
			}
		}
	}
}

func TestEveryReleasedFieldIsStillRead(t *testing.T) {
	for name, numbers := range released {
		if File_record_proto.Enums().ByName(name) != nil || File_command_proto.Enums().ByName(name) != nil {
			continue
		}
		for _, number := range numbers {
			if l := layouts[name]; l == nil || int(number) >= len(l.fields) || l.fields[number] == nil {
				t.Errorf("field %d of %s is gone, and a stored log may hold it", number, name)
			}
		}
	}
}

func TestTheLastReleaseTakesOnlyTheCommandsThatItKnows(t *testing.T) {
	if Version != OldestVersion+1 {
		t.Fatal("one list of released fields serves only for neighbouring versions")
	}
	for _, f := range layouts["Command"].fields {
		if f == nil {
			continue
		}
		encoded := protowire.AppendBytes(protowire.AppendTag(nil, f.Number(), protowire.BytesType), nil)
		known := slices.Contains(released["Command"], int32(f.Number()))
		if old, today := CheckCommand(encoded, OldestVersion), CheckCommand(encoded, Version); (old == nil) != known || today != nil {
			t.Errorf("of %s the last release says %v, and this one %v", f.Name(), old, today)
		}
	}
}

func TestTheCanonicalFormIsFixedAndHasNoFloats(t *testing.T) {
	for _, speed := range []float64{0, 0.1, 0.10000000000000002} {
		worker := &Worker{Name: "a", Streak: 300, LogSpeed: speed, Verdicts: []*Verdict{{Level: 1}, {}}}
		worker.ProtoReflect().SetUnknown(protoreflect.RawFields{0xf8, 0x7f, 1})
		encoded, _ := worker.MarshalVT()
		if got := hex.EncodeToString(AppendCanonical(nil, worker, encoded)); got != "030161"+"0702ac02"+"0b03010100"+"0b00"+"00" {
			t.Errorf("at speed %v: %s", speed, got)
		}
	}
}

func BenchmarkCheckABallot(b *testing.B) {
	votes := new(Votes)
	for i := range uint32(1000) {
		votes.Votes = append(votes.Votes, &Vote{Worker: i, Job: 7, Start: uint64(i), Drawn: 1e6, Hash: make([]byte, 32), Seconds: 1, Awaited: true})
	}
	encoded, _ := (&Command{Op: &Command_Votes{Votes: votes}}).MarshalVT()
	for b.Loop() {
		if err := CheckCommand(encoded, Version); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(votes.Votes)), "ns/vote")
}
