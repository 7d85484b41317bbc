package volunteer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// An administrator's service runs under an account of its own, which can reach none of the
// administrator's files. So it is handed the agent's home, and a copy of the program.

// checkFolder refuses to give the service's account anything but the agent's own files, or to overwrite a key.
func (in installation) checkFolder() error {
	if !in.machine {
		return nil
	}
	if in.home == userHome() {
		if machineHome().checkJoined() == nil {
			return fmt.Errorf("this machine has a service already, in %s", machineHome())
		}
		return nil
	}
	entries, err := os.ReadDir(string(in.home))
	for _, entry := range entries {
		if !isHomeFile(entry.Name()) {
			return fmt.Errorf("its account would be given %s: move that out of the agent's folder", in.home.path(entry.Name()))
		}
	}
	return err
}

// handOver gives the service's account its home, and returns where that now is.
func (in installation) handOver() (Home, error) {
	if in.home != userHome() {
		return in.home, in.grant(in.home)
	}
	// No other account can reach into an administrator's folders.
	to := machineHome()
	if err := os.MkdirAll(filepath.Dir(string(to)), 0o755); err != nil {
		return "", err
	}
	if err := os.MkdirAll(string(to), 0o700); err != nil {
		return "", err
	}
	if err := in.grant(to); err != nil { // first, so that the key is never open to others
		return "", err
	}
	if err := in.home.copyTo(to); err != nil {
		return "", err
	}
	return to, errors.Join(in.grant(to), os.Remove(in.home.path(membershipFile)), in.home.removeFiles())
}

// copyTo copies all that cannot be fetched again. The key goes last, since it makes a folder a home.
func (h Home) copyTo(to Home) error {
	names, _ := fs.Glob(os.DirFS(string(h)), spoolDir+"/*")
	err := to.asAccount(func() error { return os.MkdirAll(to.path(spoolDir), 0o700) })
	for _, name := range slices.Concat(names, []string{statusFile, settingsFile, membershipFile}) {
		if content, readErr := os.ReadFile(h.path(name)); err == nil && readErr == nil {
			err = to.save(name, content)
		} else if name == membershipFile {
			err = errors.Join(err, readErr)
		}
	}
	return err
}

// copyProgram gives a service a program that only its installer can change, and leaves
// the volunteer's own free to be replaced. An empty path asks for no copy.
func copyProgram(path string) error {
	self, err := os.Executable()
	if err != nil || path == "" || strings.EqualFold(self, path) {
		return err
	}
	from, err := os.Open(self)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	_, err = atomicfile.Stream(path, 0o755, func(to io.Writer) error {
		_, err := io.Copy(to, from)
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(os.Chmod(filepath.Dir(path), 0o755), os.Chmod(path, 0o755)) // whatever the umask
}
