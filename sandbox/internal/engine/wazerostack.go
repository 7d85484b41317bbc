package engine

import (
	"reflect"
	"unsafe"

	"github.com/tetratelabs/wazero/api"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
)

// wazero doubles a compiled kernel's stack on Go's heap until it is longer than 50 MB, which is a constant, and tells nobody.
// To bound it, a call is handed a stack that is too long to be doubled, and of which only the top is memory.
// That takes three private fields, so TestWazerosStackIsBounded must pass with each new version of wazero.
const (
	// wazeroStackAddresses end a machine's addresses, beyond all that its kernel can name.
	wazeroStackAddresses = 64 << 20
	// Both of wazero's engines have about as much in a shallow run. Each of the interpreter's frames takes 4 KiB of Go's stack.
	shallowStackBytes = 8 << 20
	shallowFrames     = 2000
)

var stacksAreShallow bool

// SetShallowStacks has wazero's engines give [ErrStack] past some 8 MiB of stack, throughout this process. Neither may be running.
func SetShallowStacks(shallow bool) {
	if stacksAreShallow, interpreterFrames = shallow, rewrite.StackUnits; shallow {
		interpreterFrames = shallowFrames
	}
}

// DeepenCompiledStacks lifts that bound from the compiler alone. A wazero that interprets unasked
// keeps it, since the interpreter's stack can grow to several times what the compiler's can.
func DeepenCompiledStacks() { stacksAreShallow = false }

// boundStack is for a function that has yet to be called.
func (m *wazeroMachine) boundStack(function api.Function) error {
	// wazero also interprets unasked, where it cannot compile. Only the compiler's calls have this field.
	call := reflect.ValueOf(function).Elem()
	compiled := call.FieldByName("execCtx")
	if !stacksAreShallow || !compiled.IsValid() {
		return nil
	}
	if m.stack == nil {
		stack, err := m.memory.Tail(shallowStackBytes)
		if err != nil {
			return err
		}
		m.stack = stack
	}
	const alignment = 16
	bottom := unsafe.Pointer(&m.stack[0])
	setPrivate(call, "stack", unsafe.Slice((*byte)(unsafe.Add(bottom, shallowStackBytes-wazeroStackAddresses)), wazeroStackAddresses))
	setPrivate(call, "stackTop", uintptr(bottom)+shallowStackBytes-alignment)
	setPrivate(compiled, "stackBottomPtr", &m.stack[0])
	return nil
}

// setPrivate panics unless the struct has such a field, of that very type.
func setPrivate(record reflect.Value, name string, value any) {
	field := record.FieldByName(name)
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(value))
}
