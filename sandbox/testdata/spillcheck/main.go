// Command spillcheck reads a module on its standard input, and lists the functions that wazero's
// register allocator could get wrong on the processor that its argument names. See hazards.go.
//
// It looks at wazero's instructions as they are just before allocation. Those are internal, so the
// test builds this program as a module whose path is below wazero's. No product code does so.
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"os"
	"reflect"
	"strings"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/backend"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/backend/isa/amd64"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/backend/isa/arm64"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/backend/regalloc"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/frontend"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/ssa"
	"github.com/tetratelabs/wazero/internal/engine/wazevo/wazevoapi"
	"github.com/tetratelabs/wazero/internal/wasm/binary"
)

// A finding is about one function that the module defines.
type finding struct {
	Function int
	Hazard   string
	// Spills says whether the allocator did take any value out of its register. If not, the hazard is harmless.
	Spills bool
}

func main() {
	encoded, err := io.ReadAll(os.Stdin)
	must(err)
	module, err := binary.DecodeModule(encoded, api.CoreFeaturesV2, 1<<16, false, false, false)
	must(err)
	must(module.Validate(api.CoreFeaturesV2))

	machine := map[string]func() backend.Machine{"amd64": amd64.NewBackend, "arm64": arm64.NewBackend}[os.Args[1]]()
	builder, offsets := ssa.NewBuilder(), wazevoapi.NewModuleContextOffsetData(module, false)
	front := frontend.NewFrontendCompiler(module, builder, &offsets, false, false, false)
	back := backend.NewCompiler(context.Background(), machine, builder)
	var findings []finding
	for i, code := range module.CodeSection {
		typ := module.FunctionSection[i]
		front.Init(uint32(i), typ, &module.TypeSection[typ], code.LocalTypes, code.Body, false, 0)
		back.Init()
		front.LowerToSSA()
		builder.RunPasses()
		back.Lower()
		if hazard := lowered(machine).hazard(); hazard != "" {
			back.RegAlloc()
			findings = append(findings, finding{i, hazard, field(machine, "spillSlotSize").Elem().Int() > 0})
		}
	}
	must(json.NewEncoder(os.Stdout).Encode(findings))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// field returns a pointer to an unexported field.
func field(pointer any, name string) reflect.Value {
	f := reflect.ValueOf(pointer).Elem().FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer())
}

// each follows one of the allocator's iterators.
func each(v reflect.Value, iterator string, visit func(reflect.Value)) {
	next := v.MethodByName(iterator + "Next")
	for item := v.MethodByName(iterator + "Begin").Call(nil)[0]; !item.IsNil(); item = next.Call(nil)[0] {
		visit(item)
	}
}

// lowered reads the function as the allocator is about to.
func lowered(machine backend.Machine) function {
	view := field(machine, "regAllocFn")
	registers := field(field(machine, "regAlloc").Interface(), "regInfo").Elem().Interface().(*regalloc.RegisterInfo)
	f := function{parameters: map[regalloc.VRegID]bool{}, registerName: registers.RealRegName}
	each(view, "ReversePostOrderBlockIterator", func(b reflect.Value) {
		parameters := view.MethodByName("BlockParams").Call([]reflect.Value{b, reflect.ValueOf(new([]regalloc.VReg))})[0]
		for _, v := range parameters.Interface().([]regalloc.VReg) {
			f.parameters[v.ID()] = true
		}
		var steps []step
		each(b, "InstrIterator", func(in reflect.Value) { steps = append(steps, stepOf(in)) })
		f.blocks = append(f.blocks, steps)
	})
	return f
}

func stepOf(value reflect.Value) step {
	in := value.Interface().(interface {
		String() string
		Defs(*[]regalloc.VReg) []regalloc.VReg
		Uses(*[]regalloc.VReg) []regalloc.VReg
	})
	s := step{text: in.String(), defines: in.Defs(new([]regalloc.VReg)), uses: in.Uses(new([]regalloc.VReg))}
	if s.text == "nop" || s.text == "nop0" || strings.HasSuffix(s.text, ":") {
		s.label = value.Elem().FieldByName("u1").Uint()
	}
	return s
}
