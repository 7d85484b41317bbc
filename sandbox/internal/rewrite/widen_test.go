package rewrite

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

func TestWideningRefusesWhatMayRelyOn32Bits(t *testing.T) {
	for op, refused := range map[wasm.Op]bool{wasm.I32ShrU: true, wasm.I32RemU: true, wasm.I32LtS: true, wasm.I32Sub: false, i32Rotl: false} {
		m := &wasm.Module{Memory: &wasm.Limits{}}
		m.AddFunction(wasm.Signature{}, nil, wasm.Code{}.I32(1).I32(2).Op(op).Op(wasm.Drop).Op(wasm.End))
		if err := Widen(m, 1); (err != nil) != refused || refused && !strings.Contains(err.Error(), "not known to work") {
			t.Errorf("%#x: %v", op, err)
		}
	}
}
