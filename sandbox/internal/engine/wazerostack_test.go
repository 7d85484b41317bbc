package engine

import (
	"testing"

	"github.com/tetratelabs/wazero"

	"github.com/tidepool-compute/tidepool/sandbox/internal/linear"
)

// wazero interprets without a word where it cannot compile, as on an old processor, or where no memory may be executable.
func TestAShallowStackSuitsAWazeroThatHasFallenBackToItsInterpreter(t *testing.T) {
	const exportsAnEmptyF = "\x00asm\x01\x00\x00\x00" + "\x01\x04\x01\x60\x00\x00" + "\x03\x02\x01\x00" + "\x07\x05\x01\x01f\x00\x00" + "\x0a\x04\x01\x02\x00\x0b"
	SetShallowStacks(true)
	defer SetShallowStacks(false)
	kernel, err := newWazeroKernel([]byte(exportsAnEmptyF), wazero.NewRuntimeConfigInterpreter())
	if err != nil {
		t.Fatal(err)
	}
	defer kernel.Close()
	instance, err := kernel.runtime.InstantiateModule(t.Context(), kernel.compiled, wazeroInstance)
	if err != nil {
		t.Fatal(err)
	}
	memory, err := linear.Reserve(WazeroAddresses)
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Release()
	m, function := wazeroMachine{machine: machine{memory: memory}, kernel: kernel}, instance.ExportedFunction("f")
	if err := m.boundStack(function); err != nil {
		t.Fatal(err)
	}
	if err := function.CallWithStack(t.Context(), nil); err != nil {
		t.Error(err)
	}
}
