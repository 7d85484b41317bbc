package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

const (
	// reportEvery is how stale a fleet's figures can be.
	reportEvery = 100 * time.Millisecond
	// stopPatience is how long a fleet has to close its connections.
	stopPatience = 10 * time.Second
)

// FindTidepool returns the tidepool beside the running program. Without one, as
// under go run, it builds the checkout's into dir.
func FindTidepool(ctx context.Context, dir string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), "tidepool")); err == nil {
			return beside, nil
		}
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", dir+string(filepath.Separator), "github.com/tidepool-compute/tidepool/cmd/tidepool")
	if output, err := build.CombinedOutput(); err != nil {
		cause, _, _ := bytes.Cut(output, []byte("\n"))
		return "", fmt.Errorf("there is no tidepool beside this program, and building one failed (see --tidepool): %w: %s", err, cause)
	}
	return filepath.Join(dir, "tidepool"), nil
}

// fleetProcess is one tidelab fleet. If the benchmark dies, its next report breaks the pipe and ends it.
type fleetProcess struct {
	command *exec.Cmd
	latest  atomic.Pointer[fleet.Report] // nil until it is ready
	exited  chan struct{}
}

func startFleetProcess(tidelab string, messages io.Writer, args ...string) (*fleetProcess, error) {
	command := exec.Command(tidelab, append([]string{"fleet", "--report-every", reportEvery.String()}, args...)...)
	command.Stderr = messages
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	p := &fleetProcess{command: command, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		p.readReports(bufio.NewReader(output))
		_ = command.Wait() // err reads its state
	}()
	return p, nil
}

func (p *fleetProcess) readReports(output *bufio.Reader) {
	_, err := output.ReadString('\n') // "ready"
	for reports := json.NewDecoder(output); err == nil; {
		report := new(fleet.Report)
		if err = reports.Decode(report); err == nil {
			p.latest.Store(report)
		}
	}
}

func (p *fleetProcess) isReady() bool { return p.latest.Load() != nil }

func (p *fleetProcess) report() fleet.Report { return *p.latest.Load() }

func (p *fleetProcess) err() error {
	select {
	case <-p.exited:
		return errors.New("a fleet process ended: " + p.command.ProcessState.String())
	default:
		return nil
	}
}

func (p *fleetProcess) stop() {
	_ = p.command.Process.Signal(os.Interrupt)
	select {
	case <-p.exited:
	case <-time.After(stopPatience):
		_ = p.command.Process.Kill()
		<-p.exited
	}
}
