// Package mutant plants a bug in the product for one run of go test, to show that a test would catch it.
package mutant

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An Edit replaces the one place in a file that has the text Sound.
type Edit struct{ File, Sound, Broken string }

// Overlay returns a file for go test's -overlay flag. The edits' files are relative to dir.
func Overlay(t *testing.T, dir string, edits ...Edit) string {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	mutants := map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join(dir, e.File))
		must(err)
		source, err := os.ReadFile(original)
		must(err)
		if strings.Count(string(source), e.Sound) != 1 {
			t.Fatalf("%s has changed: plant this bug anew, in place of %q", e.File, e.Sound)
		}
		mutants[original] = filepath.Join(t.TempDir(), "mutant.go")
		must(os.WriteFile(mutants[original], []byte(strings.Replace(string(source), e.Sound, e.Broken, 1)), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": mutants})
	must(err)
	must(os.WriteFile(overlay, replace, 0o600))
	return overlay
}
