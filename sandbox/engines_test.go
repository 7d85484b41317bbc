package sandbox

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// These are places where an engine, or a release of one, departs from the WebAssembly specification.

func TestBitsOfSelectedVectors(t *testing.T) {
	module := wat(t, command(`(memory 1) (data (i32.const 1024) "\07")
		(func $same (param f64) (result f64) (local.get 0))
		(func $main (param $zero i32) (local v128 v128 f64)
			(i32.const 2048)
			(if (result v128) (local.get $zero)
				(then (local.get 1))
				(else (select (local.get 2) (v128.load (i32.const 1024)) (local.get $zero))))
			v128.store
			(local.set 3 (call $same (local.get 3)))
			(v128.store (i32.const 3000) (local.get 1))
			(call $output (i32.const 2048) (i32.const 8)))`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if got := answer(t, job{module: module}.load(t, e)); got != 7 {
			t.Errorf("got %#x", got)
		}
	})
}

func TestBitsOfMaskedValuesComparedWithZero(t *testing.T) {
	for _, width := range []string{"i32", "i64"} {
		var body strings.Builder
		masked := fmt.Sprintf("(%s.and (%[1]s.load (i32.const 512)) (%[1]s.load (i32.const 520)))", width)
		for _, comparison := range []string{"lt_s", "lt_u", "gt_s", "gt_u", "le_s", "le_u", "ge_s", "ge_u"} {
			for _, operands := range []string{masked + "(local.get $zero)", "(local.get $zero)" + masked} {
				fmt.Fprintf(&body, "(i64.shl (i64.const 1)) (if (result i64) (%s.%s %s) (then (i64.const 1)) (else (i64.const 0))) i64.or ", width, comparison, operands)
			}
		}
		module := wat(t, script(`(local $zero `+width+`) (i64.store (i32.const 512) (i64.const 7)) (i64.store (i32.const 520) (i64.const 5))
			i64.const 0 `+body.String()+` call $answer`))
		for _, e := range withSpare {
			if got := answer(t, job{module: module}.load(t, e)); got != 0b01_01_10_10_01_01_10_10 {
				t.Errorf("%s on %s: got %016b", width, e, got)
			}
		}
	}
}

func TestBitsOfSignedLoads(t *testing.T) {
	module := wat(t, script(`(i32.store (i32.const 512) (i32.const -1)) (call $answer (i64.extend_i32_u
		(i32.add (i32.popcnt (i32.load8_s (i32.const 512))) (i32.popcnt (i32.load16_s (i32.const 512))))))`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if got := answer(t, job{module: module}.load(t, e)); got != 64 {
			t.Errorf("got %d", got)
		}
	})
}

func TestActiveSegmentsAreDroppedOncePlaced(t *testing.T) {
	for body, traps := range map[string]bool{
		`(memory.init $placed (i32.const 600) (i32.const 0) (i32.const 1))`: true,
		`(memory.init $placed (i32.const 600) (i32.const 1) (i32.const 0))`: true,
		`(memory.init $placed (i32.const 600) (i32.const 0) (i32.const 0))`: false,
		`(memory.init $kept (i32.const 600) (i32.const 0) (i32.const 2))`:   false,
		`(table.init $filled (i32.const 0) (i32.const 0) (i32.const 1))`:    true,
		`(table.init $declared (i32.const 0) (i32.const 0) (i32.const 1))`:  true,
	} {
		module := wat(t, command(`(memory 1) (data $placed (i32.const 500) "ab") (data $kept "cd")
			(table 1 funcref) (elem $filled (i32.const 0) func $main) (elem $declared declare func $main)
			(func $main (param i32) `+body+` (call $answer (i64.load16_u (i32.const 500))))`))
		for _, e := range withSpare {
			result, err := job{module: module}.load(t, e).Run(t.Context(), 0, RunOptions{})
			if _, failed := errors.AsType[*Failure](err); failed != traps || !traps && string(result.Outputs[0][:2]) != "ab" {
				t.Errorf("%s on %s: got %q, %v", body, e, result.Outputs, err)
			}
		}
	}
}

func TestTakingReferencesUsesNoHostMemory(t *testing.T) {
	module := wat(t, command(`(memory 1) (table 2 funcref) (elem declare func $seven $yield)
		(func $seven (result i32) (i32.const 7))
		(func $main (param $n i32)
			(loop (table.set 0 (i32.const 0) (ref.func $seven))
				(br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 1000000))))
			(table.set 0 (i32.const 1) (ref.func $yield))
			(call $answer (i64.extend_i32_u (i32.add (call_indirect (result i32) (i32.const 0)) (call_indirect (result i32) (i32.const 1))))))`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		p := job{module: module}.load(t, e)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := answer(t, p)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; got != 7 || used > 8<<20 {
			t.Errorf("got %d, after a million references took %d bytes", got, used)
		}
	})
}

// Addresses and offsets from 2 GiB on are negative as signed numbers.
func TestBitsInTheUpperHalfOfMemory(t *testing.T) {
	module := wat(t, command(`(memory 40000) (data (i32.const 0x80000010) "\01") (data $d "\02")
		(func $main (param $zero i32) (local $high i32)
			(local.set $high (i32.or (local.get $zero) (i32.const 0x80000000)))
			(memory.init $d (i32.const 0x80000011) (i32.const 0) (i32.const 1))
			(memory.fill (i32.add (local.get $high) (i32.const 0x12)) (i32.const 3) (i32.const 1))
			(memory.copy (i32.const 0x80000013) (i32.add (local.get $high) (i32.const 0x10)) (i32.const 1))
			(i32.store8 offset=0x80000014 (local.get $zero) (i32.const 5))
			(i32.store8 (i32.const 0x80000015) (i32.const 6))
			(i32.store8 offset=0x7fffffff (i32.const 0x17) (i32.const 7))
			(v128.store8_lane offset=0x80000017 0 (local.get $zero) (i8x16.splat (i32.const 8)))
			(drop (memory.grow (i32.const 1)))
			(call $answer (i64.and (i64.load offset=0x10 (local.get $high)) (i64.and (i64.load offset=0x80000010 (local.get $zero))
				(i64.and (i64.load (i32.const 0x80000010)) (i64x2.extract_lane 1 (v128.load64_splat offset=0x80000010 (local.get $zero))))))))`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if got := answer(t, job{module: module, memory: 3 << 30}.load(t, e)); got != 0x0807060501030201 {
			t.Errorf("got %#x", got)
		}
	})
}

// The call makes a compiler work the address out again, without checking it again.
func TestBitsAtAConstantAddressInTheUpperHalf(t *testing.T) {
	module := wat(t, command(`(memory 40000) (data (i32.const 0x80000010) "\07")
		(func $main (param i32) (local $at i32)
			(local.set $at (i32.const 0x80000010))
			(i64.load (local.get $at)) (drop (call $yield)) (i64.load (local.get $at))
			i64.add call $answer)`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if got := answer(t, job{module: module, memory: 3 << 30}.load(t, e)); got != 14 {
			t.Errorf("got %#x", got)
		}
	})
}

// A compiler that fuses a load into a wider instruction would read past the end.
func TestBitsAtTheEndOfMemory(t *testing.T) {
	b := newBuilder(t)
	for _, op := range computations() {
		c := wasm.Code{}.Op(wasm.GlobalGet, cursor)
		for _, param := range op.Info().Params {
			c = c.I32(int32(b.Memory.Min*wasm.PageBytes-loads[param].Info().AccessBytes)).Op(loads[param], 0, 0)
		}
		b.add(nil, advance(apply(c, op, 0).Op(stores[op.Info().Results[0]], 0, 0)))
	}
	module := b.finish()
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) { output(t, job{module: module}.load(t, e), 0) })
}
