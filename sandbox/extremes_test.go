package sandbox

import (
	"fmt"
	"strings"
	"testing"
)

// What admission allows, every engine must compile, and not crash on.
func TestBitsOfExtremeFunctions(t *testing.T) {
	times := strings.Repeat
	var sum strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&sum, "(i64x2.extract_lane 1 (local.get %d)) i64.add ", i)
	}
	const one = "(i64x2.splat (i64.extend_i32_u (i32.eqz (local.get 0))))"
	for name, c := range map[string]struct {
		fields, value string
		want          int64
	}{
		"parameters": {`(func $f (param` + times(" v128", 1000) + `) (result i64) (i64.const 0)` + sum.String() + `)`, times(one, 1000) + "call $f", 1000},
		"results": {`(func $f (param i32) (result` + times(" v128", 32) + `)` + times(one, 32) + `)`,
			"(call $f (local.get 0))" + times(" i64x2.add", 31) + " i64x2.extract_lane 1", 32},
		"locals":   {`(func $f (result i64) (local` + times(" i64", 49_990) + `) (local.get 49989))`, "call $f", 0},
		"operands": {"", times("(i64.load8_u (i32.const 47))", 3000) + times(" i64.add", 2999), 3000 * '0'},
		"a chain":  {"", "(i64.extend_i32_u (local.get 0))" + times(" i64.popcnt", 50_000), 0},
		"blocks":   {"", times("block ", 5000) + "(br_if 4999 (local.get 0))" + times(" end", 5000) + " i64.const 1", 1},
		"targets":  {"", "(block (block (br_table" + times(" 0 1", 32_760) + " 0 (local.get 0)))) i64.const 1", 1},
	} {
		module := wat(t, command(`(memory 1)`+c.fields+`(func $main (param i32) `+c.value+` call $answer)`))
		for _, e := range Engines() {
			t.Run(name+"/"+string(e), func(t *testing.T) {
				if got := answer(t, job{module: module}.load(t, e)); got != c.want {
					t.Errorf("got %d, want %d", got, c.want)
				}
			})
		}
	}
}
