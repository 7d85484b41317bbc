package sandbox

import (
	"errors"
	"fmt"
	"testing"
)

func TestFilesInOutTakeOnlyTheMemoryThatTheyAskFor(t *testing.T) {
	const scratchMiB = 200
	c, admitted := admitText(t, command(fmt.Sprintf(`(memory 17) (func $main (param $i i32)
		(i32.store8 (i32.const 0) (i32.const 115))
		(drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 1) (i64.const 64) (i64.const 0) (i32.const 1) (i32.const 8)))
		(i64.store (i32.const 0) (i64.const 0x10000000010000))
		(loop
			(drop (call $write (i32.load (i32.const 8)) (i32.const 0) (i32.const 1) (i32.const 12)))
			(br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const %d))))
		(call $answer (i64.const 7)))`, scratchMiB)))
	c.MemoryBytes = 2 << 20
	p := isolate(t, DefaultEngine, c, admitted, nil)
	shared, _ := p.shared.get(t.Context(), nil)
	process := shared.process
	before, full := process.Usage().ResidentBytes>>20, errors.New("full")
	for _, roomMiB := range []uint64{scratchMiB / 2, scratchMiB + 4} {
		result, err := p.Run(t.Context(), 0, RunOptions{Room: func(outBytes uint64) error {
			if held := process.Usage().ResidentBytes >> 20; held > before+outBytes>>20+32 {
				t.Errorf("it holds %d MiB as it asks for %d", held-before, outBytes>>20)
			}
			if outBytes > roomMiB<<20 {
				return full
			}
			return nil
		}})
		refused, answered := errors.Is(err, full) && errors.Is(err, ErrHost), err == nil && result.Outputs[0][0] == 7
		if fits := roomMiB > scratchMiB; refused == fits || answered != fits {
			t.Errorf("with room for %d MiB: %v, %v", roomMiB, result.Outputs, err)
		}
		if held := process.Usage().ResidentBytes >> 20; held > before+32 {
			t.Errorf("it still holds %d MiB after the shard", held-before)
		}
	}
}
