package volunteer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/kardianos/service"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

const (
	defaultService = "tidepool-agent"
	// startPatience is how long a service manager may take to start the agent.
	startPatience = 30 * time.Second
)

// A starter runs a home's agent without a terminal, now and after each restart.
type starter interface {
	Install() error
	Start() error
	// Remove stops the agent too. It succeeds if nothing is installed.
	Remove() error
}

// An installation is how one home's agent is started. An administrator's is the whole
// machine's, and runs under an account that has no rights but to its home.
type installation struct {
	home    Home // absolute
	name    string
	machine bool
}

func (h Home) installation() (installation, error) {
	dir, err := filepath.Abs(string(h))
	in := installation{home: Home(dir), name: defaultService, machine: isAdministrator()}
	if in.home != userHome() && in.home != machineHome() {
		in.name += "-" + contract.HashOf([]byte(dir)).String()[:8]
	}
	return in, err
}

// config describes the service. It runs its own copy of the program, if it has one.
func (in installation) config() *service.Config {
	config := &service.Config{
		Name:        in.name,
		DisplayName: strings.Replace(in.name, defaultService, "Tidepool agent", 1),
		Description: "Lends spare computing time to a Tidepool pool",
		Executable:  in.program(),
		Arguments:   []string{"agent", "--dir", string(in.home)},
		Option:      in.options(),
	}
	if config.Option["UserService"] = !in.machine; in.machine {
		config.UserName = in.account()
	}
	if runtime.GOOS != "linux" {
		config.Arguments = append(config.Arguments, "--log-file")
	}
	if runtime.GOOS == "windows" {
		config.Arguments = append(config.Arguments, "--service")
	}
	return config
}

// Install starts this program as a service, now and whenever the machine starts. It replaces the home's
// earlier service. An administrator's own home moves to the machine's, which [DefaultHome] then finds.
func (h Home) Install() error {
	if err := h.checkJoined(); err != nil {
		return err
	}
	in, err := h.installation()
	if err == nil {
		err = in.install()
	}
	if err != nil {
		return fmt.Errorf("cannot install the service: %s", strings.Join(strings.Fields(err.Error()), " "))
	}
	return nil
}

// Moved returns where the home is after [Home.Install], whether or not that succeeded.
func (h Home) Moved() Home {
	if h == userHome() {
		return DefaultHome()
	}
	return h
}

// JoinAsService is [Home.Join] and [Home.Install], and may be repeated. If the
// pool cannot be reached it fails, but leaves a service that joins when it can.
func (h Home) JoinAsService(ctx context.Context, invite pki.Invite, change func(*Settings) error) (Joined, error) {
	if err := h.Uninstall(); err != nil {
		return Joined{}, err
	}
	joined, err := h.Join(ctx, invite, change)
	if h.checkJoined() == nil {
		err = errors.Join(err, h.Install())
	}
	return joined, err
}

// install leaves no service behind unless the agent is seen to start.
func (in installation) install() error {
	earlier, err := in.starter()
	if err != nil {
		return err
	}
	if err := in.checkFolder(); err != nil {
		return err
	}
	if err := earlier.Remove(); err != nil {
		return err
	}
	if !in.home.awaitRunning(false, lockPatience) {
		return fmt.Errorf("an agent is already running in %s", in.home)
	}
	if in.machine {
		if in.home, err = in.handOver(); err != nil {
			return err
		}
	}
	if err := copyProgram(in.program()); err != nil {
		return err
	}
	s, err := in.starter()
	if err != nil {
		return err
	}
	if err = s.Install(); err == nil {
		err = s.Start()
	}
	if err == nil && !in.home.awaitRunning(true, startPatience) {
		err = fmt.Errorf("it did not start: %s", in.whyNotStarted())
	}
	if err != nil {
		_ = s.Remove()
	}
	return err
}

func (in installation) whyNotStarted() string {
	if in.machine {
		return fmt.Sprintf("check that the account %s can reach %s, and see the system's log", in.account(), in.home)
	}
	return "the system's log says why"
}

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
	restore, err := to.actAsAccount()
	if err != nil {
		return err
	}
	err = os.MkdirAll(to.path(spoolDir), 0o700)
	restore()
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

// Uninstall stops and removes the home's service, if there is one.
func (h Home) Uninstall() error {
	in, err := h.installation()
	if err != nil {
		return err
	}
	s, err := in.starter()
	if errors.Is(err, errNoManager) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.Remove(); err != nil {
		return err
	}
	if program := in.program(); program != "" {
		_ = os.Remove(program) // fails on Windows if that is the one that is running
		_ = os.Remove(filepath.Dir(program))
	}
	return nil
}

var errNoManager = errors.New("systemd is not running here")

// managed is a [starter] that the system's service manager runs.
type managed struct{ service.Service }

func (m managed) Remove() error {
	status, _ := m.Status()
	_ = m.Stop() // it may have stopped already
	if err := m.Uninstall(); status != service.StatusUnknown {
		return err
	}
	return nil // there was none, or one that had failed, which looks the same
}
