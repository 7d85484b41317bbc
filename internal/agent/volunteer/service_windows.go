package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"unsafe"

	"github.com/kardianos/service"
	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/mgr"
)

const (
	loginKey = `Software\Microsoft\Windows\CurrentVersion\Run`
	// maxLoginCommand is Windows's limit, past which it runs nothing.
	maxLoginCommand = 260
)

func (installation) options() service.KeyValue {
	return service.KeyValue{"OnFailure": "restart", "OnFailureDelayDuration": "5s"}
}

func (in installation) starter() (starter, error) {
	if !in.machine {
		if in.home.isServices() {
			return nil, errors.New("an administrator installed this service, and only one can change it: tidepool agent pause stops its work")
		}
		return loginItem{in}, nil
	}
	s, err := service.New(nil, in.config())
	return windowsService{managed{s}, in}, err
}

type windowsService struct {
	managed
	installation
}

// Install also drops the privileges that every service gets. With that to impersonate, one can become the system.
func (w windowsService) Install() error {
	if err := w.managed.Install(); err != nil {
		return err
	}
	manager, err := mgr.Connect()
	if err != nil {
		return err
	}
	defer func() { _ = manager.Disconnect() }()
	s, err := manager.OpenService(w.name)
	if err != nil {
		return err
	}
	defer s.Close()
	names := append(windows.StringToUTF16("SeChangeNotifyPrivilege"), 0) // which every account has
	required := struct{ names *uint16 }{&names[0]}
	err = windows.ChangeServiceConfig2(s.Handle, windows.SERVICE_CONFIG_REQUIRED_PRIVILEGES_INFO, (*byte)(unsafe.Pointer(&required)))
	if errors.Is(err, windows.ERROR_INVALID_LEVEL) { // Wine, whose services have no privileges to drop
		return nil
	}
	return err
}

// Remove also ends what the same person installed without an administrator's rights.
func (w windowsService) Remove() error {
	return errors.Join(loginItem{w.installation}.Remove(), w.managed.Remove())
}

// A loginItem starts the agent when its user logs in. It needs no administrator.
type loginItem struct{ installation }

func (l loginItem) command() []string {
	command := []string{l.program(), "agent", "--detach"}
	if l.home != userHome() {
		command = append(command, "--dir", string(l.home))
	}
	return command
}

func (l loginItem) Install() error {
	command := windows.ComposeCommandLine(l.command())
	if len(windows.StringToUTF16(command)) > maxLoginCommand {
		return fmt.Errorf("the path %s is too long to start at log-in", l.home)
	}
	key, _, err := registry.CreateKey(registry.CURRENT_USER, loginKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.SetStringValue(l.name, command)
}

func (l loginItem) Start() error { return exec.Command(l.program(), l.command()[1:]...).Run() }

func (l loginItem) Remove() error {
	key, err := registry.OpenKey(registry.CURRENT_USER, loginKey, registry.SET_VALUE)
	if err == nil {
		err = key.DeleteValue(l.name)
		key.Close()
	}
	if errors.Is(err, registry.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The file stays until the next start, since a launcher looks for it only after its child has ended.
	if err := os.WriteFile(l.home.path(stopFile), nil, 0o600); err == nil && !l.home.awaitRunning(false, stopPatience) {
		return errors.New("the agent did not stop")
	}
	return nil
}

// Detach starts the agent with no window, and returns.
func (h Home) Detach() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	agent := exec.Command(self, "agent", "--dir", string(h), "--log-file")
	agent.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW | windows.CREATE_NEW_PROCESS_GROUP}
	return agent.Start()
}

// Serve is [Home.Run] for the newest version that the home has. It answers the service manager, if that started it.
func (h Home) Serve(ctx context.Context, options Options) error {
	if !options.Service && service.Interactive() {
		return h.runNewest(ctx, options, !h.isServices())
	}
	// A process that has one service may give it any name.
	return svc.Run(defaultService, servant(func(ctx context.Context) {
		if err := h.runNewest(ctx, options, true); err != nil && ctx.Err() == nil {
			options.Logger.Error("stopping", "error", err)
			os.Exit(1) // the manager restarts only a service that dies
		}
	}))
}

// A servant runs for the service manager, until that ends its context.
type servant func(context.Context)

func (run servant) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (bool, uint32) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		run(ctx)
	}()
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown}
	for {
		select {
		case <-ended:
			return false, 0
		case request := <-requests:
			if request.Cmd == svc.Interrogate {
				status <- request.CurrentStatus
			} else {
				status <- svc.Status{State: svc.StopPending, WaitHint: uint32(stopPatience.Milliseconds())}
				stop()
			}
		}
	}
}
