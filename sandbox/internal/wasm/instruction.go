package wasm

import (
	"math/bits"
	"slices"
)

// Features that are refused in more than one place.
const (
	exceptions       = "exception handling"
	multipleMemories = "multiple memories"
	threads          = "threads"
	typedReferences  = "garbage collection or typed references"
)

const emptyBlock = 0x40

// Instruction is one decoded instruction.
type Instruction struct {
	Op Op
	// A and B are its first two indexes, a type, or the value of i32.const.
	// A block has its type's byte in A, or else 0 there and a type index in B.
	A, B uint32
	Raw  []byte
}

// Targets returns the distinct labels of br, br_if or br_table.
func (in Instruction) Targets() []uint32 {
	if in.Op != BrTable {
		return []uint32{in.A}
	}
	targets := in.Table()
	slices.Sort(targets)
	return slices.Compact(targets)
}

// Table returns the labels of a br_table in order, and last its default.
func (in Instruction) Table() []uint32 {
	r := reader{in.Raw[1:]}
	labels := list(&r, maxBranchTargets, "", r.u32)
	return append(labels, r.u32())
}

// IsPlainBlock reports whether a block, loop or if has no parameters or results.
func (in Instruction) IsPlainBlock() bool { return in.A == emptyBlock }

// BlockSignature returns the type of a block, loop or if.
func (m *Module) BlockSignature(in Instruction) Signature {
	switch in.A {
	case emptyBlock:
		return Signature{}
	case 0:
		return item(m.Types, in.B, "type")
	}
	return Signature{Results: []Type{Type(in.A)}}
}

func (r *reader) instruction() Instruction {
	start := r.rest
	in := Instruction{Op: r.opcode()}
	switch in.Op {
	case Unreachable, Else, End, Return, Drop, Select, RefIsNull:
	case Block, Loop, If:
		in.A, in.B = r.blockType()
	case Br, BrIf, Call, LocalGet, LocalSet, LocalTee, GlobalGet, GlobalSet, RefFunc,
		DataDrop, ElemDrop, TableGet, TableSet, TableGrow, TableSize, TableFill:
		in.A = r.u32()
	case CallIndirect, TableInit, TableCopy:
		in.A, in.B = r.u32(), r.u32()
	case BrTable:
		list(r, maxBranchTargets, "targets in one br_table", r.u32)
		r.u32()
	case SelectTyped:
		if r.byte() != 1 {
			invalid("a select does not have one type")
		}
		in.A = uint32(r.valueType())
	case RefNull:
		in.A = uint32(r.referenceType())
	case MemoryInit:
		in.A = r.u32()
		r.memoryIndexes(1)
	case MemorySize, MemoryGrow, MemoryFill:
		r.memoryIndexes(1)
	case MemoryCopy:
		r.memoryIndexes(2)
	case I32Const:
		in.A = uint32(r.signed(32))
	case I64Const:
		r.signed(64)
	case F32Const:
		r.bytes(4)
	case F64Const:
		r.bytes(8)
	case V128Const:
		r.bytes(16)
	case I8x16Shuffle:
		r.lanes(16, 32)
	default:
		r.plainImmediates(in.Op)
	}
	in.Raw = start[:len(start)-len(r.rest)]
	return in
}

func (r *reader) opcode() Op {
	first := r.byte()
	if first != miscPrefix && first != vectorPrefix {
		return Op(first)
	}
	before := len(r.rest)
	second := r.u32()
	switch {
	case before-len(r.rest) != len(Code{}.u32(second)):
		unsupported("a padded opcode") // valid, but wazero misreads it
	case first == vectorPrefix && second >= 0x100 && second <= 0x113:
		unsupported("relaxed SIMD")
	case second >= 0x100:
		invalid("there is no instruction %#x %#x", first, second)
	case first == miscPrefix:
		return miscOps + Op(second)
	}
	return vectorOps + Op(second)
}

func (r *reader) blockType() (short, index uint32) {
	switch peek := (&reader{r.rest}).byte(); {
	case peek == emptyBlock:
		return uint32(r.byte()), 0
	case peek&0xc0 == 0x40:
		return uint32(r.valueType()), 0
	}
	value := r.signed(33)
	if value < 0 {
		invalid("a block has no type")
	}
	return 0, uint32(value)
}

func (r *reader) memoryIndexes(count uint32) {
	if slices.Max(r.bytes(count)) != 0 {
		unsupported(multipleMemories)
	}
}

func (r *reader) lanes(count uint32, limit uint8) {
	if lane := slices.Max(r.bytes(count)); lane >= limit {
		invalid("there is no lane %d", lane)
	}
}

func (r *reader) plainImmediates(op Op) {
	info := op.Info()
	if info == nil {
		refuseOpcode(op)
	}
	if info.AccessBytes > 0 {
		const namesMemory = 0x40
		if alignment := r.u32(); alignment&namesMemory != 0 {
			unsupported(multipleMemories)
		} else if alignment > uint32(bits.TrailingZeros32(info.AccessBytes)) {
			invalid("an access is aligned beyond its width")
		}
		r.u32()
	}
	if info.Lanes > 0 {
		r.lanes(1, info.Lanes)
	}
}

func refuseOpcode(op Op) {
	switch op {
	case 0x06, 0x07, 0x08, 0x09, 0x0a, 0x18, 0x19, 0x1f:
		unsupported(exceptions)
	case 0x12, 0x13:
		unsupported("tail calls")
	case 0x14, 0x15, 0xd3, 0xd4, 0xd5, 0xd6, 0xfb:
		unsupported(typedReferences)
	case 0xfe:
		unsupported(threads)
	case miscOps + 19, miscOps + 20, miscOps + 21, miscOps + 22:
		unsupported("wide arithmetic")
	}
	invalid("there is no instruction %#x", uint16(op))
}
