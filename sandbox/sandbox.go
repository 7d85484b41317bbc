// Package sandbox runs kernels so that a shard gives the same bits on every
// machine, and can reach nothing on it.
//
// A submitted kernel goes through [Admit] once, and the contract names the result.
// Each machine compiles that with [Load], and then calls [Program.Run] for each
// shard, from as many goroutines as it likes. A machine that computes for others
// first passes [SelfTest]. docs/spec-sandbox.md defines what a kernel sees.
package sandbox

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Engine names a WebAssembly compiler. The choice changes speed, never an answer.
type Engine string

// The engines. Wasmtime is the faster, and needs cgo.
const (
	Wasmtime Engine = "wasmtime"
	Wazero   Engine = "wazero"
)

// DefaultEngine is the fastest engine in this build.
var DefaultEngine = Engines()[0]

// Engines lists the engines in this build, fastest first.
func Engines() []Engine {
	if engine.HasWasmtime {
		return []Engine{Wasmtime, Wazero}
	}
	return []Engine{Wazero}
}

// Version names the engine with its release, such as "wasmtime-48". Machines that share it share its faults.
func (e Engine) Version() string {
	return string(e) + "-" + map[Engine]string{Wasmtime: engine.WasmtimeRelease, Wazero: engine.WazeroRelease}[e]
}

func (e Engine) compile(m *wasm.Module) (engine.Kernel, error) {
	switch e {
	case Wasmtime:
		return engine.Wasmtime(m)
	case Wazero:
		return engine.Wazero(m)
	}
	return nil, fmt.Errorf("there is no engine %q: choose from %v", e, Engines())
}

// Failure is a shard's answer when its kernel traps, exits with an error, passes
// a limit or leaves an output missing. Every honest machine gives the same one.
type Failure struct {
	// Reason completes a sentence such as "shard 7 failed: …".
	Reason string
	// Log is the end of the kernel's standard output and error.
	Log []byte
}

func (f *Failure) Error() string { return f.Reason }

// These errors say something about this machine, and nothing about the shard.
var (
	ErrTimeout = errors.New("the shard ran out of time")
	ErrHost    = errors.New("this machine cannot run the shard")
)

func hostError(cause error) error { return fmt.Errorf("%w: %w", ErrHost, cause) }
