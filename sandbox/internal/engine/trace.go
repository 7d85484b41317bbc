package engine

import (
	"regexp"
	"strings"

	"github.com/tetratelabs/wazero"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasi"
)

// Trace runs a kernel as it was submitted, since admission drops its names and moves its lines.
// If it traps, that is returned with the calls that were under way, innermost first.
// Nothing stops it, so it needs a process of its own.
func Trace(submitted []byte, system *wasi.System, pages uint32) (_ Trap, calls []string) {
	kernel, err := newWazeroKernel(submitted, wazero.NewRuntimeConfig())
	if err != nil {
		return "", nil
	}
	defer kernel.Close()
	made, err := kernel.NewMachine(system, pages)
	if err != nil {
		return "", nil
	}
	defer made.Close()
	running := made.(*wazeroMachine).ctx
	instance, err := kernel.runtime.InstantiateModule(running, kernel.compiled, wazeroInstance)
	if err == nil {
		err = instance.ExportedFunction(rewrite.StartExport).CallWithStack(running, nil)
	}
	trap, trapped := wazeroError(err).(Trap)                         //nolint:errorlint // it is never wrapped
	if failure, _ := system.Ended(); failure == string(trapMemory) { // a call was given a bad address
		trap, trapped = trapMemory, true
	}
	if !trapped {
		return "", nil
	}
	return trap, callsIn(err.Error(), kernel.compiled.Name())
}

// wazero gives its trace only as text: a line for each call, and under it those of the source, the innermost first.
var tracedCall = regexp.MustCompile(`\n\t([^\t\n].*)\([a-z0-9,]*\).*(?:\n\t\t0x[0-9a-f]+: (.*?:\d+)(?::\d+)?(?: \(inlined\))?(?m:$))?`)

func callsIn(text, module string) (calls []string) {
	for _, found := range tracedCall.FindAllStringSubmatch(text, -1) {
		name, line := strings.TrimPrefix(strings.TrimPrefix(found[1], module+"."), wasi.ModuleName+"."), found[2]
		if number, isUnnamed := strings.CutPrefix(name, "$"); isUnnamed {
			name = "function " + number
		}
		if line != "" {
			name += ", at " + line
		}
		calls = append(calls, name)
	}
	return calls
}
