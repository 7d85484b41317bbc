// Package child starts this program again, to do one risky job in a process of its own.
//
// A child gets no arguments, files or variables of its parent's, only a [Link].
// It finds its role in [Serve], which an init function calls, so that any program
// that imports the sandbox can be its own child, tests included.
package child

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"

	"github.com/tidepool-compute/tidepool/internal/priority"
)

const (
	roleVariable  = "TIDEPOOL_SANDBOX_ROLE"
	buildVariable = "TIDEPOOL_SANDBOX_BUILD"
	// lastWordsBytes is how much of a child's standard error is kept, to say why it died.
	lastWordsBytes = 300
)

// Build tells this program from any other, and from other builds of it.
// It is read at the start, before an upgrade can replace the file.
var Build = identify()

func identify() string {
	build := runtime.Version()
	if info, ok := debug.ReadBuildInfo(); ok {
		build += " " + info.Main.Version
	}
	if file, err := os.Stat(program()); err == nil {
		build += fmt.Sprint(" ", file.Size(), " ", file.ModTime().UnixNano())
	}
	return build
}

func program() string {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe" // which outlives an upgrade
	}
	path, _ := os.Executable()
	return path
}

// Serve returns at once, unless this process was started for the role. Then it serves, and exits.
func Serve(role string, serve func(*Link) error) {
	if os.Getenv(roleVariable) != role {
		return
	}
	// A terminal or a service manager signals the whole family. The parent decides when we end.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM)
	priority.Follow()
	widen(os.Stdin.Fd())
	widen(os.Stdout.Fd())
	err := errors.New("the program was replaced while it ran, and must be started again")
	if os.Getenv(buildVariable) == Build {
		err = serve(newLink(os.Stdin, os.Stdout))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A Process is a child, as its parent sees it. Its link fails once it has died.
type Process struct {
	*Link
	cmd       *exec.Cmd
	lastWords firstBytes
	end       func() error
}

// Start starts a child in a role, with the variables in env. The caller must call End.
func Start(role string, env ...string) (*Process, error) {
	p := &Process{cmd: &exec.Cmd{
		Path: program(),
		Args: []string{"tidepool-sandbox", role},
		Env:  append(env, roleVariable+"="+role, buildVariable+"="+Build),
	}}
	p.cmd.Stderr = &p.lastWords
	to, toErr := p.cmd.StdinPipe()
	from, fromErr := p.cmd.StdoutPipe()
	err := errors.Join(toErr, fromErr)
	if err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting a process to %s kernels: %w", role, err)
	}
	p.Link, p.end = newLink(from, to), sync.OnceValue(p.reap)
	family.Lock()
	defer family.Unlock()
	family.living[p] = 0
	return p, nil
}

// End kills the child if it still lives, and waits for it. It returns how the child ended,
// which explains a failure of the link. It may be called at any time, and more than once.
func (p *Process) End() error { return p.end() }

func (p *Process) reap() error {
	_ = p.cmd.Process.Kill() // fails only if it is dead
	_ = p.cmd.Wait()
	family.Lock()
	defer family.Unlock()
	delete(family.living, p)
	family.dead += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	if words, _, _ := strings.Cut(strings.TrimSpace(string(p.lastWords)), "\n"); words != "" {
		return fmt.Errorf("its process ended with %v: %q", p.cmd.ProcessState, words)
	}
	return fmt.Errorf("its process ended with %v", p.cmd.ProcessState)
}

type firstBytes []byte

func (b *firstBytes) Write(p []byte) (int, error) {
	*b = append(*b, p[:min(len(p), lastWordsBytes-len(*b))]...)
	return len(p), nil
}

func newLink(from io.Reader, to io.Writer) *Link {
	return &Link{from: bufio.NewReaderSize(from, bufferBytes), to: bufio.NewWriterSize(to, bufferBytes)}
}
