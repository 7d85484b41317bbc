//go:build cgo

package engine

// #include "wasmtime_glue.h"
import "C"

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// wideBytes are only reserved, and a program takes those that it touches.
const wideBytes = 128 << 30

// CompileWide compiles a trusted program that Go has built, which it changes, for wasmtime and addresses of 64 bits.
func CompileWide(m *wasm.Module) (Trusted, error) {
	if err := rewrite.Straighten(m); err != nil {
		return nil, err
	}
	if err := rewrite.Widen(m, wideBytes/wasm.PageBytes); err != nil {
		return nil, err
	}
	engine := wasmtime.NewEngineWithConfig(wideConfig())
	code, err := wasmtime.NewModule(engine, m.Encode())
	imports, types := m.Imports, m.Types
	return func(host Host) error {
		store, linker := wasmtime.NewStore(engine), wasmtime.NewLinker(engine)
		defer store.Close()
		defer linker.Close()
		linker.AllowShadowing(true) // Go imports some functions twice
		var memory *wasmtime.Memory
		var stop error
		for _, i := range imports {
			s, word := types[i.Type], []*wasmtime.ValType{wasmtime.NewValType(wasmtime.KindI64)}
			signature := wasmtime.NewFuncType(slices.Repeat(word, len(s.Params)), slices.Repeat(word, len(s.Results)))
			if err := linker.FuncNew(i.Module, i.Name, signature, func(caller *wasmtime.Caller, values []wasmtime.Val) ([]wasmtime.Val, *wasmtime.Trap) {
				args := make([]uint64, len(values))
				for at, value := range values {
					args[at] = uint64(value.I64())
				}
				var result uint32
				if result, stop = host(i.Name, unsafe.Slice((*byte)(memory.Data(caller)), memory.DataSize(caller)), args); stop != nil {
					return nil, wasmtime.NewTrap(stop.Error())
				}
				return []wasmtime.Val{wasmtime.ValI64(int64(result))}[:len(s.Results)], nil
			}); err != nil {
				return err
			}
		}
		instance, err := linker.Instantiate(store, code)
		if err != nil {
			return err
		}
		memory = instance.GetExport(store, rewrite.MemoryExport).Memory()
		_, err = instance.GetFunc(store, rewrite.StartExport).Call(store)
		return cmp.Or(stop, err)
	}, err
}

// wideConfig reserves all addresses at once, since a memory that outgrew them would be copied.
func wideConfig() *wasmtime.Config {
	config := wasmtime.NewConfig()
	config.SetWasmMemory64(true)
	config.SetMacOSUseMachPorts(false) // as for kernels: a process has only one way
	// The Go API lacks these two. Its Config holds nothing but this pointer.
	inner := *(**C.wasm_config_t)(unsafe.Pointer(config))
	C.wasmtime_config_memory_reservation_set(inner, wideBytes)
	C.wasmtime_config_memory_may_move_set(inner, false)
	return config
}
