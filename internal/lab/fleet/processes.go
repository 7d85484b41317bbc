package fleet

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// AgentsPerProcess is the size of the parts into which a large fleet is split.
	AgentsPerProcess = 10_000
	// ReportEvery is how stale the figures of [Processes] can be.
	ReportEvery = 100 * time.Millisecond
	// stopPatience is how long a process has to close its connections.
	stopPatience = 10 * time.Second
)

// Processes are the parts of one fleet, each a tidelab fleet on this machine.
// If their parent dies, their next report breaks its pipe and ends them.
type Processes []*process

type process struct {
	command *exec.Cmd
	latest  atomic.Pointer[Report] // nil until it is ready
	exited  chan struct{}
}

// Spawn starts as many processes as the agents need, with args to name the pool and the profile.
func Spawn(tidelab string, agents int, messages io.Writer, args ...string) (Processes, error) {
	var all Processes
	for number, count := 1, (agents-1)/AgentsPerProcess+1; number <= count; number++ {
		own := []string{"fleet", "--report-every", ReportEvery.String(), "--part", fmt.Sprintf("%d/%d", number, count)}
		p := &process{command: exec.Command(tidelab, append(own, args...)...), exited: make(chan struct{})}
		p.command.Stderr = messages
		if err := p.start(); err != nil {
			all.Stop()
			return nil, err
		}
		all = append(all, p)
	}
	return all, nil
}

func (p *process) start() error {
	output, err := p.command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := p.command.Start(); err != nil {
		return err
	}
	go func() {
		defer close(p.exited)
		p.readReports(bufio.NewReader(output))
		_ = p.command.Wait() // Err reads its state
	}()
	return nil
}

func (p *process) readReports(output *bufio.Reader) {
	_, err := output.ReadString('\n') // "ready"
	for reports := json.NewDecoder(output); err == nil; {
		report := new(Report)
		if err = reports.Decode(report); err == nil {
			p.latest.Store(report)
		}
	}
}

// Ready reports whether every agent has connected.
func (all Processes) Ready() bool {
	return !slices.ContainsFunc(all, func(p *process) bool { return p.latest.Load() == nil })
}

// Report adds up the latest reports.
func (all Processes) Report() (total Report) {
	for _, p := range all {
		if report := p.latest.Load(); report != nil {
			total = total.Plus(*report)
		}
	}
	return total
}

// Err is nil while all of them run.
func (all Processes) Err() error {
	for _, p := range all {
		select {
		case <-p.exited:
			return errors.New("a part of the fleet ended: " + p.command.ProcessState.String())
		default:
		}
	}
	return nil
}

// PIDs returns their process ids.
func (all Processes) PIDs() (pids []int) {
	for _, p := range all {
		pids = append(pids, p.command.Process.Pid)
	}
	return pids
}

// Stop returns once all have ended.
func (all Processes) Stop() {
	for _, p := range all {
		_ = p.command.Process.Signal(os.Interrupt)
		defer time.AfterFunc(stopPatience, func() { _ = p.command.Process.Kill() }).Stop()
	}
	for _, p := range all {
		<-p.exited
	}
}
