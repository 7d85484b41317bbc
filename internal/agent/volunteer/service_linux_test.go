package volunteer

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kardianos/service"
)

// The unit is installed in a temporary home, with a systemctl that does nothing.
func TestSystemdAcceptsTheUnit(t *testing.T) {
	analyze, missing := exec.LookPath("systemd-analyze")
	user := t.TempDir()
	t.Setenv("HOME", user)
	t.Setenv("PATH", user)
	if err := os.WriteFile(filepath.Join(user, "systemctl"), []byte("#!/bin/sh\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	home := Home(filepath.Join(user, "my agent"))
	config := installation{home: home, name: defaultService, machine: true}.config()
	config.Executable = "" // the test's own, which exists
	config.Option["UserService"] = true
	systems := service.AvailableSystems()
	systemd := systems[slices.IndexFunc(systems, func(s service.System) bool { return s.String() == "linux-systemd" })]
	if err := must(systemd.New(nil, config)).Install(); err != nil {
		t.Fatal(err)
	}

	path := filepath.Join(user, ".config/systemd/user", config.Name+".service")
	if unit := string(must(os.ReadFile(path))); !strings.Contains(unit, `"agent" "--dir" "`+string(home)+`"`) {
		t.Errorf("the unit does not run the agent:\n%s", unit)
	}
	if unit := string(must(os.ReadFile(path))); !strings.Contains(unit, "\nSlice=-.slice\nCPUWeight=1\n") {
		t.Errorf("the unit would share the processor equally with its owner's programs:\n%s", unit)
	}
	if missing != nil {
		return
	}
	if output, err := exec.Command(analyze, "verify", path).CombinedOutput(); err != nil || strings.Contains(string(output), config.Name) {
		t.Errorf("%v: %s", err, output)
	}
}
