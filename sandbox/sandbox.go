// Package sandbox runs kernels so that a shard gives the same bits on every
// machine, and can reach nothing on it.
//
// A submitted kernel goes through [Admit] once, and the contract names the result.
// Each machine compiles that with [Load], and then calls [Program.Run] for each
// shard, from as many goroutines as it likes. docs/spec-sandbox.md defines what a kernel sees.
//
// A machine that computes for others does more. It passes [SelfTest], gives its [Loader] a
// [Budget], and calls [Loader.Isolate]. Those two start this same program as a child process,
// which this package's init function takes over.
package sandbox

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/linear"
)

// Engine names a WebAssembly compiler. The choice changes speed, never an answer.
type Engine string

// The engines. Wasmtime is the faster, and needs cgo.
const (
	Wasmtime Engine = "wasmtime"
	Wazero   Engine = "wazero"

	// Interpreter is wazero's. It is far slower still, so [Engines] leaves it out. It takes the shards that
	// need more stack than a compiler gives, and it decides when the compilers disagree.
	Interpreter Engine = "interpreter"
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

// AllEngines is [Engines], and then the [Interpreter].
func AllEngines() []Engine { return append(Engines(), Interpreter) }

// Version names the engine with its release, such as "wasmtime-48". Machines that share it share its faults.
func (e Engine) Version() string {
	return string(e) + "-" + map[Engine]string{Wasmtime: engine.WasmtimeRelease, Wazero: engine.WazeroRelease, Interpreter: engine.WazeroRelease}[e]
}

// IfUnconfined returns the engine to use in place of e where the system does not confine kernels.
// wasmtime's compiler has published flaws that a kernel may reach, so it is never the only guard.
func (e Engine) IfUnconfined() Engine {
	if e == Wasmtime {
		return Wazero
	}
	return e
}

// MostShards returns how many of a job's shards can run at once, if the system limits a process's addresses.
func (e Engine) MostShards() int {
	if e == Wasmtime {
		return linear.MostMemories(engine.WasmtimeAddresses)
	}
	return linear.MostMemories(engine.WazeroAddresses)
}

// Runner is a [*Program] or an [*Isolated].
type Runner interface {
	Run(ctx context.Context, shard uint64, opts RunOptions) (Result, error)
	Close()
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
	// ErrTooCostly is a kernel past the limits of a [Budget] or of [AdmitNew].
	ErrTooCostly = errors.New("too costly to compile")
	// ErrOutOfMemory comes with ErrTooCostly if more memory might have been enough.
	ErrOutOfMemory = errors.New("it ran out of memory")
	// ErrCrashed is the death of a child process. It comes with ErrHost.
	ErrCrashed = errors.New("the engine died")
)

func crashed(how error) error { return hostError(fmt.Errorf("%w: %w", ErrCrashed, how)) }

func hostError(cause error) error {
	if errors.Is(cause, ErrHost) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrHost, cause)
}
