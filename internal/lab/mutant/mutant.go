// Package mutant plants bugs in a build of the product that only a test makes, to show that other tests would catch them.
//
// Compiling costs far more than catching, so one build holds all the bugs, and a process wakes the one whose name it was started under.
// A function with a bug starts with a faulty copy of its own body:
//
//	func f() error {
//		if plantedBug == "its name" {
//			return func() error { /* the edited body */ }()
//		}
//		// the sound body
//	}
package mutant

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// awake is a file that each package with a bug gains.
const awake = `package %s
import ("os"; "path/filepath")
var plantedBug = filepath.Base(os.Args[0])`

// An Edit replaces the one place in a file that has the text Sound, inside a function. Each edit of a bug needs another function.
type Edit struct{ File, Sound, Broken string }

// Bugs are edits by the name of their bug.
type Bugs map[string][]Edit

// Tests are the tests of some packages, built with bugs.
type Tests struct{ dir string }

// BuildTests builds the tests of the packages in some folders. The edits' files are relative to dir.
func (b Bugs) BuildTests(t testing.TB, dir string, folders ...string) Tests {
	t.Helper()
	tests := Tests{t.TempDir()}
	arguments := []string{"test", "-c", "-tags=long", "-vet=off", "-ldflags=-s -w", "-overlay", b.Overlay(t, dir), "-o", tests.dir + string(filepath.Separator)}
	if output, err := exec.CommandContext(t.Context(), "go", append(arguments, folders...)...).CombinedOutput(); err != nil {
		t.Fatalf("building with the bugs: %v\n%s", err, output)
	}
	return tests
}

// Run runs the test of that name in a folder's package, with one bug awake, and returns what it printed.
func (s Tests) Run(t testing.TB, bug, folder, test string) []byte {
	t.Helper()
	folder, err := filepath.Abs(folder)
	check(t, err)
	command := exec.CommandContext(t.Context(), filepath.Join(s.dir, filepath.Base(folder)+".test"), "-test.v", "-test.run", "^"+test+"$")
	command.Args[0], command.Dir, command.Env = bug, folder, append(os.Environ(), "GOMAXPROCS=2", "GOGC=800")
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return output
}

// Overlay returns a file for the go command's -overlay flag. The edits' files are relative to dir.
func (b Bugs) Overlay(t testing.TB, dir string) string {
	t.Helper()
	files := map[string]*file{}
	for _, name := range slices.Sorted(maps.Keys(b)) { // in one order, so that the build's cache hits
		for _, e := range b[name] {
			path, err := filepath.Abs(filepath.Join(dir, e.File))
			check(t, err)
			if files[path] == nil {
				files[path] = parse(t, path)
			}
			if !files[path].plant(name, e) {
				t.Fatalf("%s has changed: plant %q anew, in place of %q", e.File, name, e.Sound)
			}
		}
	}
	scratch, replace := t.TempDir(), map[string]string{}
	write := func(text string) string {
		f, err := os.CreateTemp(scratch, "")
		check(t, err)
		defer f.Close()
		_, err = f.WriteString(text)
		check(t, err)
		return f.Name()
	}
	for path, f := range files {
		replace[path] = write(f.text())
		replace[filepath.Join(filepath.Dir(path), "planted_bug.go")] = write(fmt.Sprintf(awake, f.syntax.Name))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	return write(string(overlay))
}

type file struct {
	source string
	syntax *ast.File
	// copies are the faulty bodies, by the offset at which their function's body starts.
	copies map[int]string
}

func parse(t testing.TB, path string) *file {
	source, err := os.ReadFile(path)
	check(t, err)
	syntax, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	check(t, err)
	return &file{string(source), syntax, map[int]string{}}
}

func (f *file) offset(at token.Pos) int { return int(at - f.syntax.FileStart) }

func (f *file) textOf(n ast.Node) string { return f.source[f.offset(n.Pos()):f.offset(n.End())] }

func (f *file) plant(bug string, e Edit) (found bool) {
	if strings.Count(f.source, e.Sound) != 1 {
		return false
	}
	for _, declaration := range f.syntax.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok || !strings.Contains(f.textOf(function.Body), e.Sound) {
			continue
		}
		body := strings.Replace(f.textOf(function.Body), e.Sound, e.Broken, 1)
		call := fmt.Sprintf("func() %s(); return", body)
		if results := function.Type.Results; results != nil {
			call = fmt.Sprintf("return func() %s %s()", f.textOf(results), body)
		}
		f.copies[f.offset(function.Body.Lbrace)+1] += fmt.Sprintf("\nif plantedBug == %q { %s }\n", bug, call)
		return true
	}
	return false
}

func (f *file) text() string {
	text := f.source
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(f.copies))) {
		text = text[:at] + f.copies[at] + text[at:]
	}
	return text
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
