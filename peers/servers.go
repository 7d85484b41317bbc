package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
)

// servers is one peer's processes, and the folder that holds their data.
type servers struct {
	dir     string
	running []*exec.Cmd
}

func newServers() (*servers, error) {
	dir, err := os.MkdirTemp("", "tidepool-peers-")
	return &servers{dir: dir}, err
}

func (s *servers) path(format string, args ...any) string {
	return filepath.Join(s.dir, fmt.Sprintf(format, args...))
}

// build compiles one of the tools that go.mod names.
func (s *servers) build(tool string) (program string, err error) {
	program = s.path("server")
	if output, err := exec.Command("go", "build", "-o", program, tool).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w: %s", tool, err, output)
	}
	return program, nil
}

func (s *servers) start(program string, args ...string) error {
	command := exec.Command(program, args...)
	if err := command.Start(); err != nil {
		return err
	}
	s.running = append(s.running, command)
	return nil
}

func (s *servers) stop() {
	for _, command := range s.running {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	_ = os.RemoveAll(s.dir)
}

// freeAddresses returns two loopback addresses for each node: one for clients, and one for its peers.
func freeAddresses() (clients, peers []string, err error) {
	var addresses []string
	for range 2 * nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses[:nodes], addresses[nodes:], nil
}
