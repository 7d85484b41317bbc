package fleet

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Build is the kind of program that a seat's agent is, as far as its engines go.
type Build int

// The builds.
const (
	// WithCgo runs wasmtime, and can be assigned any engine.
	WithCgo Build = iota
	// WithoutCgo lacks wasmtime, as on macOS.
	WithoutCgo
	// Older runs wasmtime, and can be assigned nothing, as in release 0.5.0.
	Older
)

// Engine returns the one that the build runs unless it is assigned another.
func (b Build) Engine() sandbox.Engine {
	if b == WithoutCgo {
		return sandbox.Wazero
	}
	return sandbox.Wasmtime
}

// Engines returns those that the build can be assigned, its own first.
func (b Build) Engines() []sandbox.Engine {
	all := []sandbox.Engine{sandbox.Wasmtime, sandbox.Wazero, sandbox.Interpreter}
	return map[Build][]sandbox.Engine{WithCgo: all, WithoutCgo: all[1:]}[b]
}

// assigned returns the engine that a lease names, which is empty for the agent's own.
func assigned(number wire.Engine) sandbox.Engine {
	switch number {
	case wire.Engine_ENGINE_WASMTIME:
		return sandbox.Wasmtime
	case wire.Engine_ENGINE_WAZERO:
		return sandbox.Wazero
	case wire.Engine_ENGINE_INTERPRETER:
		return sandbox.Interpreter
	default:
		return ""
	}
}

// LiesOn reports whether the seat's lies, if any, show in a run. assigned is empty for its own engine.
func (s Seat) LiesOn(assigned sandbox.Engine) bool {
	return s.Liars != nil && (s.Liars.Engine == "" || s.Liars.Engine == cmp.Or(assigned, s.Build.Engine()))
}
