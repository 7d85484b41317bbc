package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestABadLoadIsRefusedBeforeAnythingStarts(t *testing.T) {
	for _, flag := range []string{"--analysts=0", "--agents=-1", "--agents=2", "--profile=missing.toml"} {
		dir, cmd := filepath.Join(t.TempDir(), "run"), newFaultsCommand()
		cmd.SetArgs([]string{"--dir", dir, "--tidepool", "unused", flag})
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		err := cmd.ExecuteContext(t.Context())
		if _, missing := os.Stat(dir); err == nil || missing == nil {
			t.Errorf("%s gave %v, and made a folder: %v", flag, err, missing == nil)
		}
	}
}
