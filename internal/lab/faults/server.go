package faults

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
)

// A server is a coordinator or a gateway, through all its processes. One fault at a time holds it.
type server struct {
	launch.Node
	record  *history.Recorder
	running atomic.Pointer[process]
	// command is an operator's, while one runs on its host.
	command atomic.Pointer[os.Process]
	// clockError is a time.Duration, by which the date is wrong for whatever starts on its host.
	clockError atomic.Int64
	mu         sync.Mutex // keeps a restart after a crash from undoing a kill
}

type process struct {
	*os.Process
	exited chan struct{}
}

// start runs the server's command.
func (s *server) start() { s.run(s.Argv) }

// startOnSmallDisk gives the process a disk in memory for its folder. That lasts only as long as it does.
func (s *server) startOnSmallDisk(bytes int64) {
	const script = `mount -t tmpfs -o "size=$1" none "$2" && shift 2 && exec "$@"`
	s.run(append([]string{"unshare", "-rm", "sh", "-c", script, "sh", fmt.Sprint(bytes), s.Data}, s.Argv...))
}

// asItSees returns the path by which others reach what the server's process has at path.
func (s *server) asItSees(path string) string {
	absolute, _ := filepath.Abs(path) // it was started in the same folder
	if p := s.running.Load(); p != nil {
		return fmt.Sprintf("/proc/%d/root%s", p.Pid, absolute)
	}
	return ""
}

func (s *server) run(argv []string) {
	log, err := os.OpenFile(s.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		s.record.Troublef("starting %s: %v", s.Name, err)
		return
	}
	defer log.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, endWithParent()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Linux takes the starting thread for the parent
		defer runtime.UnlockOSThread()
		if err := startWithClockError(command, time.Duration(s.clockError.Load())); err != nil {
			started <- err
			return
		}
		p := &process{command.Process, make(chan struct{})}
		s.running.Store(p)
		close(started)
		err := command.Wait()
		close(p.exited)
		s.restartIfCrashed(p, err)
	}()
	if err := <-started; err != nil {
		s.record.Troublef("starting %s: %v", s.Name, err)
	}
}

// restartIfCrashed does as a service manager would, so that the rest of the run still shows something.
func (s *server) restartIfCrashed(p *process, exit error) {
	if s.running.Load() != p {
		return
	}
	s.record.Troublef("%s ended by itself (%v): see %s", s.Name, exit, s.Log)
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running.CompareAndSwap(p, nil) {
		s.start()
	}
}

// kill returns once the process is gone.
func (s *server) kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.running.Swap(nil); p != nil {
		_ = p.Kill()
		<-p.exited
	}
}

func (s *server) pause()  { s.signal(freeze) }
func (s *server) resume() { s.signal(thaw) }

func (s *server) signal(send func(*os.Process)) {
	if p := s.running.Load(); p != nil {
		send(p.Process)
	}
}

var probes = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// ready reports whether a coordinator votes, or a gateway has a leader.
func (s *server) ready(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.Monitor+node.ReadyPath, nil)
	if err != nil {
		return false
	}
	response, err := probes.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// servers are some nodes of a pool.
type servers []*server

func (all servers) each(do func(*server)) {
	for _, s := range all {
		do(s)
	}
}

func (all servers) names() (names []string) {
	for _, s := range all {
		names = append(names, s.Name)
	}
	return names
}

func (all servers) without(others ...*server) servers {
	return slices.DeleteFunc(slices.Clone(all), func(s *server) bool { return slices.Contains(others, s) })
}
