//go:build amd64 || arm64

package child

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"
)

func init() { Serve("test", tryRights) }

// tryRights says which of a process's usual calls still work once it is confined.
func tryRights(link *Link) error {
	var ownFile string
	if _, err := link.Receive(&ownFile, 1<<10); err != nil {
		return err
	}
	if err := Confine(); err != nil {
		return err
	}
	runtime.GC() // which needs new threads
	_, readErr := os.ReadFile(ownFile)
	_, socketErr := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	allowed := []string{}
	for name, err := range map[string]error{
		"read a file":       readErr,
		"remove a file":     os.Remove(ownFile),
		"make a socket":     socketErr,
		"run a program":     syscall.Exec(ownFile, nil, nil),
		"signal its parent": syscall.Tgkill(parent, parent, 0),
	} {
		if !errors.Is(err, syscall.ENOSYS) {
			allowed = append(allowed, name)
		}
	}
	if os.Getenv("TEST_SECRET") != "" {
		allowed = append(allowed, "see its parent's variables")
	}
	return link.Send(allowed)
}

var parent = os.Getppid()

func TestAConfinedChildHasOnlyItsLink(t *testing.T) {
	t.Setenv("TEST_SECRET", "set")
	file := t.TempDir() + "/file"
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	p, err := Start("test")
	if err != nil {
		t.Fatal(err)
	}
	var allowed []string
	_ = p.Send(file)
	_, err = p.Receive(&allowed, 1<<10)
	if ended := p.End(); err != nil || len(allowed) > 0 {
		t.Errorf("it may %q; %v; %v", allowed, err, ended)
	}
}
