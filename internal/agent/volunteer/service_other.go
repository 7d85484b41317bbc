//go:build !linux && !darwin && !windows

package volunteer

import (
	"errors"

	"github.com/kardianos/service"
)

const serviceAccount = "tidepool-agent"

func machineHome() Home { return "/var/db/tidepool-service" }

func (installation) options() service.KeyValue { return service.KeyValue{} }

func (installation) starter() (starter, error) { return nil, errNoManager }

func createAccount() error { return errors.ErrUnsupported }
