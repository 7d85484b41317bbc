package jobfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestASweepGivesItsCombinationsInOrderOrSaysWhyNot(t *testing.T) {
	many := "[" + strings.Repeat("1, ", 101) + "]"
	for sweep, want := range map[string]string{
		"[sweep]\nb = [1e6, 2.5e-7]\na = [true, 'x']":          "[[a=true b=1000000] [a=true b=0.00000025] [a=x b=1000000] [a=x b=0.00000025]]",
		"[[sweep]]\na = 0\n[[sweep]]\na = [-1, 2]":             "[[a=0] [a=-1] [a=2]]",
		"[[sweep]]\na = 0\n[[sweep]]\nb = 1":                   "the same parameters",
		"[sweep]":                                              "needs a parameter",
		"[sweep]\na = []":                                      "sweep.a has no values",
		"[sweep]\na = [[1]]":                                   "sweep.a: item 1",
		"[sweep]\n'a b' = 1":                                   "a parameter's name",
		"[sweep]\nshards = [1, 2]":                             "a column of its own",
		fmt.Sprintf("[sweep]\na = %s\nb = %[1]s\nc = 1", many): "over 10000 variants",
	} {
		file, err := parseFile([]byte(sample+"\n"+sweep), "job.toml")
		var variants [][]string
		for _, parameters := range file.sweep {
			variants = append(variants, Assignments(parameters))
		}
		if got := fmt.Sprint(variants, err); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", sweep, got, want)
		}
	}
}

func TestAParameterIsFilledInOnce(t *testing.T) {
	f := file{Spec: Spec{Args: []string{"{a}{b}", `{"c": {c}}`}}}
	if got := fmt.Sprint(f.filled(map[string]string{"a": "{b}", "b": "$1"}).Args, f.Args); got != `[{b}$1 {"c": {c}}] [{a}{b} {"c": {c}}]` {
		t.Error(got)
	}
}

func TestAnArgumentThatNamesNoParameterIsRefused(t *testing.T) {
	for arg, want := range map[string]string{
		"{wind}": "args has {wind}", "--wind={wind}": "args has {wind}",
		"--rain={rain}": "[--rain={wind}] <nil>", "--wind={{}wind}": "[--wind={wind}] <nil>", "print(f'{wind}')": "[print(f'{wind}')] <nil>", "{0}": "[{0}] <nil>",
	} {
		f := file{Spec: Spec{Args: []string{arg}}, sweep: []map[string]string{{"rain": "{wind}"}}}
		if got := fmt.Sprint(f.filled(f.sweep[0]).Args, f.checkSlips()); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", arg, got)
		}
	}
	f := file{Spec: Spec{Args: []string{"{rain}", "{wind}"}}, sweep: []map[string]string{{"rain": "1"}}}
	if _, err := f.variants(); err == nil || !strings.Contains(err.Error(), "args has {wind}") {
		t.Error(err)
	}
}
