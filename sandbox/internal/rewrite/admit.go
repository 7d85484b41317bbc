// Package rewrite turns a kernel into a module that behaves the same on every
// engine and processor: its NaNs are canonical wherever their bits can be seen,
// and it enforces its own limits on call depth and memory. On the way it removes
// two costs that Go's compiler leaves: dispatch loops and scattered data.
//
// The contract holds the rewritten module, so a later release may rewrite
// differently. Only the exports named here are frozen.
package rewrite

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// The exports of an admitted module.
const (
	StartExport  = "_start"
	MemoryExport = "memory"
	// PagesExport is a global that the host sets to the memory limit before it calls _start.
	PagesExport = "tidepool_pages"
	// StatusExport is a global that holds a [Status].
	StatusExport = "tidepool_status"
)

// Status is what the guards in an admitted module tell the host.
type Status int32

// The statuses. The module traps after it sets TooDeep or HostShort.
const (
	Fine          Status = iota
	TooDeep              // calls passed StackUnits
	HostShort            // memory.grow failed within the limit
	MemoryRefused        // memory.grow returned -1 at the limit, and the kernel went on
)

// NaNMode says where an admitted module makes its NaNs canonical.
type NaNMode int

// The modes. Only tests and benchmarks choose any but the first.
const (
	WhereVisible NaNMode = iota
	Everywhere
	Nowhere
)

// Admit validates m and rewrites it in place.
func Admit(m *wasm.Module, mode NaNMode) error {
	entry, err := entryPoint(m)
	if err != nil {
		return err
	}
	if err := checkElements(m); err != nil {
		return err
	}
	// Guards are added to a copy, so that a body cannot be valid by naming one.
	original := *m
	original.Functions = slices.Clone(m.Functions)
	if m.Memory == nil {
		m.Memory = &wasm.Limits{}
	}
	g := addGuards(m)
	var takesReferences, namesData bool
	codeBytes := 0
	for i := range original.Functions {
		body, err := checkAndStraighten(&original, &original.Functions[i])
		if err == nil {
			err = g.rewrite(m, &m.Functions[i], body, mode)
		}
		if err != nil {
			return fmt.Errorf("%w (function %d)", err, len(m.Imports)+i)
		}
		if codeBytes += len(m.Functions[i].Code); codeBytes > contract.MaxKernelBytes {
			return fmt.Errorf("is larger than the limit of %d MiB once it is guarded", contract.MaxKernelBytes>>20)
		}
		takesReferences = takesReferences || uses(body, wasm.RefFunc)
		namesData = namesData || uses(body, wasm.MemoryInit, wasm.DataDrop)
	}
	if takesReferences {
		declareExportedFunctions(m)
	}
	m.Exports = []wasm.Export{
		{Name: StartExport, Kind: wasm.ExportFunction, Index: g.addEntry(m, entry)},
		{Name: MemoryExport, Kind: wasm.ExportMemory},
		{Name: PagesExport, Kind: wasm.ExportGlobal, Index: g.pages},
		{Name: StatusExport, Kind: wasm.ExportGlobal, Index: g.status},
	}
	if m.CountsData = namesData; !namesData {
		joinData(m)
	}
	return nil
}

// CheckAdmitted returns an error unless m has the outline that [Admit] gives, which is
// all that an engine relies on to run it safely.
func CheckAdmitted(m *wasm.Module) error {
	isVariable := func(name string) bool {
		return slices.ContainsFunc(m.Exports, func(e wasm.Export) bool {
			return e.Name == name && e.Kind == wasm.ExportGlobal && m.Globals[e.Index].Type == wasm.I32 && m.Globals[e.Index].Mutable
		})
	}
	if m.Memory == nil || m.Start != nil || !isVariable(PagesExport) || !isVariable(StatusExport) {
		return errors.New("has not been through admission")
	}
	_, err := entryPoint(m)
	return err
}

func entryPoint(m *wasm.Module) (uint32, error) {
	for _, e := range m.Exports {
		if e.Name == StartExport && e.Kind == wasm.ExportFunction && m.SignatureOf(e.Index).Equal(wasm.Signature{}) {
			return e.Index, nil
		}
	}
	return 0, errors.New("is not a WASI command: it exports no function _start without parameters and results")
}

// checkElements bounds what an engine builds for each run, outside the memory limit.
func checkElements(m *wasm.Module) error {
	entries := 0
	for _, segment := range m.Elements {
		entries += len(segment.Functions)
	}
	if entries > wasm.MaxTableEntries {
		return fmt.Errorf("has %d entries in its element segments, and the limit is %d", entries, wasm.MaxTableEntries)
	}
	return nil
}

func checkAndStraighten(m *wasm.Module, f *wasm.Function) (wasm.Body, error) {
	body, err := m.Check(f)
	if err != nil {
		return body, err
	}
	if code := straighten(m, f, body); code != nil {
		return m.Check(&wasm.Function{Type: f.Type, Locals: f.Locals, Code: code})
	}
	return body, nil
}

func uses(body wasm.Body, ops ...wasm.Op) bool {
	return slices.ContainsFunc(body.Instructions, func(in wasm.Instruction) bool { return slices.Contains(ops, in.Op) })
}

func (g guards) rewrite(m *wasm.Module, f *wasm.Function, body wasm.Body, mode NaNMode) error {
	cleanings := findCleanings(m, f, body, mode)
	e := newEditor(m, f)
	cost, calls := frameUnits(m, f, body), uses(body, wasm.Call, wasm.CallIndirect)
	if calls || cost > freeLeafUnits {
		e.code = g.enter(e.code, e.local(wasm.I32), cost)
	}
	for i, in := range body.Instructions {
		switch in.Op {
		case wasm.Call, wasm.CallIndirect:
			e.code = g.beforeCall(e.code, e.local(wasm.I32)).Bytes(in.Raw...)
		case wasm.MemoryGrow:
			e.code = e.code.Op(wasm.Call, g.grow)
		default:
			e.code = e.code.Bytes(in.Raw...)
		}
		if cleanings[i] != 0 {
			e.clean(cleanings[i])
		}
	}
	f.Code = e.code
	return checkBodySize(m, f)
}

// declareExportedFunctions keeps them valid targets of ref.func once their exports are gone.
func declareExportedFunctions(m *wasm.Module) {
	declared := wasm.Element{Mode: wasm.Declarative, Type: wasm.FuncRef}
	for _, e := range m.Exports {
		if e.Kind == wasm.ExportFunction {
			declared.Functions = append(declared.Functions, e.Index)
		}
	}
	m.Elements = append(m.Elements, declared)
}
