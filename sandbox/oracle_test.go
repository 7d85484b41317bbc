//go:build cgo

package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
)

// oracle is wasmtime with its own NaN mode, and only the features of WebAssembly 2.0.
var oracle = sync.OnceValue(func() *wasmtime.Engine {
	config := wasmtime.NewConfig()
	config.SetCraneliftNanCanonicalization(true)
	for _, enable := range []func(bool){
		config.SetWasmRelaxedSIMD, config.SetWasmThreads, config.SetWasmMemory64, config.SetWasmMultiMemory, config.SetWasmTailCall,
		config.SetWasmGC, config.SetWasmFunctionReferences, config.SetWasmExceptions,
	} {
		enable(false)
	}
	return wasmtime.NewEngineWithConfig(config)
})

// inNaNMode runs a built module as it is, and returns what it would write.
func inNaNMode(t *testing.T, built []byte) (written []byte) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	module, err := wasmtime.NewModule(oracle(), built)
	must(err)
	defer module.Close()
	store, linker := wasmtime.NewStore(oracle()), wasmtime.NewLinker(oracle())
	defer store.Close()
	store.SetWasi(wasmtime.NewWasiConfig())
	linker.AllowShadowing(true)
	must(linker.DefineWasi())
	must(linker.FuncWrap("wasi_snapshot_preview1", "fd_write", func(caller *wasmtime.Caller, _, _, _, _ int32) int32 {
		memory := caller.GetExport("memory").Memory().UnsafeData(caller)
		written = bytes.Clone(memory[resultsAt:][:binary.LittleEndian.Uint32(memory[4:])])
		return 0
	}))
	instance, err := linker.Instantiate(store, module)
	must(err)
	_, err = instance.GetFunc(store, "_start").Call(store)
	must(err)
	return written
}

func TestProbesEqualWasmtimesNaNMode(t *testing.T) {
	module := probes(t)
	if ops := differingProbes(inNaNMode(t, module), output(t, job{module: module}.load(t, Wasmtime), 0)); ops != nil {
		t.Errorf("instructions %#x differ", ops)
	}
}

func TestGeneratedModulesEqualWasmtimesNaNMode(t *testing.T) {
	tier.Long(t)
	var differWithout uint64
	for seed := range *modules {
		module := generate(t, seed)
		want := inNaNMode(t, module)
		same := func(e Engine, mode rewrite.NaNMode) bool {
			p := job{module: module, mode: mode}.load(t, e)
			defer p.Close()
			return bytes.Equal(output(t, p, 0), want)
		}
		for _, e := range withSpare {
			if !same(e, rewrite.WhereVisible) {
				t.Errorf("seed %d: %s differs", seed, e)
			}
		}
		if !same(Wasmtime, rewrite.Nowhere) {
			differWithout++
		}
	}
	if differWithout < *modules/2 {
		t.Errorf("only %d of %d modules need the rewrite, so they test too little", differWithout, *modules)
	}
}

// checkAdmission requires that Admit agrees with wasmtime on what is valid, and
// that every engine gives the same answer for what it admits.
func checkAdmission(t *testing.T, module []byte) {
	_, err := Admit(module)
	invalid := wasmtime.ModuleValidate(oracle(), module)
	switch {
	case err == nil && invalid != nil && !strings.Contains(invalid.Error(), "memory size must be at most"):
		// Admission lowers a maximum that is too large, so no engine sees it.
		t.Fatalf("admitted %x, but wasmtime says: %v", module, invalid)
	case err == nil:
		checkEnginesAgree(t, module)
	case invalid == nil && strings.Contains(err.Error(), "not valid") && !strings.Contains(err.Error(), "does not fit"):
		t.Fatalf("wasmtime accepts %x, but %v", module, err)
	}
}

func checkEnginesAgree(t *testing.T, module []byte) {
	var answers []string
	for _, e := range withSpare {
		p := job{module: module, memory: 8 << 20}.load(t, e)
		result, err := p.Run(t.Context(), 0, RunOptions{Timeout: watchPeriod})
		if p.Close(); errors.Is(err, ErrHost) {
			t.Fatalf("%s has no answer for %x: %v", e, module, err)
		} else if !errors.Is(err, ErrTimeout) {
			answers = append(answers, fmt.Sprint(contract.HashOf(bytes.Join(result.Outputs, nil)), err))
		}
	}
	if len(slices.Compact(answers)) > 1 {
		t.Fatalf("the engines give %q for %x", answers, module)
	}
}

func fuzzSeeds(t testing.TB) [][]byte {
	return [][]byte{selfTestKernel, wat(t, endless), wat(t, `(module (func (export "_start") (local i32 f64)
		(block (loop (block (block (block (br_table 0 0 1 2 (local.get 0)))
			(local.set 0 (i32.const 3)) (br 2))
			(local.set 1 (f64.sqrt (local.get 1))) (br_if 2 (i32.const 0)))
			(if (i32.const 0) (then (local.set 0 (i32.const 2)) (br 1)))))))`), wat(t, `(module
		(type $two (func (param i32 f64) (result f64 i32)))
		(memory 1 2) (table $t 4 8 funcref) (table $x 2 funcref)
		(global $g (mut f32) (f32.const 1)) (global funcref (ref.func $swap))
		(elem (i32.const 0) $swap) (elem $e funcref (ref.func $swap) (ref.null func))
		(elem (table $x) (i32.const 1) funcref (ref.null func)) (elem declare func $start)
		(data (i32.const 8) "ab") (data $d "cd")
		(func $swap (type $two) (local.get 1) (local.get 0) (return) (select) (br_table 0 0))
		(func $start (export "_start") (local v128 funcref)
			(i32.const 1) (f64.const 2) (block (type $two) (call_indirect $t (type $two) (i32.const 0))) drop drop
			(memory.init $d (i32.const 0) (i32.const 0) (i32.const 1)) (data.drop $d)
			(table.init $t $e (i32.const 0) (i32.const 0) (i32.const 1)) (elem.drop $e)
			(table.copy $t $t (i32.const 0) (i32.const 1) (table.size $x))
			(table.fill $x (i32.const 0) (table.get $x (i32.const 0)) (table.grow $t (ref.func $start) (i32.const 1)))
			(local.set 1 (select (result funcref) (local.get 1) (ref.null func) (ref.is_null (local.get 1))))
			(v128.store32_lane 1 (i32.const 0) (f32x4.replace_lane 3 (local.get 0) (f32.sqrt (global.get $g))))
			(if (result f32) (memory.grow (i32.const 1)) (then (unreachable)) (else (loop (result f32) (br 0))))
			(global.set $g))
		(start $start))`)}
}

func FuzzAdmit(f *testing.F) {
	for _, seed := range fuzzSeeds(f) {
		f.Add(seed)
	}
	f.Fuzz(checkAdmission)
}

func TestAdmitAgreesWithWasmtimeOnDamagedModules(t *testing.T) {
	tier.Long(t)
	random := rand.New(rand.NewPCG(1, 2))
	for _, seed := range fuzzSeeds(t) {
		for range 15 * *modules {
			module := bytes.Clone(seed)
			module[random.IntN(len(module))] = []byte{byte(random.Uint32()), byte(random.IntN(16)), seed[random.IntN(len(seed))]}[random.IntN(3)]
			checkAdmission(t, module)
		}
	}
}
