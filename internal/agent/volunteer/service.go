package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/kardianos/service"

	"github.com/tidepool-compute/tidepool/contract"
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
