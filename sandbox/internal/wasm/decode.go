package wasm

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	magic   = "\x00asm"
	version = "\x01\x00\x00\x00"
)

const (
	customSection byte = iota
	typeSection
	importSection
	functionSection
	tableSection
	memorySection
	globalSection
	exportSection
	startSection
	elementSection
	codeSection
	dataSection
	dataCountSection
	tagSection
)

var sectionOrder = []byte{
	typeSection, importSection, functionSection, tableSection, memorySection, tagSection, globalSection,
	exportSection, startSection, elementSection, dataCountSection, codeSection, dataSection,
}

// Decode reads a module, which then shares memory with binary. An error reads
// as the end of a sentence about the module: "uses threads, …".
func Decode(binary []byte) (m *Module, err error) {
	defer catch(&err)
	if !bytes.HasPrefix(binary, []byte(magic)) {
		return nil, errors.New("is not a WebAssembly module")
	}
	file := reader{binary[len(magic):]}
	if v := file.bytes(4); v[2] == 1 {
		unsupported("the component model (build for WASI preview 1)")
	} else if string(v) != version {
		invalid("its version is not 1")
	}

	d := decoder{m: &Module{referable: map[uint32]bool{}}}
	for expected := sectionOrder; !file.done(); {
		id := file.byte()
		if id != customSection {
			at := slices.Index(expected, id)
			if at < 0 {
				invalid("section %d is out of place", id)
			}
			expected = expected[at+1:]
		}
		d.rest = file.sized()
		d.section(id)
		if !d.done() {
			invalid("section %d has bytes left over", id)
		}
	}
	if d.bodies != len(d.m.Functions) {
		invalid("it has %d functions but %d bodies", len(d.m.Functions), d.bodies)
	}
	if d.m.CountsData && int(d.dataCount) != len(d.m.Data) {
		invalid("it counts %d data segments but has %d", d.dataCount, len(d.m.Data))
	}
	return d.m, nil
}

type decoder struct {
	reader
	m         *Module
	bodies    int
	locals    uint64
	dataCount uint32
}

func (d *decoder) section(id byte) {
	m, r := d.m, &d.reader
	switch id {
	case customSection:
		d.name()
		d.rest = nil
	case typeSection:
		m.Types = list(r, maxItems, "types", d.signature)
	case importSection:
		m.Imports = list(r, maxImports, "imports", d.importedFunction)
	case functionSection:
		m.Functions = list(r, maxItems, "functions", func() Function { return Function{Type: d.typeIndex()} })
	case tableSection:
		m.Tables = list(r, maxTables, "tables", d.table)
	case memorySection:
		list(r, maxItems, "memories", d.memory)
	case tagSection:
		unsupported(exceptions)
	case globalSection:
		m.Globals = list(r, maxItems, "globals", d.global)
	case exportSection:
		d.exports()
	case startSection:
		m.Start = new(m.checkFunction(d.u32()))
		if !m.SignatureOf(*m.Start).Equal(Signature{}) {
			invalid("its start function has parameters or results")
		}
	case elementSection:
		m.Elements = list(r, MaxSegments, "element segments", d.element)
	case dataCountSection:
		m.CountsData, d.dataCount = true, d.u32()
	case codeSection:
		list(r, maxItems, "functions", d.body)
	case dataSection:
		m.Data = list(r, MaxSegments, "data segments", d.data)
	}
}

func (d *decoder) signature() Signature {
	switch form := d.byte(); form {
	case 0x60:
	case 0x4e, 0x4f, 0x50, 0x5e, 0x5f:
		unsupported(typedReferences)
	default:
		invalid("there is no kind of type %#x", form)
	}
	return Signature{
		Params:  list(&d.reader, maxParams, "parameters in one function", d.valueType),
		Results: list(&d.reader, maxResults, "results from one function", d.valueType),
	}
}

func (d *decoder) typeIndex() uint32 {
	index := d.u32()
	item(d.m.Types, index, "type")
	return index
}

func (m *Module) checkFunction(index uint32) uint32 {
	if index >= m.FunctionCount() {
		invalid("there is no function %d", index)
	}
	return index
}

func (m *Module) checkMemory() {
	if m.Memory == nil {
		invalid("it uses a memory but has none")
	}
}

func (d *decoder) importedFunction() Import {
	module, name := d.name(), d.name()
	kind := ExportKind(d.byte())
	if kind == ExportMemory {
		d.limits(MaxPages, "pages of memory") // so that a shared memory is refused as threads
	}
	if kind != ExportFunction {
		unsupported(fmt.Sprintf("the import %.80q (not a function)", module+"."+name))
	}
	return Import{Module: module, Name: name, Type: d.typeIndex()}
}

func (d *decoder) limits(ceiling uint32, unit string) Limits {
	const hasMax, shared, wide, customPages = 1, 2, 4, 8
	flags := d.byte()
	switch {
	case flags >= 2*customPages:
		invalid("there are no limits of kind %#x", flags)
	case flags&shared != 0:
		unsupported(threads)
	case flags&wide != 0:
		unsupported("memory64")
	case flags&customPages != 0:
		unsupported("custom page sizes")
	}
	limits := Limits{Min: d.u32(), Max: ceiling}
	checkLimit(uint64(limits.Min), uint64(ceiling), unit)
	if flags&hasMax != 0 {
		limits.Max = min(d.u32(), ceiling)
	}
	if limits.Max < limits.Min {
		invalid("a maximum size is below its minimum")
	}
	return limits
}

func (d *decoder) table() Table {
	return Table{Type: d.referenceType(), Limits: d.limits(MaxTableEntries, "entries in one table")}
}

func (d *decoder) memory() struct{} {
	if d.m.Memory != nil {
		unsupported(multipleMemories)
	}
	d.m.Memory = new(d.limits(MaxPages, "pages of memory"))
	return struct{}{}
}

func (d *decoder) global() Global {
	t, mutability := d.valueType(), d.byte()
	if mutability > 1 {
		invalid("a global is neither constant nor mutable")
	}
	return Global{Type: t, Mutable: mutability == 1, Init: d.constant(t)}
}

// constant reads an expression that is one instruction of the wanted type.
func (d *decoder) constant(want Type) Instruction {
	in := d.instruction()
	var got Type
	switch in.Op {
	case I32Const, I64Const, F32Const, F64Const, V128Const:
		got = in.Op.Info().Results[0]
	case RefNull:
		got = Type(in.A)
	case RefFunc:
		got = FuncRef
		d.m.referable[d.m.checkFunction(in.A)] = true
	}
	if got == anyType || Op(d.byte()) != End {
		unsupported("extended constant expressions")
	}
	if got != want {
		invalid("a constant is %v where %v is needed", got, want)
	}
	return in
}

func (d *decoder) exports() {
	m, seen := d.m, map[string]bool{}
	m.Exports = list(&d.reader, maxItems, "exports", func() Export {
		e := Export{Name: d.name(), Kind: ExportKind(d.byte()), Index: d.u32()}
		switch {
		case seen[e.Name]:
			invalid("it exports %.80q twice", e.Name)
		case e.Kind == ExportFunction:
			m.referable[m.checkFunction(e.Index)] = true
		case e.Kind == ExportTable:
			item(m.Tables, e.Index, "table")
		case e.Kind == ExportGlobal:
			item(m.Globals, e.Index, "global")
		case e.Kind != ExportMemory || e.Index != 0 || m.Memory == nil:
			invalid("its export %.80q names nothing", e.Name)
		}
		seen[e.Name] = true
		return e
	})
}

// The flags of a segment.
const (
	segmentInactive    = 1
	segmentIndexed     = 2 // or declarative, if inactive
	segmentExpressions = 4
)

func (d *decoder) element() Element {
	flags, e := d.u32(), Element{Type: FuncRef}
	if flags >= 2*segmentExpressions {
		invalid("there is no element segment of kind %d", flags)
	}
	switch flags &^ segmentExpressions {
	case segmentInactive:
		e.Mode = Passive
	case segmentInactive | segmentIndexed:
		e.Mode = Declarative
	case segmentIndexed:
		e.Table = d.u32()
	}
	if e.Mode == Active {
		e.Offset = d.constant(I32).A
	}
	typed, expressions := flags&^segmentExpressions != 0, flags&segmentExpressions != 0
	if typed && expressions {
		e.Type = d.referenceType()
	} else if typed && d.byte() != 0 {
		invalid("an element segment does not hold functions")
	}
	e.Functions = list(&d.reader, MaxTableEntries, "entries in one element segment", func() uint32 {
		if !expressions {
			index := d.m.checkFunction(d.u32())
			d.m.referable[index] = true
			return index
		}
		if in := d.constant(e.Type); in.Op == RefFunc {
			return in.A
		}
		return NullReference
	})
	if e.Mode == Active {
		table := item(d.m.Tables, e.Table, "table")
		if table.Type != e.Type || uint64(e.Offset)+uint64(len(e.Functions)) > uint64(table.Min) {
			invalid("an element segment does not fit table %d", e.Table)
		}
	}
	return e
}

func (d *decoder) data() Data {
	switch flags := d.u32(); {
	case flags == segmentInactive:
		return Data{Mode: Passive, Bytes: d.sized()}
	case flags > segmentIndexed:
		invalid("there is no data segment of kind %d", flags)
	case flags == segmentIndexed && d.u32() != 0:
		unsupported(multipleMemories)
	}
	d.m.checkMemory()
	segment := Data{Offset: d.constant(I32).A, Bytes: d.sized()}
	if uint64(segment.Offset)+uint64(len(segment.Bytes)) > uint64(d.m.Memory.Min)*PageBytes {
		invalid("a data segment does not fit the memory")
	}
	return segment
}

func (d *decoder) body() struct{} {
	item(d.m.Functions, uint32(d.bodies), "function for body")
	f, r := &d.m.Functions[d.bodies], reader{d.sized()}
	d.bodies++
	checkLimit(uint64(len(r.rest)), MaxBodyBytes, "bytes in one function")
	params := len(d.m.Types[f.Type].Params)
	d.locals += uint64(params)
	list(&r, math.MaxUint16, "groups of locals", func() struct{} {
		count := r.u32()
		d.locals += uint64(count)
		checkLimit(uint64(params+len(f.Locals))+uint64(count), MaxLocals, "locals in one function")
		f.Locals = append(f.Locals, slices.Repeat([]Type{r.valueType()}, int(count))...)
		return struct{}{}
	})
	checkLimit(d.locals, maxModuleLocals, "locals")
	f.Code = r.rest
	return struct{}{}
}
