package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tetratelabs/wazero/internal/engine/wazevo/backend/regalloc"
)

// wazero's allocator stores a value once, after its last definition. It may take the value's register
// at any step that needs one, and then loads what it stored. That is sound for values that are defined
// once and never change, in blocks that run from top to bottom. Its own back ends break those terms:
//
//  1. They change a value in place, or define it again, and use it later.
//  2. They jump within a block, and so may skip a load or a definition that later steps rely on.
//  3. They keep a value in a named register, which is given away at its first use, or is the one that loads use.
//
// A hazard is one of these with a step in between at which the register could be taken. It depends on the steps alone,
// and not on how many registers are free. So a function with no hazard is safe from this fault under any pressure.

type function struct {
	blocks       [][]step
	parameters   map[regalloc.VRegID]bool // of blocks: each definition of these is stored
	registerName func(regalloc.RealReg) string
}

type step struct {
	text          string
	defines, uses []regalloc.VReg
	label         uint64 // if a jump can land here
}

var (
	// A step that defines nothing changes its last operand, unless it is one of these.
	onlyReads = regexp.MustCompile(`^(cmp[lq] |test[lq] |ucomis|ptest |mov\.[bwlq] |(movdqu|movss|movsd) \S+, \S*\(|j|call|exit_sequence|nop_use_reg|` +
		`str|cbn?z |f?c?cmp |bl |msr )`)
	// A constant is made afresh for each use, by steps of which the first keeps nothing of the register.
	startsAfresh       = regexp.MustCompile(`^(xor |movl \$|movabsq |mov[dq] %r\S+, %xmm|mov[zn] |mov \S+ [wx]zr$|orr \S+ [wx]zr, #|ldr \S+ #8;)`)
	changesAllButFirst = regexp.MustCompile(`^fcvtTo`)
	jump               = regexp.MustCompile(`^(?:j\w+|b|b\.\w+|cbn?z \S+) \(?L(\d+)`)
)

func (s step) changes(v regalloc.VReg) bool {
	if changesAllButFirst.MatchString(s.text) {
		return has(s.uses[1:], v)
	}
	definesNothing := len(s.defines) == 0 || strings.HasPrefix(s.text, "idivRem") // whose result is in a named register
	return definesNothing && len(s.uses) > 0 && s.uses[len(s.uses)-1].ID() == v.ID() && !onlyReads.MatchString(s.text)
}

func has(registers []regalloc.VReg, v regalloc.VReg) bool {
	return slices.ContainsFunc(registers, func(r regalloc.VReg) bool { return r.ID() == v.ID() })
}

// rivals reports whether one of registers could be given the place of v.
func rivals(registers []regalloc.VReg, v regalloc.VReg) bool {
	return slices.ContainsFunc(registers, func(r regalloc.VReg) bool { return r.ID() != v.ID() && r.RegType() == v.RegType() })
}

// canLose reports whether v can lose its register after the step first and before the step last, of which only those two name it.
func canLose(steps []step, v regalloc.VReg) bool {
	first, last := steps[0], steps[len(steps)-1]
	if len(steps) == 3 && strings.HasPrefix(first.text, "cmovnbl ") && strings.HasPrefix(steps[1].text, "lea ") {
		return false // a br_table on amd64: the first step frees its bound's register, and the second needs only one
	}
	if rivals(first.defines, v) || !has(last.uses, v) && rivals(last.uses, v) {
		return true
	}
	return slices.ContainsFunc(steps[1:len(steps)-1], func(s step) bool { return rivals(s.defines, v) || rivals(s.uses, v) })
}

type place struct{ block, step int }

// hazard describes the first that it finds.
func (f function) hazard() string {
	named, order := map[regalloc.VRegID][]place{}, []regalloc.VReg{}
	for b, steps := range f.blocks {
		for i, s := range steps {
			for _, v := range slices.Concat(s.uses, s.defines) {
				places := named[v.ID()]
				if len(places) == 0 {
					order = append(order, v)
				}
				if len(places) == 0 || places[len(places)-1] != (place{b, i}) {
					named[v.ID()] = append(places, place{b, i})
				}
			}
		}
	}
	for _, v := range order {
		check := f.staleValue
		if v.IsRealReg() {
			check = f.lostRegister
		}
		if hazard := check(v, named[v.ID()]); hazard != "" {
			return hazard
		}
	}
	return f.skippedStep(named)
}

func (f function) at(p place) step { return f.blocks[p.block][p.step] }

func (f function) between(from, to place) []step { return f.blocks[from.block][from.step : to.step+1] }

func (f function) staleValue(v regalloc.VReg, places []place) string {
	definitions, lastDefinition := 0, 0
	for i, p := range places {
		if has(f.at(p).defines, v) && !f.parameters[v.ID()] {
			definitions, lastDefinition = definitions+1, i
		}
	}
	changed := false
	for i, p := range places {
		afresh := !has(f.at(p).uses, v) && startsAfresh.MatchString(f.at(p).text)
		if i > 0 && !afresh && (changed || definitions > 1) {
			before, stale := places[i-1], changed || i <= lastDefinition
			spread := places[lastDefinition].block != places[0].block // then the last need not come before this use
			if before.block != p.block && (stale || spread) || before.block == p.block && stale && canLose(f.between(before, p), v) {
				return fmt.Sprintf("what %q leaves may be lost before %q", f.at(before).text, f.at(p).text)
			}
		}
		if f.at(p).changes(v) {
			// A value from another block may be read again by the next turn of a loop.
			if changed = true; f.parameters[v.ID()] || places[0].block != p.block {
				return fmt.Sprintf("%q changes a value that is not its own", f.at(p).text)
			}
		}
	}
	return ""
}

var (
	neverAllocated = regexp.MustCompile(`^(r[sb]p|sp|xzr|x2[89]|x30)$`)
	// arm64 computes a far address in this register, to load or store any value.
	scratch = "x27"
)

func (f function) lostRegister(r regalloc.VReg, places []place) string {
	name := f.registerName(r.RealReg())
	if neverAllocated.MatchString(name) {
		return ""
	}
	isValue := func(v regalloc.VReg) bool { return !v.IsRealReg() }
	for i := 1; i < len(places); i++ {
		before, p := places[i-1], places[i]
		if before.block != p.block || !has(f.at(p).uses, r) {
			continue
		}
		steps := f.between(before, p)
		var lost bool
		for k, s := range steps {
			loads, defines := k > 0 && slices.ContainsFunc(s.uses, isValue), k < len(steps)-1 && slices.ContainsFunc(s.defines, isValue)
			lost = lost || (loads || defines) && (name == scratch || !has(steps[0].defines, r))
		}
		if lost {
			return fmt.Sprintf("%s may be lost between %q and %q", name, steps[0].text, f.at(p).text)
		}
	}
	return ""
}

func (f function) skippedStep(named map[regalloc.VRegID][]place) string {
	for b, steps := range f.blocks {
		labels := map[uint64]int{}
		for i, s := range steps {
			labels[s.label] = i
		}
		for from, s := range steps {
			match := jump.FindStringSubmatch(s.text)
			if match == nil {
				continue
			}
			label, _ := strconv.ParseUint(match[1], 10, 64)
			to := labels[label]
			for i := from + 1; i < to; i++ {
				for _, v := range slices.Concat(steps[i].uses, steps[i].defines) {
					places := named[v.ID()]
					if last := places[len(places)-1]; !v.IsRealReg() && (places[0].block != b || last.block != b || last.step > to) {
						return fmt.Sprintf("%q may skip %q", s.text, steps[i].text)
					}
				}
			}
		}
	}
	return ""
}
