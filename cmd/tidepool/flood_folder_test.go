package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
)

func TestNoFloodCommandWritesInAFolderThatAnotherHas(t *testing.T) {
	t.Parallel()
	dir, results := filepath.Join(t.TempDir(), "muncie"), t.TempDir()
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	release, err := atomicfile.HoldFolder(results)
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]string{{"run", "--local"}, {"jobs", "--local"}, {"solve", "--period=10"}} {
		out, err := exec.CommandContext(t.Context(), "tidepool", "flood", command[0], command[1], filepath.Join(dir, muncie.StudyFile), "-o", results).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "another command is writing in it") {
			t.Errorf("%s: %v\n%s", command[0], err, out)
		}
	}
	release()
	if left, _ := os.ReadDir(results); len(left) > 0 {
		t.Errorf("they wrote %v", left)
	}
}
