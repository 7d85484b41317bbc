package launch

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// stopPatience is how long a node has to end by itself. Killing one loses nothing.
	stopPatience = 5 * time.Second
	// lastWordsBytes holds a node's last line.
	lastWordsBytes = 1024
)

type process struct {
	Node
	command *exec.Cmd
	exited  chan struct{}
	stopped atomic.Bool
}

// spawn starts a node, with its output at the end of its log.
func (p *Pool) spawn(n Node, args ...string) error {
	n.Data, n.Log, n.Argv = p.path(n.Name), p.path(LogDir, n.Name+".log"), append([]string{p.options.Program}, args...)
	if err := os.MkdirAll(n.Data, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.Argv[0], args...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, endWithParent()

	child := &process{Node: n, command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Linux takes the starting thread for the parent
		defer runtime.UnlockOSThread()
		started <- command.Start()
		_ = command.Wait() // its state is read in exitError
		close(child.exited)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	child.PID = command.Process.Pid
	p.processes = append(p.processes, child)
	return nil
}

// exitError is nil while the process runs.
func (p *process) exitError() error {
	select {
	case <-p.exited:
	default:
		return nil
	}
	state := p.command.ProcessState
	if state.ExitCode() > 0 {
		return fmt.Errorf("%s %s ended with %q: see %s", p.Role, p.Name, lastLine(p.Log), p.Log)
	}
	return fmt.Errorf("%s %s ended (%v)", p.Role, p.Name, state)
}

func lastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(size-lastWordsBytes, 0), lastWordsBytes))
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (p *process) report(onExit func(Node, error)) {
	<-p.exited
	if !p.stopped.Load() {
		onExit(p.Node, p.exitError())
	}
}

func (p *process) stop() {
	p.stopped.Store(true)
	if p.command.Process.Signal(syscall.SIGTERM) == nil { // Windows has no such signal
		wake(p.command.Process)
		select {
		case <-p.exited:
		case <-time.After(stopPatience):
		}
	}
	_ = p.command.Process.Kill()
	<-p.exited
}

// Restart kills one node or all the nodes of a role, and then starts them again. It does not wait until they are ready.
func (p *Pool) Restart(roleOrName string) error {
	other := func(child *process) bool { return child.Role != roleOrName && child.Name != roleOrName }
	killed := slices.DeleteFunc(slices.Clone(p.processes), other)
	for _, child := range killed {
		_ = child.command.Process.Kill() // it may have ended already
	}
	p.processes = slices.DeleteFunc(p.processes, func(child *process) bool { return !other(child) })
	for _, child := range killed {
		<-child.exited
		if err := p.spawn(child.Node, child.Argv[1:]...); err != nil {
			return err
		}
		p.Nodes[slices.IndexFunc(p.Nodes, func(n Node) bool { return n.Name == child.Name })] = p.processes[len(p.processes)-1].Node
	}
	return nil
}
