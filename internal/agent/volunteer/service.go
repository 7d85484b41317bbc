package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/kardianos/service"

	"github.com/tidepool-compute/tidepool/contract"
)

// systemdUnit replaces the library's, which waits two minutes to restart and
// never starts a user's service. A unit that root installs keeps only the power
// to read, without which it could not start a program in a user's folder.
const systemdUnit = `[Unit]
Description={{Description}}

[Service]
ExecStart={{Path | cmd}}{{range Arguments}} {{. | cmd}}{{end}}
Restart=on-failure
RestartSec=5
IOSchedulingClass=idle
OOMScoreAdjust=500
NoNewPrivileges=yes
%s
[Install]
WantedBy=default.target
`

const systemdConfinement = `CapabilityBoundingSet=CAP_DAC_READ_SEARCH
ProtectSystem=strict
ProtectHome=read-only
PrivateDevices=yes
ReadWritePaths=%q
`

// startPatience is how long a service manager may take to start the agent.
const startPatience = 15 * time.Second

// serviceConfig describes the user's own service, or the system's for root and on Windows.
func (h Home) serviceConfig() (*service.Config, error) {
	dir, err := filepath.Abs(string(h))
	if err != nil {
		return nil, err
	}
	name := "tidepool-agent"
	if Home(dir) != DefaultHome() {
		name += "-" + contract.HashOf([]byte(dir)).String()[:8]
	}
	system, confinement := os.Geteuid() == 0 || runtime.GOOS == "windows", ""
	if system {
		confinement = fmt.Sprintf(systemdConfinement, dir)
	}
	return &service.Config{
		Name:        name,
		DisplayName: "Tidepool agent",
		Description: "Lends spare computing time to a Tidepool pool",
		Arguments:   []string{"agent", "--dir", dir},
		Option: service.KeyValue{
			"UserService":   !system,
			"SystemdScript": fmt.Sprintf(systemdUnit, confinement),
			"RunAtLoad":     true,      // launchd
			"OnFailure":     "restart", // Windows
		},
	}, nil
}

func (h Home) service(program service.Interface) (service.Service, error) {
	if platform := service.Platform(); runtime.GOOS == "linux" && platform != "linux-systemd" {
		return nil, errors.New("systemd is not running here")
	}
	config, err := h.serviceConfig()
	if err != nil {
		return nil, err
	}
	return service.New(program, config)
}

// Install starts this program as a service, now and whenever the machine starts.
// It replaces the home's earlier service.
func (h Home) Install() error {
	if _, err := h.membership(); err != nil {
		return err
	}
	s, err := h.service(nil)
	if err == nil {
		err = uninstall(s)
	}
	if err == nil {
		err = h.install(s)
	}
	if err != nil {
		return fmt.Errorf("cannot install the service: %s", strings.Join(strings.Fields(err.Error()), " "))
	}
	return nil
}

// install leaves nothing behind unless the agent is seen to start.
func (h Home) install(s service.Service) error {
	if h.running() {
		return fmt.Errorf("an agent is already running in %s", h)
	}
	err := s.Install()
	if err == nil {
		err = s.Start()
	}
	for began := time.Now(); err == nil && !h.running(); time.Sleep(lockRetry) {
		if time.Since(began) > startPatience {
			err = errors.New("it did not start: the system's log says why")
		}
	}
	if err != nil {
		_ = uninstall(s)
	}
	return err
}

// Uninstall stops and removes the home's service, if there is one.
func (h Home) Uninstall() error {
	if s, err := h.service(nil); err == nil {
		return uninstall(s)
	}
	return nil
}

func uninstall(s service.Service) error {
	status, _ := s.Status()
	_ = s.Stop() // it may have stopped already
	if err := s.Uninstall(); status != service.StatusUnknown {
		return err
	}
	return nil // there was none, or one that had failed, which looks the same
}

// Serve is [Home.Run], which also answers Windows's service manager if that started the process.
func (h Home) Serve(ctx context.Context, options Options) error {
	if runtime.GOOS != "windows" || service.Interactive() {
		return h.Run(ctx, options)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := h.service(&windowsService{run: func() error { return h.Run(ctx, options) }, cancel: cancel})
	if err != nil {
		return err
	}
	return s.Run()
}

type windowsService struct {
	run    func() error
	cancel func()
	done   sync.WaitGroup
}

func (w *windowsService) Start(s service.Service) error {
	w.done.Go(func() {
		if err := w.run(); err != nil {
			if eventLog, logErr := s.SystemLogger(nil); logErr == nil {
				_ = eventLog.Error(err)
			}
			os.Exit(1) // the manager restarts only a service that dies
		}
	})
	return nil
}

func (w *windowsService) Stop(service.Service) error {
	w.cancel()
	w.done.Wait()
	return nil
}
