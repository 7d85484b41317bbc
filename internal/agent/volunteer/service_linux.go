package volunteer

import (
	"fmt"

	"github.com/kardianos/service"
)

const serviceAccount = "tidepool-agent"

// systemdUnit replaces the library's, which waits two minutes to restart and never starts a user's service.
// Linux weighs a unit only against its neighbours, whatever its nice value. So this one sits at the top, beside people's programs.
const systemdUnit = `[Unit]
Description={{Description}}

[Service]
ExecStart={{Path | cmd}}{{range Arguments}} {{. | cmd}}{{end}}
Restart=on-failure
RestartSec=5
KillMode=mixed
Slice=-.slice
CPUWeight=1
IOWeight=1
IOSchedulingClass=idle
OOMScoreAdjust=500
NoNewPrivileges=yes
%s
[Install]
WantedBy=default.target
`

// systemdConfinement hides people's folders, but for the agent's own if it is among them.
const systemdConfinement = `User=` + serviceAccount + `
CapabilityBoundingSet=
ProtectSystem=strict
ProtectHome=tmpfs
PrivateDevices=yes
PrivateTmp=yes
BindPaths=%[1]q
ReadWritePaths=%[1]q
`

func machineHome() Home { return "/var/lib/tidepool-service" }

func (in installation) options() service.KeyValue {
	confinement := ""
	if in.machine {
		confinement = fmt.Sprintf(systemdConfinement, in.home)
	}
	return service.KeyValue{"SystemdScript": fmt.Sprintf(systemdUnit, confinement)}
}

func (in installation) starter() (starter, error) {
	if service.Platform() != "linux-systemd" {
		return nil, errNoManager
	}
	s, err := service.New(nil, in.config())
	return managed{s}, err
}

func createAccount() error {
	return runTool("useradd", "--system", "--user-group", "--no-create-home", "--home-dir", "/nonexistent", "--shell", "/usr/sbin/nologin", serviceAccount)
}
