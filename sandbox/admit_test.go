package sandbox

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// withCode returns a command whose _start is the given instructions.
func withCode(code ...byte) []byte {
	m := wasm.Module{Memory: &wasm.Limits{Min: 1, Max: 1}}
	start := m.AddFunction(wasm.Signature{}, nil, wasm.Code(code).Op(wasm.End))
	m.Exports = []wasm.Export{{Name: "_start", Index: start}}
	return m.Encode()
}

func checkRefusal(t *testing.T, module []byte, want string) {
	t.Helper()
	if _, err := Admit(module); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
		t.Errorf("got %v, want one line with %q", err, want)
	}
}

func TestAdmitRefusesModulesByName(t *testing.T) {
	const start = `(func (export "_start"))`
	for _, c := range []struct{ fields, want string }{
		{`(import "env" "system" (func))` + start, `imports "env.system"`},
		{`(import "env" "a\nb" (func))` + start, `imports "env.a\nb"`},
		{`(import "wasi_snapshot_preview1" "sock_open" (func))` + start, `imports "wasi_snapshot_preview1.sock_open"`},
		{`(import "wasi_snapshot_preview1" "fd_write" (func))` + start, "fd_write\" with the wrong type"},
		{`(import "env" "memory" (memory 1))` + start, `"env.memory" (not a function)`},
		{`(import "env" "memory" (memory 1 1 shared))` + start, "threads"},
		{`(import "wasi" "thread-spawn" (func))` + start, "threads"},
		{`(memory 1 1 shared)` + start, "threads"},
		{`(memory i64 1)` + start, "memory64"},
		{`(memory 1) (memory 1)` + start, "multiple memories"},
		{`(memory 65536)` + start, "65536 pages of memory"},
		{`(table 2000000 funcref)` + start, "2000000 entries in one table"},
		{strings.Repeat(`(elem func`+strings.Repeat(" 0", 600_000)+`)`, 2) + start, "1200000 entries in its element segments"},
		{`(table 1 externref)` + start, "externref"},
		{`(tag)` + start, "exception handling"},
		{`(global i32 (i32.add (i32.const 1) (i32.const 2)))` + start, "extended constant"},
		{`(memory 1) (data (i32.const 65535) "ab")` + start, "does not fit the memory"},
		{`(table 1 funcref) (elem (i32.const 1) 0)` + start, "does not fit table 0"},
		{`(func (export "main"))`, "exports no function _start"},
		{`(func (export "_start") (param i32))`, "exports no function _start"},
		{`(func (export "_start") (drop (i32.add (i32.const 1) (f32.const 1))))`, "f32 where i32 is needed (function 0)"},
		{`(func (export "_start") (local` + strings.Repeat(" i32", 50_000) + `) (call 0))`, "50001 locals"},
	} {
		checkRefusal(t, wat(t, "(module "+c.fields+")"), c.want)
	}
}

func TestAdmitRefusesBytesByName(t *testing.T) {
	for _, c := range []struct {
		module []byte
		want   string
	}{
		{nil, "not a WebAssembly module"},
		{[]byte("\x7fELF\x02\x01\x01\x00"), "not a WebAssembly module"},
		{[]byte("\x00asm\x0d\x00\x01\x00"), "component model"},
		{selfTestKernel[:len(selfTestKernel)/2], "ends too early"},
		{make([]byte, contract.MaxKernelBytes+1), "larger than the limit of 64 MiB"},
		{withCode(0xfd, 0x85, 0x02), "relaxed SIMD"},
		{withCode(0xfe, 0x03, 0x00), "threads"},
		{withCode(0x12, 0x00), "tail calls"},
		{withCode(0x1f, 0x40, 0x00, 0x0b), "exception handling"},
		{withCode(0xfb, 0x1c), "garbage collection"},
		{withCode(0xfc, 0x13), "wide arithmetic"},
		{withCode(0xfc, 0x80, 0x00), "padded opcode"},
		// A kernel must not reach what admission or an engine adds to it.
		{withCode(0x41, 0x00, 0x24, 0x00), "there is no global 0"},
		{withCode(0x41, 0x00, 0x10, 0x01, 0x1a), "there is no function 1"},
		{withCode(0x41, 0x00, 0x21, 0x00, 0x10, 0x00), "there is no local 0"},
		{withCode(0x41, 0x00, 0x28, 0x42, 0x01, 0x00, 0x1a), "multiple memories"},
	} {
		checkRefusal(t, c.module, c.want)
	}
}

func TestAdmitIgnoresCustomSectionsAndLeavesItsInputAlone(t *testing.T) {
	labelled := append(bytes.Clone(selfTestKernel), 0, 6, 4, 'n', 'o', 't', 'e', 1)
	before := bytes.Clone(labelled)
	plain, err := Admit(selfTestKernel)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Admit(labelled); err != nil || !bytes.Equal(got, plain) || !bytes.Equal(labelled, before) {
		t.Errorf("a custom section changed the admitted module, or admission changed its input (%v)", err)
	}
}

// These modules are ones that admission's tidying could break.
func TestAdmissionKeepsMeaning(t *testing.T) {
	const load = `(func $main (param i32) (call $output (i32.const 1000) (i32.const 4)))`
	for name, c := range map[string]struct{ fields, want string }{
		"unsorted data":    {`(data (i32.const 1003) "d") (data (i32.const 1000) "ab")` + load, "ab\x00d"},
		"overlapping data": {`(data (i32.const 1001) "xyz") (data (i32.const 1000) "ab")` + load, "abyz"},
		"passive data": {`(data (i32.const 1000) "a") (data (i32.const 1001) "b") (data $d "cd") (start $fill)
			(func $fill (memory.init $d (i32.const 1002) (i32.const 0) (i32.const 2)))` + load, "abcd"},
		"reference to an export": {`(table 1 funcref) (start $s) (func $f (export "f") (i32.store (i32.const 1000) (i32.const 97)))
			(func $s (table.set 0 (i32.const 0) (ref.func $f)) (call_indirect (i32.const 0)))` + load, "a\x00\x00\x00"},
		"dead code": {`(start $s) (func $s (i32.store (i32.const 1000)
			(block (result i32) (br 0 (i32.const 98)) (if (then (loop (br 0))) (else nop)) f32.add drop)))` + load, "b\x00\x00\x00"},
	} {
		t.Run(name, func(t *testing.T) {
			onEachEngine(t, func(t *testing.T, e Engine) {
				if got := output(t, job{module: wat(t, command("(memory 1)"+c.fields))}.load(t, e), 0); string(got) != c.want {
					t.Errorf("got %q, want %q", got, c.want)
				}
			})
		})
	}
}

func TestLoadRefusesWhatTheContractDoesNotName(t *testing.T) {
	admitted, err := Admit(selfTestKernel)
	if err != nil {
		t.Fatal(err)
	}
	for want, c := range map[string]struct {
		engine   Engine
		contract *contract.Contract
		module   []byte
	}{
		"the contract names":             {DefaultEngine, selfTestContract(admitted), selfTestKernel},
		"has not been through admission": {DefaultEngine, selfTestContract(selfTestKernel), selfTestKernel},
		`no engine "v8"`:                 {"v8", selfTestContract(admitted), admitted},
	} {
		if _, err := Load(c.engine, c.contract, c.module, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A main that works with floats and ends in exit(0) compiles to this.
func TestAFunctionWithAResultMayNeverReturn(t *testing.T) {
	admitText(t, `(module (memory (export "memory") 1) (func (export "_start"))
		(func (param f64) (result f64 i32) (f64.store (i32.const 0) (f64.sqrt (local.get 0))) unreachable))`)
}
