//go:build knownbugs

package proof

import (
	"os"
	"os/exec"
	"testing"
)

// The release for macOS is built without cgo.
func TestKnownBug_old_study_cannot_be_exported(t *testing.T) {
	test := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-run", "^TestAStudyOfOver4GiBIsExported$", "-large")
	test.Env = append(os.Environ(), "CGO_ENABLED=0")
	if said, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
