package volunteer

import (
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf16"

	"golang.org/x/sys/windows"
)

// Access lists, in SDDL. SY is the system, BA the administrators, CO whoever makes a file, and IU whoever is logged in.
const (
	// homeAccess lets the person at the machine list the home and add a file, but open none of its others.
	homeAccess = "O:BAD:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;%s)(A;OIIO;FA;;;CO)(A;;0x1200ab;;;IU)"
	// sharedAccess lets that person read, write and replace one file.
	sharedAccess = "D:(A;;0x13019f;;;IU)"
)

func isAdministrator() bool { return windows.GetCurrentProcessToken().IsElevated() }

// account is a virtual one, which Windows makes for the service and nobody can log in to.
func (in installation) account() string { return `NT SERVICE\` + in.name }

// serviceSID returns the identifier of a service's account, which Windows derives from its name.
func serviceSID(name string) string {
	text, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(strings.ToUpper(name))))
	sid, sum := "S-1-5-80", sha1.Sum(text)
	for i := 0; i < len(sum); i += 4 {
		sid += fmt.Sprint("-", binary.LittleEndian.Uint32(sum[i:]))
	}
	return sid
}

func programFiles() string {
	dir, err := windows.KnownFolderPath(windows.FOLDERID_ProgramFiles, 0)
	if err != nil {
		return `C:\Program Files`
	}
	return dir
}

// machineHome is not in ProgramData, where any user could have made it first.
func machineHome() Home { return Home(filepath.Join(programFiles(), defaultService, "home")) }

func (in installation) program() string {
	if !in.machine {
		return filepath.Join(filepath.Dir(string(userHome())), in.name, "tidepool.exe")
	}
	return filepath.Join(programFiles(), in.name, "tidepool.exe")
}

// grant closes a home to all but the service and administrators. The files that it has inherit that.
func (in installation) grant(h Home) error {
	access, err := windows.SecurityDescriptorFromString(fmt.Sprintf(homeAccess, serviceSID(in.name)))
	if err != nil {
		return err
	}
	owner, _, ownerErr := access.Owner()
	list, _, listErr := access.DACL()
	if err := errors.Join(ownerErr, listErr); err != nil {
		return err
	}
	const parts = windows.OWNER_SECURITY_INFORMATION | windows.DACL_SECURITY_INFORMATION | windows.PROTECTED_DACL_SECURITY_INFORMATION
	if err := windows.SetNamedSecurityInfo(string(h), windows.SE_FILE_OBJECT, parts, owner, nil, list, nil); err != nil {
		return fmt.Errorf("cannot give %s to %s: %w", h, in.account(), err)
	}
	if lock, err := os.OpenFile(h.path(lockFile), os.O_CREATE, 0o600); err == nil {
		lock.Close()
	}
	for _, name := range []string{settingsFile, statusFile, lockFile} {
		h.share(name)
	}
	return nil
}

// isServices reports whether a home has been given to a service.
func (h Home) isServices() bool {
	access, err := windows.GetNamedSecurityInfo(string(h), windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	in, _ := h.installation()
	return err == nil && strings.Contains(access.String(), serviceSID(in.name))
}

// share opens one of a service's files to whoever is logged in, so that status and pause need no administrator.
func (h Home) share(name string) {
	if !h.isServices() {
		return
	}
	if access, err := windows.SecurityDescriptorFromString(sharedAccess); err == nil {
		list, _, _ := access.DACL()
		const parts = windows.DACL_SECURITY_INFORMATION | windows.UNPROTECTED_DACL_SECURITY_INFORMATION
		_ = windows.SetNamedSecurityInfo(h.path(name), windows.SE_FILE_OBJECT, parts, nil, nil, list, nil) // administrators still can
	}
}

// asAccount need only act, since a new file inherits the home's access list.
func (Home) asAccount(act func() error) error { return act() }
