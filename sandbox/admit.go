package sandbox

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasi"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// Admit validates a WASI command and returns the module that a contract names:
// one whose NaNs, call depth and memory limit are the same on every engine.
// It refuses by name whatever an engine might refuse or run differently.
func Admit(module []byte) (admitted []byte, err error) {
	if admitted, err = admit(module, rewrite.WhereVisible); err != nil {
		return nil, fmt.Errorf("the kernel %w", err)
	}
	return admitted, nil
}

func admit(module []byte, mode rewrite.NaNMode) ([]byte, error) {
	m, err := decode(module)
	if err != nil {
		return nil, err
	}
	if err := rewrite.Admit(m, mode); err != nil {
		return nil, err
	}
	admitted := m.Encode()
	// The guards may have taken it past a limit.
	if _, err := decode(admitted); err != nil {
		return nil, err
	}
	return admitted, nil
}

// decode reads a module, and checks its size and its imports.
func decode(module []byte) (*wasm.Module, error) {
	if len(module) > contract.MaxKernelBytes {
		return nil, fmt.Errorf("is larger than the limit of %d MiB", contract.MaxKernelBytes>>20)
	}
	m, err := wasm.Decode(module)
	if err != nil {
		return nil, err
	}
	for _, i := range m.Imports {
		index := wasi.Find(i.Name)
		switch name := i.Module + "." + i.Name; {
		case i.Module == "wasi" && i.Name == "thread-spawn":
			return nil, errors.New("uses threads, which the sandbox does not allow")
		case i.Module != wasi.ModuleName || index < 0:
			return nil, fmt.Errorf("imports %.80q, but the sandbox offers only WASI preview 1", name)
		case !m.Types[i.Type].Equal(engine.Signature(wasi.Calls[index])):
			return nil, fmt.Errorf("imports %q with the wrong type", name)
		}
	}
	return m, nil
}
