package pooltest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// lastRelease is the commit of release 0.3.0, from which a pool must be able to upgrade.
const lastRelease = "9ee8d5f"

// Released builds the last release's tidepool from the repository's history.
// It skips the test in a copy that lacks the history.
func Released(t testing.TB) (program string) {
	t.Helper()
	git := exec.CommandContext(t.Context(), "git", "archive", "--format=tar", lastRelease)
	git.Dir = moduleRoot(t)
	archive, err := git.Output()
	if err != nil {
		t.Skipf("git cannot give commit %s: %v", lastRelease, err)
	}
	source := t.TempDir()
	unpack := exec.CommandContext(t.Context(), "tar", "-x", "-C", source)
	unpack.Stdin = bytes.NewReader(archive)
	if output, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("unpacking the release: %v\n%s", err, output)
	}
	// Without cgo it needs no download of the engine that it had then.
	return build(t, source, []string{"CGO_ENABLED=0"})
}

// Planted builds tidepool with one match of a pattern replaced in one file of the module.
func Planted(t testing.TB, file, pattern, replacement string) (program string) {
	t.Helper()
	root, dir := moduleRoot(t), t.TempDir()
	original, mutant, overlay := filepath.Join(root, file), filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	source, err := os.ReadFile(original)
	sound := regexp.MustCompile(pattern)
	if err != nil || len(sound.FindAll(source, -1)) != 1 {
		t.Fatalf("%s has changed: plant this fault anew, in place of %q (%v)", file, pattern, err)
	}
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
	for path, data := range map[string][]byte{mutant: sound.ReplaceAll(source, []byte(replacement)), overlay: replace} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return build(t, root, nil, "-overlay", overlay)
}

func build(t testing.TB, source string, env []string, flags ...string) (program string) {
	t.Helper()
	program = filepath.Join(t.TempDir(), "tidepool")
	arguments := append([]string{"build", "-buildvcs=false", "-ldflags=-s -w", "-o", program}, flags...)
	command := exec.CommandContext(t.Context(), "go", append(arguments, "./cmd/tidepool")...)
	command.Dir, command.Env = source, append(os.Environ(), env...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", source, err, output)
	}
	return program
}
