package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// frozenStudy returns the path of an earlier release's export.
func frozenStudy(t *testing.T) string {
	t.Helper()
	packed, readErr := os.ReadFile("../../models/flood/proof/testdata/method-3.zip.zst")
	frozen, err := zstd.DecodeTo(nil, packed)
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	export := filepath.Join(t.TempDir(), "study.zip")
	if err := os.WriteFile(export, exporttest.Unpack(t, frozen)[0].Data, 0o600); err != nil {
		t.Fatal(err)
	}
	return export
}

func TestFloodVerifyAcceptsOnlyThePoolsKeys(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	export, keys := frozenStudy(t), filepath.Join(t.TempDir(), "keys.toml")
	if out, err := exec.CommandContext(t.Context(), "tidepool", "check-seal", export).CombinedOutput(); err == nil || !strings.Contains(string(out), "is a flood study's export") {
		t.Errorf("check-seal: %v\n%s", err, out)
	}
	for period, want := range map[string]string{
		fmt.Sprintf("key = '%v'", exporttest.PoolKey):                               "by the key that you gave",
		fmt.Sprintf("key = '%064x'", 1):                                             "none of the pool's 1 keys signed it",
		fmt.Sprintf("key = '%v'\nuntil = 2001-01-01T00:00:00Z", exporttest.PoolKey): "the pool retired its key",
	} {
		if err := os.WriteFile(keys, []byte("[[pool_key]]\n"+period), 0o600); err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(t.Context(), "tidepool", "flood", "verify", export, "--percent", "1", "--pool-keys", keys).CombinedOutput()
		if !strings.Contains(string(out), want) || (err == nil) != strings.Contains(want, "you gave") {
			t.Errorf("with %s: %v\n%s", period, err, out)
		}
	}
}

func TestAnInterruptedVerifyBlamesNoLink(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	verify := newFloodVerifyCommand()
	verify.SetArgs([]string{frozenStudy(t)})
	verify.SilenceErrors, verify.SilenceUsage = true, true
	if err := verify.ExecuteContext(ctx); !errors.Is(err, errVerifyInterrupted) {
		t.Errorf("got %v", err)
	}
}
