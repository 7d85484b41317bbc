package sandbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// What admission allows, every engine must compile, and not crash on.
func TestBitsOfExtremeFunctions(t *testing.T) {
	tier.Long(t)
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

// Go's linker makes a segment of each row of a sparse table.
func TestVeryManyDataSegmentsArePlaced(t *testing.T) {
	tier.Long(t)
	const count, first, stride = 40_000, 1024, 300
	var segments strings.Builder
	want := make([]byte, count*stride)
	for i := range count {
		row := []byte{byte(i), byte(i >> 8), 1}
		fmt.Fprintf(&segments, "(data (i32.const %d) %s)", first+i*stride, escaped(row))
		copy(want[i*stride:], row)
	}
	copy(want[1:], "later")
	for name, c := range map[string]struct{ fields, code string }{
		"overlapping": {fields: `(data (i32.const 1025) "later")`},
		// Shards 1 and 2 read an active segment, which is empty by then.
		"named": {`(data $late "later")`, `(memory.init $late (i32.const 1025) (i32.const 0) (i32.const 5))
			(memory.init 0 (i32.const 0) (i32.const 0) (i32.eq (local.get 0) (i32.const 1)))
			(memory.init 7 (i32.const 0) (i32.const 0) (i32.eq (local.get 0) (i32.const 2)))`},
	} {
		module := wat(t, command(fmt.Sprintf(`(memory 200) %s %s (func $main (param i32) %s (call $output (i32.const %d) (i32.const %d)))`,
			&segments, c.fields, c.code, first, len(want))))
		for _, e := range Engines() {
			t.Run(name+"/"+string(e), func(t *testing.T) {
				p := job{module: module}.load(t, e)
				for _, shard := range []uint64{0, 3} {
					if !bytes.Equal(output(t, p, shard), want) {
						t.Errorf("shard %d starts with another memory", shard)
					}
				}
				if c.code != "" {
					_ = failure(t, p, 1)
					_ = failure(t, p, 2)
				}
			})
		}
	}
}

// numbered repeats text, with # standing for 0, 1 and so on.
func numbered(count int, text string) string {
	var all strings.Builder
	for i := range count {
		all.WriteString(strings.ReplaceAll(text, "#", fmt.Sprint(i)))
	}
	return all.String()
}

func TestOneFunctionMayNameVeryManyGlobalsOrSegments(t *testing.T) {
	tier.Long(t)
	const count, callOf = 66_000, "(table.set 0 (i32.const 0) (global.get %s)) (call_indirect (result i64) (i32.const 0))"
	for name, c := range map[string]struct {
		fields, code string
		want         uint64
	}{
		"globals": {
			numbered(count, "(global (mut i64) (i64.const 1))") + "(global $last (mut i64) (i64.const 5))",
			numbered(count, "(global.set # (i64.const #))") + "(i64.mul (global.get $last) (i64.add (global.get 2) (global.get 65999)))",
			5 * (2 + 65999),
		},
		"segments": {
			numbered(count, `(data "")`) + `(data $last "\01\02\03")`,
			numbered(count, "(data.drop #)") + "(memory.init $last (i32.const 64) (i32.const 1) (i32.const 2)) (i64.load16_u (i32.const 64))",
			0x0302,
		},
		"references": {
			numbered(count, "(global $null# (mut funcref) (ref.null func))") + numbered(2000, "(global $seven# (mut funcref) (ref.func $seven))") +
				"(global $nine funcref (ref.func $nine)) (table 1 funcref) (func $seven (result i64) (i64.const 7)) (func $nine (result i64) (i64.const 900))",
			"(global.set $null3 (global.get $nine)) (global.set $seven0 (ref.func $nine))" +
				fmt.Sprintf(strings.Repeat(callOf, 3), "$null3", "$seven0", "$seven1999") +
				"(i64.add (i64.add (i64.add (i64.extend_i32_u (ref.is_null (global.get $null4))))))",
			900 + 900 + 7 + 1,
		},
		"references beside the most element segments": {
			numbered(99_999, "(elem declare func $seven)") + numbered(70_000, "(global (mut funcref) (ref.func $seven))") +
				"(elem declare func $seven) (table 1 funcref) (func $seven (result i64) (i64.const 7))",
			fmt.Sprintf(callOf, "10000"),
			7,
		},
	} {
		t.Run(name, func(t *testing.T) {
			module := wat(t, command("(memory 1)"+c.fields+"(func $main (param i32)"+c.code+"(call $answer))"))
			p := job{module: module}.load(t, Engines()[0])
			for shard := range uint64(2) {
				if got := binary.LittleEndian.Uint64(output(t, p, shard)); got != c.want {
					t.Errorf("shard %d gives %d, want %d", shard, got, c.want)
				}
			}
		})
	}
}
