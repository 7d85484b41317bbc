package peer

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"testing"
	"time"
)

type sample struct {
	Name  string
	At    time.Time
	Parts []*sample
	Sizes map[string]int
	Data  []byte
}

var samples = []sample{
	{},
	{Name: "a", At: time.Unix(7, 0).UTC(), Parts: []*sample{{Name: "b"}}, Sizes: map[string]int{"c": 1}},
	{Data: make([]byte, 3*descriptionBytes)},
	{Name: "d"},
}

func newlyEncoded(t testing.TB, message any) []byte {
	var stream bytes.Buffer
	if err := gob.NewEncoder(&stream).Encode(message); err != nil {
		t.Fatal(err)
	}
	return stream.Bytes()
}

// Servers of other releases make a new coder for each message.
func TestKeptCodersWriteAndReadWhatNewOnesDo(t *testing.T) {
	for range 3 {
		for _, message := range []any{samples[0], samples[1], samples[2], samples[3], samples, "text", []uint64{1, 300}} {
			stream, err := encode(message)
			if want := newlyEncoded(t, message); err != nil || !bytes.Equal(stream, want) {
				t.Fatalf("%T is encoded as %.80x (%v), and not as %.80x", message, stream, err, want)
			}
			got := reflect.New(reflect.TypeOf(message))
			if decode(bytes.NewReader(stream[:len(stream)-1]), got.Interface()) == nil {
				t.Fatalf("a %T that is cut short is decoded", message)
			}
			for range 2 {
				got = reflect.New(reflect.TypeOf(message))
				if err := decode(bytes.NewReader(stream), got.Interface()); err != nil || !reflect.DeepEqual(got.Elem().Interface(), message) {
					t.Fatalf("%T is decoded wrongly (%v)", message, err)
				}
			}
		}
	}
}

func FuzzNoStreamSpoilsAKeptDecoder(f *testing.F) {
	sound := newlyEncoded(f, samples[1])
	f.Add(sound)
	f.Add(newlyEncoded(f, samples[3]))
	f.Add([]byte{0, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		_ = decode(bytes.NewReader(stream), new(sample))
		var got sample
		if err := decode(bytes.NewReader(sound), &got); err != nil || !reflect.DeepEqual(got, samples[1]) {
			t.Fatalf("the next stream gives %v (%v)", got, err)
		}
	})
}
