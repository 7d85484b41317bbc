package rewrite

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// That the rewrites keep a module's meaning is tested in package sandbox, on
// engines. These tests are about their doing no more than is needed.

const (
	f64Add, f64Mul, f64Neg, f64Lt = wasm.Op(0xa0), wasm.Op(0xa2), wasm.Op(0x9a), wasm.Op(0x63)
	f64Load, f64Store             = wasm.Op(0x2b), wasm.Op(0x39)
)

// Every function here has these locals.
const n, x, y = 0, 1, 2

func function(t *testing.T, locals int, code wasm.Code) (*wasm.Module, *wasm.Function, wasm.Body) {
	m := &wasm.Module{Memory: &wasm.Limits{}}
	m.AddFunction(wasm.Signature{Params: []wasm.Type{wasm.I32}}, slices.Repeat([]wasm.Type{wasm.F64}, locals), code.Op(wasm.End))
	body, err := m.Check(&m.Functions[0])
	if err != nil {
		t.Fatal(err)
	}
	return m, &m.Functions[0], body
}

// cleaned lists the instructions whose results are cleaned.
func cleaned(t *testing.T, locals int, code wasm.Code) (ops []wasm.Op) {
	m, f, body := function(t, locals, code)
	for i, shape := range findCleanings(m, f, body, WhereVisible) {
		if shape != 0 {
			ops = append(ops, body.Instructions[i].Op)
		}
	}
	return ops
}

func load(c wasm.Code) wasm.Code { return c.I32(0).Op(f64Load, 0, 0) }

func product(c wasm.Code) wasm.Code { return load(load(c)).Op(f64Mul) }

func storeX(c wasm.Code) wasm.Code { return c.I32(0).Op(wasm.LocalGet, x).Op(f64Store, 0, 0) }

func accumulate(c wasm.Code) wasm.Code {
	c = product(c.Loop().Op(wasm.LocalGet, x)).Op(f64Add).Op(wasm.LocalSet, x)
	return c.Op(wasm.LocalGet, n).Op(wasm.BrIf, 0).Op(wasm.End)
}

func TestOnlyVisibleNaNsAreCleaned(t *testing.T) {
	for name, c := range map[string]struct {
		code wasm.Code
		want []wasm.Op
	}{
		"a copy":                        {storeX(load(nil).Op(wasm.LocalSet, x)), nil},
		"a comparison":                  {product(product(nil).Op(f64Neg)).Op(f64Lt).Op(wasm.Drop), nil},
		"a sum, once after its loop":    {storeX(accumulate(nil)), []wasm.Op{wasm.LocalGet}},
		"a local used again for a copy": {storeX(load(accumulate(nil)).Op(wasm.LocalSet, x)), nil},
		"a negation, before the sign":   {storeX(product(nil).Op(f64Neg).Op(wasm.LocalSet, x)), []wasm.Op{f64Mul}},
		"a result that meets a load": {
			storeX(product(load(nil).Op(wasm.LocalSet, x).Op(wasm.LocalGet, n).If()).Op(wasm.LocalSet, x).Op(wasm.End)),
			[]wasm.Op{f64Mul},
		},
	} {
		if got := cleaned(t, y, c.code); !slices.Equal(got, c.want) {
			t.Errorf("%s: cleaned after %#x, want %#x", name, got, c.want)
		}
	}
}

func TestAFunctionTooCostlyToTraceHasEveryResultCleaned(t *testing.T) {
	if got := cleaned(t, 10_000, accumulate(nil)); !slices.Equal(got, []wasm.Op{f64Mul, f64Add}) {
		t.Errorf("cleaned after %#x", got)
	}
}

func TestJumpsOfADispatchLoopBecomeBranches(t *testing.T) {
	// Three steps: the first jumps to the third, which jumps back to the second.
	head := wasm.Code{}.Loop().Block().Block().Block().Op(wasm.LocalGet, n).Op(wasm.BrTable, 2, 0, 1, 2).Op(wasm.End)
	c := slices.Clip(head.I32(2).Op(wasm.LocalSet, n).Op(wasm.Br, 2).Op(wasm.End).Op(wasm.End))
	d := findDispatch(third(function(t, y, c.I32(1).Op(wasm.LocalSet, n).Op(wasm.Br, 0).Op(wasm.End))).Instructions)
	if d == nil || !slices.Equal(d.jumps, []jump{{0, 2}, {2, 1}}) || !slices.Equal(loopEnds(d), []int{-1, 2, -1}) {
		t.Errorf("found %+v", d)
	}

	for name, last := range map[string]wasm.Code{
		"reads pc":             c.Op(wasm.LocalGet, n).Op(wasm.Drop).Op(wasm.End),
		"reads pc afterwards":  c.Op(wasm.End).Op(wasm.LocalGet, n).Op(wasm.Drop),
		"computes pc":          c.I32(1).I32(1).Op(wasm.I32Sub).Op(wasm.LocalSet, n).Op(wasm.Br, 0).Op(wasm.End),
		"goes round as it was": c.Op(wasm.Br, 0).Op(wasm.End),
	} {
		if straighten(function(t, y, last)) != nil {
			t.Errorf("a function that %s was straightened", name)
		}
	}
}

func third(_ *wasm.Module, _ *wasm.Function, body wasm.Body) wasm.Body { return body }
