package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// FindTidepool returns the tidepool beside the running program. Without one, as
// under go run, it builds the checkout's into dir.
func FindTidepool(ctx context.Context, dir string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), "tidepool")); err == nil {
			return beside, nil
		}
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", dir+string(filepath.Separator), "github.com/tidepool-compute/tidepool/cmd/tidepool")
	if output, err := build.CombinedOutput(); err != nil {
		cause, _, _ := bytes.Cut(output, []byte("\n"))
		return "", fmt.Errorf("there is no tidepool beside this program, and building one failed (see --tidepool): %w: %s", err, cause)
	}
	return filepath.Join(dir, "tidepool"), nil
}
