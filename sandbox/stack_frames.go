package sandbox

import "github.com/tidepool-compute/tidepool/sandbox/internal/wasm"

// A stackValue is what a [frameReader] knows of an operand or a local. The zero value is nothing.
type stackValue struct {
	isConstant bool
	constant   int64
	// isPointer marks the stack pointer. The function had begun so many loops when it read it.
	isPointer, isLowered bool
	loops                int
	// isAlloca is set by any lowering but the first, or by one in a later loop. Either may repeat without end.
	isAlloca bool
}

// A frameReader follows the stack pointer through a function as LLVM writes it, at any level of optimisation.
// It takes the instructions in order, and so is no proof for code that was written to mislead it.
type frameReader struct {
	operands []stackValue
	locals   map[uint32]stackValue
	loops    int
	bytes    uint64
}

// frameBytes returns how much of the stack in linear memory a function takes for itself, or at least [unbounded].
func frameBytes(m *wasm.Module, body wasm.Body) uint64 {
	r := frameReader{locals: map[uint32]stackValue{}}
	for _, in := range body.Instructions {
		r.step(m, in)
	}
	return r.bytes
}

func (r *frameReader) step(m *wasm.Module, in wasm.Instruction) {
	switch in.Op {
	case wasm.I32Const:
		r.push(stackValue{isConstant: true, constant: int64(int32(in.A))})
	case wasm.GlobalGet:
		r.push(stackValue{isPointer: in.A == stackPointer, loops: r.loops})
	case wasm.GlobalSet:
		if value := r.pop(); in.A == stackPointer && value.isAlloca {
			r.bytes += unbounded
		}
	case wasm.Loop:
		r.loops++
	case wasm.LocalGet:
		r.push(r.locals[in.A])
	case wasm.LocalSet:
		r.locals[in.A] = r.pop()
	case wasm.LocalTee:
		r.locals[in.A] = r.pop()
		r.push(r.locals[in.A])
	case wasm.I32Sub, wasm.I32Add, wasm.I32And:
		right := r.pop()
		r.push(r.compute(in.Op, r.pop(), right))
	case wasm.Call:
		r.skip(m.SignatureOf(in.A))
	case wasm.Select, wasm.SelectTyped:
		r.skip(selectSignature)
	default:
		if info := in.Op.Info(); info != nil {
			r.skip(info.Signature)
		} else {
			r.operands = r.operands[:0]
		}
	}
}

var selectSignature = wasm.Signature{Params: make([]wasm.Type, 3), Results: make([]wasm.Type, 1)}

func (r *frameReader) compute(op wasm.Op, left, right stackValue) stackValue {
	switch isSub := op == wasm.I32Sub; {
	case !left.isPointer || right.isPointer:
		return stackValue{}
	case isSub && !right.isConstant:
		r.bytes += unbounded
	case isSub && right.constant > 0 && right.constant%stackAlignment == 0:
		return r.lower(left, right.constant)
	case op == wasm.I32Add && right.constant < 0 && right.constant%stackAlignment == 0:
		return r.lower(left, -right.constant)
	case op == wasm.I32And && right.constant < 0: // which aligns the frame
		r.bytes += uint64(-right.constant)
	default:
		return stackValue{}
	}
	return left
}

func (r *frameReader) lower(pointer stackValue, bytes int64) stackValue {
	r.bytes += uint64(bytes)
	pointer.isAlloca, pointer.isLowered = pointer.isLowered || r.loops > pointer.loops, true
	return pointer
}

func (r *frameReader) skip(s wasm.Signature) {
	r.operands = append(r.operands[:max(0, len(r.operands)-len(s.Params))], make([]stackValue, len(s.Results))...)
}

func (r *frameReader) push(value stackValue) { r.operands = append(r.operands, value) }

func (r *frameReader) pop() (value stackValue) {
	if last := len(r.operands) - 1; last >= 0 {
		value, r.operands = r.operands[last], r.operands[:last]
	}
	return value
}
