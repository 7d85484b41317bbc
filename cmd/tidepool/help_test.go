package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestEachHelpFitsOneScreenAndEndsWithAnExample(t *testing.T) {
	tier.Long(t)
	const screenLines = 24
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		words := strings.Fields(cmd.CommandPath())
		help := exec.CommandContext(t.Context(), words[0], append(words[1:], "--help")...)
		help.Env = append(help.Environ(), "GORACE=atexit_sleep_ms=0")
		out, err := help.Output()
		text := string(out)
		if err != nil || strings.Count(text, "\n") > screenLines || cmd.Example == "" || !strings.HasSuffix(text, cmd.Example+"\n") {
			t.Errorf("%v: %v\n%s", words, err, text)
		}
		for _, child := range cmd.Commands() {
			if !strings.Contains(text, " "+child.Name()) {
				t.Errorf("%v does not name %s", words, child.Name())
			}
			check(child)
		}
	}
	check(newRoot())
}
