package schema

import (
	"encoding/hex"
	"testing"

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
	for _, added := range released {
		for name, numbers := range added {
			if File_record_proto.Enums().ByName(name) != nil {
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

func TestACommandIsRefusedOnlyByVersionsThatLackItsFields(t *testing.T) {
	encoded, _ := (&Command{Op: &Command_AddBatch{AddBatch: &AddBatch{}}}).MarshalVT()
	for version, known := range map[uint32]bool{2: false, 3: true, Version: true} {
		if err := CheckCommand(encoded, version); (err == nil) != known {
			t.Errorf("version %d says %v of a command of version 3", version, err)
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
