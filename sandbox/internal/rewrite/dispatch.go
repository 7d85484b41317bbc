package rewrite

import (
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Go's compiler turns each function into one dispatch loop, so that a goroutine
// can resume anywhere in it:
//
//	loop  block … block  (br_table (local.get pc))  end step₀  end step₁ … end
//
// Every jump, even that of an if, sets pc and goes round through the table. This
// file recognises that form, and straighten.go gives it real branches and loops.

// A dispatch is a function in that form.
type dispatch struct {
	before, after []wasm.Instruction // the loop
	steps         [][]wasm.Instruction
	pc            uint32 // the local, which nothing else reads or writes
	stepOf        []int  // for each pc; the last entry stands for all larger ones too
	firstPC       []int  // of each step
	jumps         []jump
	room          []wasm.Instruction // for the steps that are not read yet
}

type jump struct{ from, to int }

// A step's instructions are kept as they were, except for two kinds of branch.
const (
	// jumpOp replaces a jump's three instructions. A is the step it goes to.
	jumpOp = wasm.OpCount + iota
	// leaveOp and leaveIfOp replace br and br_if to a label outside the loop. A counts from there.
	leaveOp
	leaveIfOp
)

// findDispatch returns nil unless the whole body is exactly in the form.
func findDispatch(code []wasm.Instruction) *dispatch {
	loop := slices.IndexFunc(code, func(in wasm.Instruction) bool { return in.Op == wasm.Loop })
	if loop < 0 || !code[loop].IsPlainBlock() {
		return nil
	}
	steps := slices.IndexFunc(code[loop+1:], func(in wasm.Instruction) bool { return in.Op != wasm.Block || !in.IsPlainBlock() })
	head := code[loop+1+steps:]
	if steps == 0 || !startsWith(head, wasm.LocalGet, wasm.BrTable, wasm.End) {
		return nil
	}
	d := &dispatch{before: code[:loop], pc: head[0].A, after: head[3:], room: make([]wasm.Instruction, 0, len(head))}
	if !d.readTable(head[1].Table(), steps) {
		return nil
	}
	for range steps {
		if !d.readStep() {
			return nil
		}
	}
	// With no other loop around it, the table is entered once, from the function's start.
	if slices.ContainsFunc(d.before, d.touchesPC) || slices.ContainsFunc(d.after, d.touchesPC) {
		return nil
	}
	return d
}

func startsWith(code []wasm.Instruction, ops ...wasm.Op) bool {
	return len(code) >= len(ops) && slices.EqualFunc(code[:len(ops)], ops, func(in wasm.Instruction, op wasm.Op) bool { return in.Op == op })
}

func (d *dispatch) touchesPC(in wasm.Instruction) bool {
	return (in.Op == wasm.LocalGet || in.Op == wasm.LocalSet || in.Op == wasm.LocalTee) && in.A == d.pc
}

// readTable requires that the table names all the steps, in order.
func (d *dispatch) readTable(table []uint32, steps int) bool {
	for pc, label := range table {
		switch step := int(label); step {
		case len(d.firstPC):
			d.firstPC = append(d.firstPC, pc)
			fallthrough
		case len(d.firstPC) - 1:
			d.stepOf = append(d.stepOf, step)
		default:
			return false
		}
	}
	return len(d.firstPC) == steps
}

// readStep moves the next step out of d.after.
func (d *dispatch) readStep() bool {
	step, index := d.room, len(d.steps)
	toLoop := uint32(len(d.firstPC) - 1 - index) // the blocks that are still open
	for depth := uint32(0); ; {
		in, length := d.after[0], 1
		switch {
		case startsWith(d.after, wasm.I32Const, wasm.LocalSet, wasm.Br) && d.after[1].A == d.pc && d.after[2].A == depth+toLoop:
			to := d.stepOf[min(uint64(in.A), uint64(len(d.stepOf)-1))]
			d.jumps = append(d.jumps, jump{index, to})
			in, length = wasm.Instruction{Op: jumpOp, A: uint32(to)}, 3
		case in.Op == wasm.Br && in.A > depth+toLoop:
			in = wasm.Instruction{Op: leaveOp, A: in.A - (depth + toLoop + 1)}
		case in.Op == wasm.BrIf && in.A > depth+toLoop:
			in = wasm.Instruction{Op: leaveIfOp, A: in.A - (depth + toLoop + 1)}
		case d.touchesPC(in), branches(in) && slices.Max(in.Targets()) >= depth:
			return false
		case in.Op == wasm.End && depth == 0:
			d.steps, d.after, d.room = append(d.steps, step), d.after[1:], step[len(step):]
			return true
		}
		depth = nest(depth, in)
		step, d.after = append(step, in), d.after[length:]
	}
}

func branches(in wasm.Instruction) bool {
	return in.Op == wasm.Br || in.Op == wasm.BrIf || in.Op == wasm.BrTable
}

// nest returns how many blocks are open after in.
func nest(depth uint32, in wasm.Instruction) uint32 {
	switch in.Op {
	case wasm.Block, wasm.Loop, wasm.If:
		return depth + 1
	case wasm.End:
		return depth - 1
	}
	return depth
}
