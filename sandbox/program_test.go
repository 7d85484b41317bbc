package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// answer runs shard 0 of a kernel that calls $answer.
func answer(t *testing.T, p *Program) int64 {
	t.Helper()
	return int64(binary.LittleEndian.Uint64(output(t, p, 0)))
}

func TestSelfTest(t *testing.T) {
	onEachEngine(t, func(t *testing.T, e Engine) {
		if err := SelfTest(e); err != nil {
			t.Error(err)
		}
	})
}

func TestFailuresAreTheSameOnEveryEngine(t *testing.T) {
	const memory, integer = "trapped: out-of-bounds memory access", "trapped: integer division by zero, overflow or bad conversion"
	const table, deep = "trapped: bad indirect call or table access", "passed the limit on the depth of calls"
	for body, want := range map[string]string{
		`unreachable`: "trapped: reached unreachable code",
		`(call $answer (i64.const 1)) (call $exit (i32.const -1))`:               "exited with code 4294967295",
		`(call $exit (i32.const 0))`:                                             "did not write /out/a",
		`(drop (i32.load (i32.const 65533)))`:                                    memory,
		`(drop (i64.load offset=33554424 (i32.const -1)))`:                       memory, // the far end of the guard
		`(i32.store offset=33554433 (i32.const -1) (i32.const 1))`:               memory, // wasmtime's stop word
		`(i32.store offset=4294967295 (i32.const -1) (i32.const 1))`:             memory,
		`(memory.fill (i32.const 1) (i32.const 0) (i32.const 65536))`:            memory,
		`(call $output (i32.const 65535) (i32.const 2))`:                         memory,
		`(drop (i32.div_u (i32.const 1) (local.get $shard)))`:                    integer,
		`(drop (i64.rem_s (i64.const 1) (i64.extend_i32_u (local.get $shard))))`: integer,
		`(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))`:               integer,
		`(drop (i32.trunc_f32_s (f32.const nan)))`:                               integer,
		`(call_indirect (i32.const 0))`:                                          table,
		`(call_indirect (i32.const 1))`:                                          table,
		`(call_indirect (i32.const 2))`:                                          table,
		`(call $main (i32.const 0))`:                                             deep,
		`(call_indirect (param i32) (i32.const 0) (i32.const 1))`:                deep,
		`(drop (memory.grow (i32.const 5000))) unreachable`:                      "trapped: reached unreachable code, after it reached the memory limit of 256 MiB",
	} {
		module := wat(t, command(`(memory 1) (table 2 funcref) (elem (i32.const 1) $main) (func $main (param $shard i32) `+body+`)`))
		for _, e := range withSpare {
			if e == Interpreter && want == deep {
				continue // the next test has its deepest case
			}
			if got := failure(t, job{module: module}.load(t, e), 0).Reason; got != want {
				t.Errorf("%s on %s: got %q, want %q", body, e, got, want)
			}
		}
	}
}

func TestTheInterpreterHoldsTheMostFramesThatThereCanBe(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("takes half a GiB of stack, and gigabytes under the race detector")
	}
	module := wat(t, command(`(memory 1) (func $least (call $least)) (func $main (param i32) (call $least))`))
	if got := failure(t, job{module: module}.load(t, Interpreter), 0).Reason; got != "passed the limit on the depth of calls" {
		t.Errorf("got %q", got)
	}
}

// Each shard looks for what its predecessors left, dirties all it can, and ends in its own way.
func TestNothingCarriesOver(t *testing.T) {
	tier.Long(t)
	for _, pages := range []int{0, 3, 200, 1500} { // past each threshold of linear.Memory
		module := wat(t, command(fmt.Sprintf(`(memory 2) (table 1 funcref) (global $g (mut i64) (i64.const 0))
		(data $d "x") (elem declare func $main)
		(func $main (param $shard i32) (local $at i32) (local $seen i64)
			(if (i32.eq (local.get $shard) (i32.const 9)) (then (drop (i32.load (i32.const 0x20000)))))
			(local.set $seen (i64.extend_i32_u (i32.xor (memory.grow (i32.const %d)) (i32.const 2))))
			(local.set $at (i32.const 4096))
			(loop $pages
				(local.set $seen (i64.or (local.get $seen) (i64.load (local.get $at))))
				(i64.store (local.get $at) (i64.const -1))
				(br_if $pages (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 4096))) (i32.shl (memory.size) (i32.const 16)))))
			(local.set $seen (i64.or (local.get $seen) (global.get $g)))
			(local.set $seen (i64.or (local.get $seen) (i64.extend_i32_u (i32.sub (table.grow 0 (ref.func $main) (i32.const 1)) (i32.const 1)))))
			(global.set $g (i64.const -1))
			(memory.init $d (i32.const 500) (i32.const 0) (i32.const 1))
			(data.drop $d)
			(call $answer (local.get $seen))
			(if (i32.eq (local.get $shard) (i32.const 1)) (then unreachable))
			(if (i32.eq (local.get $shard) (i32.const 2)) (then (call $exit (i32.const 0)))))`, pages)))
		onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
			p := job{module: module}.load(t, e)
			for _, shard := range []uint64{0, 0, 1, 2, 9, 0} {
				if shard == 1 || shard == 9 { // 9 reads where the others grew
					_ = failure(t, p, shard)
				} else if got := output(t, p, shard); !bytes.Equal(got, make([]byte, 8)) {
					t.Errorf("growing by %d pages, shard %d saw %x", pages, shard, got)
				}
			}
		})
	}
}

func TestAReusedOutputShowsNothingOfWhatItHeld(t *testing.T) {
	// It leaves a hole, which must be zeros.
	module := wat(t, `(module
		(import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
		(import "wasi_snapshot_preview1" "fd_filestat_set_size" (func $resize (param i32 i64) (result i32)))
		(memory 1) (data (i32.const 0) "a")
		(func (export "_start")
			(drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 1) (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 8)))
			(drop (call $resize (i32.load (i32.const 8)) (i64.const 16)))))`)
	onEachEngine(t, func(t *testing.T, e Engine) {
		p, old := job{module: module}.load(t, e), bytes.Repeat([]byte{0xff}, 100)
		result, err := p.Run(t.Context(), 0, RunOptions{Reuse: [][]byte{old, []byte("of no output")}})
		if err != nil || len(result.Outputs) != 1 || !bytes.Equal(result.Outputs[0], make([]byte, 16)) || &result.Outputs[0][0] != &old[0] {
			t.Fatalf("got %x, %v: want zeros in the old memory", result.Outputs, err)
		}
		// The caller owns it again.
		old[0] = 1
		if output(t, p, 0); old[0] != 1 {
			t.Error("a later run wrote over the result")
		}
	})
}

func TestMemoryStopsAtTheLimit(t *testing.T) {
	// It grows a page at a time, near the limit, and uses the last byte.
	const fill = `(func $main (param i32)
		(loop (br_if 0 (i32.ne (memory.grow (i32.const 1000)) (i32.const -1))))
		(loop (br_if 0 (i32.ne (memory.grow (i32.const 1)) (i32.const -1))))
		(drop (memory.grow (i32.const -1)))
		(i32.store8 (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 1)) (i32.const 1))
		(call $answer (i64.extend_i32_u (memory.size))))`
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		for _, c := range []struct {
			declared     string
			limit, pages uint64
		}{
			{"1", 1 << 16, 1}, {"1", 256 << 20, 4096}, {"1 7", 256 << 20, 7}, {"1 65536", contract.MaxMemoryBytes, 65535},
		} {
			p := job{module: wat(t, command("(memory "+c.declared+")"+fill)), memory: c.limit}.load(t, e)
			if got := answer(t, p); got != int64(c.pages) {
				t.Errorf("(memory %s) under a limit of %d grew to %d pages, want %d", c.declared, c.limit, got, c.pages)
			}
		}
		p := job{module: wat(t, command("(memory 17)"+fill)), memory: 1 << 20}.load(t, e)
		if got, want := failure(t, p, 0).Reason, "needs 1088 KiB of memory to start, and the limit is 1 MiB"; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func TestTablesStopAtTheLimit(t *testing.T) {
	module := wat(t, command(`(memory 1) (table 0 funcref) (func $main (param i32)
		(loop (br_if 0 (i32.ne (table.grow 0 (ref.null func) (i32.const 65536)) (i32.const -1))))
		(call $answer (i64.extend_i32_u (table.size 0))))`))
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		if got := answer(t, job{module: module}.load(t, e)); got != 1<<20 {
			t.Errorf("the table grew to %d entries", got)
		}
	})
}

// recursion logs a byte at each level, and keeps so many vectors alive across the call.
func recursion(vectors int) string {
	var load, store strings.Builder
	for i := range vectors {
		fmt.Fprintf(&load, "(local.set %d (v128.load (i32.const %d)))", i+1, 1024+16*i)
		fmt.Fprintf(&store, "(v128.store (i32.const %d) (local.get %d))", 1040+16*i, i+1)
	}
	return command(`(memory 1) (func $main (param i32) (local` + strings.Repeat(" v128", vectors) + `)` + load.String() + `
		(i32.store (i32.const 512) (i32.add (i32.load (i32.const 512)) (i32.const 1)))
		(i64.store (i32.const 520) (i64.const 0x400000200))
		(drop (call $write (i32.const 2) (i32.const 520) (i32.const 1) (i32.const 8)))
		(call $main (i32.const 0))` + store.String() + `)`)
}

func TestDepthStopsAtTheSameFrameOnEveryEngine(t *testing.T) {
	tier.Long(t)
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		for _, vectors := range []int{0, 20, 1000} {
			got := failure(t, job{module: wat(t, recursion(vectors))}.load(t, e), 0)
			// _start costs 6 units, and a frame 4, its parameter, its locals and 4 operands.
			depth, want := binary.LittleEndian.Uint32(got.Log[len(got.Log)-4:]), uint32((400_000-6)/(9+vectors))
			if got.Reason != "passed the limit on the depth of calls" || depth != want {
				t.Errorf("with %d vectors it %s at depth %d, want the limit at %d", vectors, got.Reason, depth, want)
			}
		}
	})
}

// The optimiser keeps 100 vectors alive across each call, though the frame has no locals.
func TestFramesLargerThanTheirUnitsStillGiveAnAnswer(t *testing.T) {
	var stores strings.Builder
	for i := range 100 {
		fmt.Fprintf(&stores, "(v128.store (i32.const %d) (f32x4.div (f32x4.convert_i32x4_s (i32x4.splat (local.get 0))) (v128.const f32x4 %d 2 3 4)))", 1024+16*i, 3+2*i)
	}
	module := wat(t, command(`(memory 1)
		(func $deep (param i32) `+stores.String()+`
			(if (local.get 0) (then (call $deep (i32.sub (local.get 0) (i32.const 1)))))`+stores.String()+`)
		(func $main (param i32) (call $deep (i32.const 15000)) (call $answer (i64.trunc_f32_s (f32.load (i32.const 1024)))))`))
	onEachEngine(t, func(t *testing.T, e Engine) {
		p := job{module: module}.load(t, e)
		if got := answer(t, p); got != 5000 || e == Wasmtime && !p.spare.made {
			t.Errorf("got %d, or wasmtime's stack was enough and this tests nothing", got)
		}
		admitted, _ := Admit(module)
		isolated := isolate(t, e, p.contract, admitted, nil)
		if got, err := isolated.Run(t.Context(), 0, RunOptions{}); err != nil || !bytes.Equal(got.Outputs[0], output(t, p, 0)) {
			t.Errorf("in a child process: got %v, %v", got.Outputs, err)
		}
	})
}

// wazero gives a slot of its own to each value that lives across a call, so these frames of 10 units take 10 kB.
func TestLongFunctionsRecurseToTheLimitOnEveryEngine(t *testing.T) {
	tier.Long(t)
	module := longRecursion(t, 1200)
	admitted, _ := Admit(module)
	inParallel(t, func(t *testing.T, e Engine) {
		p := job{module: module}.load(t, e)
		if got := answer(t, p); got != 153*1200 || e == Wazero && !p.spare.made {
			t.Errorf("got %d, or wazero's stack was enough and this tests nothing", got)
		}
		if got, err := isolate(t, e, p.contract, admitted, nil).Run(t.Context(), 0, RunOptions{}); err != nil || !bytes.Equal(got.Outputs[0], output(t, p, 0)) {
			t.Errorf("in a child process: got %v, %v", got.Outputs, err)
		}
	})
	refusal, terms := errors.New("no room"), job{module: module}.load(t, Interpreter).contract
	if _, err := isolate(t, Interpreter, terms, admitted, nil).Run(t.Context(), 0, RunOptions{Room: func(uint64) error { return refusal }}); !errors.Is(err, refusal) {
		t.Errorf("the interpreter took its stack without asking: %v", err)
	}
}

// longRecursion goes 39,000 calls deep in shard 0, and 152 in shard 1. Each step makes its frame larger on wazero, but costs no unit of depth.
func longRecursion(t *testing.T, steps int) []byte {
	return wat(t, command(`(memory 1)
		(func $same (param i64) (result i64) (local.get 0))
		(func $long (param $depth i32) (param $sum i64) (result i64)
			(if (local.get $depth) (then (local.set $sum (call $long (i32.sub (local.get $depth) (i32.const 1)) (local.get $sum)))))
			(if (i32.eqz (i32.and (local.get $depth) (i32.const 255))) (then `+
		strings.Repeat(`(local.set $sum (i64.add (i64.and (local.get $sum) (i64.const 1)) (i64.or (call $same (local.get $sum)) (i64.const 1))))`, steps)+`))
			(local.get $sum))
		(func $main (param $shard i32) (call $answer (call $long (i32.shr_u (i32.const 39000) (i32.mul (local.get $shard) (i32.const 8))) (i64.const 0))))`))
}

func TestWazerosStackIsBounded(t *testing.T) { wantStackBooked(t, deepStackBytes[Wazero]) }

// wantStackBooked runs a deep shard and a shallow one on wazero. Only the deep one may book a stack.
func wantStackBooked(t *testing.T, deepBytes uint64) {
	module := longRecursion(t, 200)
	admitted, _ := Admit(module)
	inProcess := job{module: module}.load(t, Wazero)
	isolated := isolate(t, Wazero, inProcess.contract, admitted, nil)
	for shard, want := range map[uint64]uint64{0: deepBytes, 1: 0} {
		var asked uint64
		got, err := isolated.Run(t.Context(), shard, RunOptions{Room: func(bytes uint64) error { asked = bytes; return nil }})
		if err != nil || asked != want || !bytes.Equal(got.Outputs[0], output(t, inProcess, shard)) {
			t.Errorf("shard %d: got %v and %v after asking for %d bytes, want %d", shard, got.Outputs, err, asked, want)
		}
	}
}

// The stack ends in the middle of small frames, each of which calls the host, and at another byte in each shard. Odd shards then trap.
func TestAHostCallAtTheEndOfAShallowStackChangesNothing(t *testing.T) {
	tier.Long(t)
	module := wat(t, command(`(memory 1)
		(func $same (param i64) (result i64) (local.get 0))
		(func $short (param $depth i32) (result i64)
			(drop (call $yield))
			(if (result i64) (local.get $depth) (then (i64.add (i64.const 3) (call $short (i32.sub (local.get $depth) (i32.const 1))))) (else (i64.const 0))))
		(func $long (param $depth i32) (param $sum i64) (result i64)
			(local.set $sum (if (result i64) (local.get $depth)
				(then (call $long (i32.sub (local.get $depth) (i32.const 1)) (local.get $sum))) (else (call $short (i32.const 40000)))))`+
		strings.Repeat(`(local.set $sum (i64.add (local.get $sum) (i64.and (call $same (local.get $sum)) (i64.const 1))))`, 200)+`
			(local.get $sum))
		(func $main (param $shard i32)
			(call $answer (call $long (i32.add (i32.const 4000) (local.get $shard)) (i64.const 0)))
			(if (i32.and (local.get $shard) (i32.const 1)) (then unreachable)))`))
	admitted, _ := Admit(module)
	inProcess := job{module: module}.load(t, Wazero)
	isolated := isolate(t, Wazero, inProcess.contract, admitted, nil)
	for shard := range uint64(6) {
		var asked uint64
		want, wantErr := inProcess.Run(t.Context(), shard, RunOptions{})
		got, err := isolated.Run(t.Context(), shard, RunOptions{Room: func(bytes uint64) error { asked = bytes; return nil }})
		if fmt.Sprint(got.Outputs, err) != fmt.Sprint(want.Outputs, wantErr) || (err != nil) != (shard%2 == 1) || asked == 0 {
			t.Errorf("shard %d: got %v and %v after asking for %d bytes, want %v and %v", shard, got.Outputs, err, asked, want.Outputs, wantErr)
		}
	}
}

// The load-time shortcuts need locals of their own, and must not take a function past the engine's limit.
func TestShortcutsKeepTheBitsAndGiveWayAtTheLimitOnLocals(t *testing.T) {
	for _, locals := range []int{1, 49_998} {
		module := wat(t, script(`(local`+strings.Repeat(" i32", locals)+`)
			(i64.store (i32.const 64) (i64.const 0x8000000000000401))
			(i64.store (i32.const 72) (i64.const 0x7ff0000000000123))
			(f64.store (i32.const 80) (f64.convert_i64_u (i64.load (i32.const 64))))
			(f64.store (i32.const 88) (select (f64.const 1) (f64.load (i32.const 72)) (local.get $shard)))
			(call $answer (i64.xor (i64.load (i32.const 80)) (i64.load (i32.const 88))))`))
		onEachEngine(t, func(t *testing.T, e Engine) {
			if got := answer(t, job{module: module}.load(t, e)); got != 0x43e0000000000001^0x7ff0000000000123 {
				t.Errorf("with %d locals: got %#x", locals, got)
			}
		})
	}
}

func TestAShardShowsItsFilesHoweverItEnds(t *testing.T) {
	inParallel(t, func(t *testing.T, e Engine) {
		p := job{module: wat(t, script(`(call $answer (i64.const 7))
			(if (i32.eq (local.get $shard) (i32.const 1)) (then unreachable))
			(if (i32.eq (local.get $shard) (i32.const 2)) (then (loop (br 0))))`))}.load(t, e)
		for shard, timeout := range []time.Duration{0, 0, 200 * time.Millisecond} {
			var shown []string
			_, err := p.Run(t.Context(), uint64(shard), RunOptions{Timeout: timeout, Files: func(name string, data []byte) {
				shown = append(shown, fmt.Sprintf("%s%v", name, data))
			}})
			if (err == nil) != (shard == 0) || !slices.Equal(shown, []string{"a[7 0 0 0 0 0 0 0]"}) {
				t.Errorf("shard %d ended with %v, and showed %q", shard, err, shown)
			}
		}
	})
}

func TestAProcessWithManyMachinesKeepsNoMore(t *testing.T) {
	p := job{module: wat(t, script(`(call $answer (i64.const 7))`))}.load(t, DefaultEngine)
	machines.Add(mostKeptMachines)
	defer machines.Add(-mostKeptMachines)
	for range 2 {
		if got := answer(t, p); got != 7 {
			t.Errorf("got %d", got)
		}
	}
	for i := range p.slots.all {
		if p.slots.all[i].machine != nil {
			t.Errorf("slot %d keeps its machine", i)
		}
	}
}
