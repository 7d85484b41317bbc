package child

import (
	"cmp"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Confine takes from this process, for good, what Windows lets one give up while it runs. It can then
// start no program, and change no file, setting or process of its account's. It can still read files, and use the network.
func Confine() error {
	var token windows.Token
	const access = windows.TOKEN_QUERY | windows.TOKEN_ADJUST_PRIVILEGES | windows.TOKEN_ADJUST_DEFAULT
	if err := windows.OpenProcessToken(windows.CurrentProcess(), access, &token); err != nil {
		return fmt.Errorf("opening its token: %w", err)
	}
	defer token.Close()
	// Each step is taken even if another fails.
	return cmp.Or(step("entering a job", enterJob()), step("giving up privileges", dropPrivileges(token)), step("lowering its integrity", lowerIntegrity(token)))
}

func step(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// enterJob leaves no room for a second process. It sets no limits on windows, since such a job cannot nest in another.
func enterJob() error {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return err
	}
	defer windows.CloseHandle(job) //nolint:errcheck // the job lasts, and without a handle its limits cannot be lifted
	limits := windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION{BasicLimitInformation: windows.JOBOBJECT_BASIC_LIMIT_INFORMATION{
		LimitFlags:         windows.JOB_OBJECT_LIMIT_ACTIVE_PROCESS | windows.JOB_OBJECT_LIMIT_DIE_ON_UNHANDLED_EXCEPTION,
		ActiveProcessLimit: 1,
	}}
	var pinned runtime.Pinner // the call takes an address as a number
	defer pinned.Unpin()
	pinned.Pin(&limits)
	if _, err := windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits))); err != nil {
		return err
	}
	return windows.AssignProcessToJobObject(job, windows.CurrentProcess())
}

func privileges(token windows.Token) (*windows.Tokenprivileges, error) {
	buffer := make([]byte, 4<<10) // Windows has 36 of 12 bytes
	var size uint32
	err := windows.GetTokenInformation(token, windows.TokenPrivileges, &buffer[0], uint32(len(buffer)), &size)
	return (*windows.Tokenprivileges)(unsafe.Pointer(&buffer[0])), err
}

func dropPrivileges(token windows.Token) error {
	held, err := privileges(token)
	if err != nil || held.PrivilegeCount == 0 {
		return err
	}
	for i := range held.AllPrivileges() {
		held.AllPrivileges()[i].Attributes = windows.SE_PRIVILEGE_REMOVED
	}
	return windows.AdjustTokenPrivileges(token, false, held, 0, nil, nil)
}

// lowerIntegrity lets the process write only to what is marked for the likes of it, such as the folder LocalLow.
func lowerIntegrity(token windows.Token) error {
	low, err := windows.CreateWellKnownSid(windows.WinLowLabelSid)
	if err != nil {
		return err
	}
	label := windows.Tokenmandatorylabel{Label: windows.SIDAndAttributes{Sid: low, Attributes: windows.SE_GROUP_INTEGRITY}}
	return windows.SetTokenInformation(token, windows.TokenIntegrityLevel, (*byte)(unsafe.Pointer(&label)), label.Size())
}
