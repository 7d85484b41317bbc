package wasm

import (
	"bytes"
	"math"
	"os"
	"testing"
)

func TestSignedIntegersRoundTrip(t *testing.T) {
	for _, value := range []int32{0, -1, 63, 64, -64, -65, 1 << 27, -1<<27 - 1, math.MaxInt32, math.MinInt32} {
		r := reader{Code{}.I32(value)}
		if got := int32(r.instruction().A); got != value || !r.done() {
			t.Errorf("%d came back as %d", value, got)
		}
	}
}

// Package sandbox compares what is valid with wasmtime's opinion. This needs no cgo.
func FuzzDecode(f *testing.F) {
	seed, err := os.ReadFile("../../selftest.wasm")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, binary []byte) {
		FunctionNames(binary) // must not panic
		m, err := Decode(binary)
		if err != nil {
			return
		}
		for i := range m.Functions {
			_, _ = m.Check(&m.Functions[i]) // must not panic
		}
		encoded := m.Encode()
		if again, err := Decode(encoded); err != nil || !bytes.Equal(again.Encode(), encoded) {
			t.Errorf("encoding changed the module (%v)", err)
		}
	})
}
