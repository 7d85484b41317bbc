package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// shortBody is the most instructions that a function may have and return unchecked.
// A full stack of such functions, calling nothing but others, ends in about a second.
const shortBody = 128

// checkpoints returns, for each instruction, whether a kernel must look just before it
// to see if it was told to stop. Between two looks it then does a bounded amount of work.
// Loops and recursion are not the only way to take long: so is a run of bulk
// instructions, or of calls to a long function, or of returns into one.
func checkpoints(body wasm.Body) []bool {
	before := make([]bool, len(body.Instructions))
	before[0] = uses(body, wasm.Call, wasm.CallIndirect)
	var depth uint32
	for i, in := range body.Instructions {
		if in.Op == wasm.Loop || isBulk(in.Op) {
			before[i+1] = true
		}
		if len(body.Instructions) > shortBody && returns(in, depth) {
			before[i] = true
		}
		depth = nest(depth, in)
	}
	return before
}

// returns reports whether in may leave the function, from within so many blocks.
func returns(in wasm.Instruction, depth uint32) bool {
	return in.Op == wasm.Return || in.Op == wasm.End && depth == 0 || branches(in) && slices.Contains(in.Targets(), depth)
}

// isBulk reports whether op takes as long as its last operand says.
func isBulk(op wasm.Op) bool {
	switch op {
	case wasm.MemoryCopy, wasm.MemoryFill, wasm.MemoryInit, wasm.TableCopy, wasm.TableFill, wasm.TableInit:
		return true
	}
	return false
}
