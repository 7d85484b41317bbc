package sandbox

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Limits on what makes a compiler's time or memory grow faster than a kernel's size. Go's own
// compiler, built as a kernel of 49 MB, uses 66% of the first, and under 7% of any other.
//
// They are only for new jobs, so that an analyst hears at once what agents would find out
// slowly. An export needs none of them, and what they miss is stopped by a [Budget].
const (
	maxFunctionBytes = 1 << 20
	maxNestedLoops   = 1000
	// A compiler tracks each local through each branch, at up to 30 bytes a pair.
	maxFunctionPairs = 20_000_000
	maxKernelPairs   = 400_000_000
)

// AdmitNew is [Admit] for the kernel of a new job. It first refuses, by name and at little cost,
// a kernel that would be too costly to admit or to compile, or whose stack can run into its data.
func AdmitNew(module []byte) ([]byte, error) { return admitChecked(module, checkCost, checkStack) }

// admitStored lets a pool run a stored contract again, whatever its stack does.
func admitStored(module []byte) ([]byte, error) { return admitChecked(module, checkCost) }

func admitChecked(module []byte, checks ...func(*wasm.Module) error) ([]byte, error) {
	m, err := decode(module)
	for i := 0; i < len(checks) && err == nil; i++ {
		err = checks[i](m)
	}
	if err != nil {
		return nil, fmt.Errorf("the kernel %w", err)
	}
	return Admit(module)
}

func checkCost(m *wasm.Module) error {
	var pairs int
	for i := range m.Functions {
		cost, err := functionPairs(m, &m.Functions[i])
		if err != nil {
			return fmt.Errorf("%w (function %d)", err, len(m.Imports)+i)
		}
		if pairs += cost; pairs > maxKernelPairs {
			return tooCostly("its functions' locals times their branches pass the limit of %d in all", maxKernelPairs)
		}
	}
	return nil
}

func functionPairs(m *wasm.Module, f *wasm.Function) (int, error) {
	if len(f.Code) > maxFunctionBytes {
		return 0, tooCostly("it has %d bytes in one function, and the limit is %d", len(f.Code), maxFunctionBytes)
	}
	body, err := m.Check(f)
	if err != nil {
		return 0, err
	}
	var branches, loops int
	var loopsOutside []int // of each block that is open
	for _, in := range body.Instructions {
		switch in.Op {
		case wasm.Block, wasm.Loop, wasm.If:
			branches, loopsOutside = branches+1, append(loopsOutside, loops)
		case wasm.BrIf:
			branches++
		case wasm.End:
			if last := len(loopsOutside) - 1; last >= 0 {
				loops, loopsOutside = loopsOutside[last], loopsOutside[:last]
			}
		}
		if in.Op == wasm.Loop {
			if loops++; loops > maxNestedLoops {
				return 0, tooCostly("it nests loops deeper than the limit of %d", maxNestedLoops)
			}
		}
	}
	locals := len(m.Types[f.Type].Params) + len(f.Locals)
	if locals*branches > maxFunctionPairs {
		return 0, tooCostly("one function has %d locals and %d branches, and the limit on their product is %d", locals, branches, maxFunctionPairs)
	}
	return locals * branches, nil
}

func tooCostly(format string, args ...any) error {
	return fmt.Errorf("is %w: %s", ErrTooCostly, fmt.Sprintf(format, args...))
}
