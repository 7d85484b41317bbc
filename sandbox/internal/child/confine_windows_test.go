package child

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/windows"
)

func init() { Serve("test", tryRights) }

func inJob() (in int32) {
	_, _, _ = windows.NewLazySystemDLL("kernel32.dll").NewProc("IsProcessInJob").Call(uintptr(windows.CurrentProcess()), 0, uintptr(unsafe.Pointer(&in)))
	return in
}

// tryRights says what a process can still do once it is confined.
func tryRights(link *Link) error {
	var ownFile string
	if _, err := link.Receive(&ownFile, 1<<10); err != nil {
		return err
	}
	if err := Confine(); err != nil {
		return err
	}
	runtime.GC() // which needs new threads
	held, err := privileges(windows.GetCurrentProcessToken())
	allowed := []string{}
	for name, works := range map[string]bool{
		"use a privilege":  err != nil || held.PrivilegeCount > 0,
		"be outside a job": inJob() == 0,
		"change a file":    os.WriteFile(ownFile, nil, 0o600) == nil,
		"run a program":    exec.Command(program(), "-test.run=^$").Run() == nil,
	} {
		if works {
			allowed = append(allowed, name)
		}
	}
	return link.Send(allowed)
}

func TestAConfinedChildCanChangeNothing(t *testing.T) {
	p, err := Start("test")
	if err != nil {
		t.Fatal(err)
	}
	var allowed []string
	_ = p.Send(t.TempDir() + "/file")
	_, err = p.Receive(&allowed, 1<<10)
	if windows.NewLazySystemDLL("ntdll.dll").NewProc("wine_get_version").Find() == nil {
		// Wine accepts a job's limits and a level of integrity, but enforces neither.
		allowed = slices.DeleteFunc(allowed, func(name string) bool { return name == "change a file" || name == "run a program" })
	}
	if ended := p.End(); err != nil || len(allowed) > 0 {
		t.Errorf("it may %q; %v; %v", allowed, err, ended)
	}
}
