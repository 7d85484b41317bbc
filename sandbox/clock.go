package sandbox

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// IsInGo reports whether a kernel has Go's runtime.
func IsInGo(module []byte) bool { return hasGoFunction(module, "runtime.goexit") }

// hasGoFunction looks in the table for stack traces. That names inlined functions too, and outlasts stripping.
func hasGoFunction(module []byte, prefix string) bool {
	return bytes.Contains(module, []byte("\x00"+prefix))
}

// AsksTheTime reports whether a kernel's own code reads the clock, and so may seed its random numbers from it.
func AsksTheTime(module []byte) bool {
	if IsInGo(module) {
		// Go's runtime imports the clock for every program, but links time.Now only into those that use it.
		return hasGoFunction(module, "time.Now\x00") && (hasGoFunction(module, "time.Time.Unix") || !onlyLogsTheTime(module))
	}
	m, err := wasm.Decode(module)
	return err == nil && slices.ContainsFunc(m.Imports, func(i wasm.Import) bool { return i.Name == "clock_time_get" })
}

// onlyLogsTheTime reports whether Go's package log is the one caller of time.Now. A stripped kernel cannot show that.
func onlyLogsTheTime(module []byte) (logs bool) {
	m, err := wasm.Decode(module)
	if err != nil {
		return false
	}
	names := wasm.FunctionNames(module)
	callsNow := func(in wasm.Instruction) bool { return in.Op == wasm.Call && names[in.A] == "time.Now" }
	for i := range m.Functions {
		if body, _ := m.Check(&m.Functions[i]); slices.ContainsFunc(body.Instructions, callsNow) {
			if logs = strings.HasPrefix(names[uint32(len(m.Imports)+i)], "log."); !logs {
				return false
			}
		}
	}
	return logs
}
