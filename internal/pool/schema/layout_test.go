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
	for _, r := range releases {
		for name, numbers := range r.added {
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
}

func TestEachReleaseTakesOnlyTheCommandsThatItKnows(t *testing.T) {
	if len(releases) != Version-OldestVersion {
		t.Fatalf("%d releases are listed for the versions from %d to before %d", len(releases), OldestVersion, Version)
	}
	for _, f := range layouts["Command"].fields {
		if f == nil {
			continue
		}
		encoded := protowire.AppendBytes(protowire.AppendTag(nil, f.Number(), protowire.BytesType), nil)
		known := false
		for _, r := range releases {
			known = known || slices.Contains(r.added["Command"], int32(f.Number()))
			if old, today := CheckCommand(encoded, r.rules), CheckCommand(encoded, Version); (old == nil) != known || today != nil {
				t.Errorf("of %s version %d says %v, and this one %v", f.Name(), r.rules, old, today)
			}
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
