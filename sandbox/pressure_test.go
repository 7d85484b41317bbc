package sandbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// crowdedLoops runs each computation in a loop of its own, among values that
// fill about all registers and are needed later. It also returns where each one's results end.
func crowdedLoops(t testing.TB, seed uint64) (module []byte, ends []int) {
	random, b, written := rand.New(rand.NewPCG(seed, 2)), newBuilder(t), 0
	for _, op := range computations() {
		const turns = 0
		locals, info := []wasm.Type{wasm.I32}, op.Info()
		for _, t := range slices.Concat(info.Params, info.Results) {
			locals = append(locals, slices.Repeat([]wasm.Type{t}, 1+random.IntN([]int{1, 3, 12, 24}[random.IntN(4)]))...)
		}
		pick := func(t wasm.Type) (local uint32) {
			for local == turns || locals[local] != t {
				local = random.Uint32N(uint32(len(locals)))
			}
			return local
		}
		c := wasm.Code{}.I32(3).Op(wasm.LocalSet, turns)
		for i, t := range locals[1:] {
			c = c.I32(8*random.Int32N(int32(len(operands)/8))).Op(loads[t], 0, operandsAt).Op(wasm.LocalSet, uint32(1+i))
		}
		// With the test at the top, the body ends in a jump, and its values are wanted in certain registers.
		c = c.Block().Loop().Op(wasm.LocalGet, turns).I32(0).Op(wasm.I32Eq).Op(wasm.BrIf, 1)
		statements := 1 + random.IntN(3)
		for range statements {
			c = c.Op(wasm.GlobalGet, cursor)
			for _, param := range info.Params {
				c = c.Op(wasm.LocalGet, pick(param))
			}
			if c = apply(c, op, byte(random.Uint32())); random.IntN(2) == 0 {
				c = c.Op(wasm.LocalTee, pick(info.Results[0]))
			}
			c = advance(c.Op(stores[info.Results[0]], 0, 0))
		}
		c = c.Op(wasm.LocalGet, turns).I32(1).Op(wasm.I32Sub).Op(wasm.LocalSet, turns).Op(wasm.Br, 0).Op(wasm.End).Op(wasm.End)
		for i, t := range locals[1:] {
			c = advance(c.Op(wasm.GlobalGet, cursor).Op(wasm.LocalGet, uint32(1+i)).Op(stores[t], 0, 0))
		}
		b.add(locals, c)
		written += 16 * (3*statements + len(locals) - 1)
		ends = append(ends, written)
	}
	return b.finish(), ends
}

// The interpreter has no registers, so it is the oracle.
func TestBitsInCrowdedLoops(t *testing.T) {
	tier.Long(t)
	for seed := range *modules / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			module, ends := crowdedLoops(t, seed)
			want := output(t, job{module: module}.load(t, Interpreter), 0)
			for _, e := range Engines() {
				got, from := output(t, job{module: module}.load(t, e), 0), 0
				for i, op := range computations() {
					if !bytes.Equal(got[from:ends[i]], want[from:ends[i]]) {
						t.Errorf("%s differs on instruction %#x", e, op)
					}
					from = ends[i]
				}
			}
		})
	}
}
