package replica

import (
	"context"
	"io"
	"net/http"
)

// These tests run nodes on real hosts, and also look into them. Package host imports this one, so
// they cannot import it. realhost_test.go is outside the package, and hands it in.

// A RealHost is what the tests use of package host.
type RealHost interface {
	Log
	http.Handler
	Node() *Node
	Run(context.Context) error
	Close() error
	Status() Status
	Store() Reader
	Doubted() bool
	Holding() Holding
	Found() error
	Confirm(ctx context.Context, first []byte) error
	AddMember(ctx context.Context, name, address string) error
	RemoveMember(ctx context.Context, name string) error
	TransferLeadership(context.Context) error
	BeginTransfer() (end func())
	Backup(context.Context, io.Writer) error
	CheckDisk(context.Context) error
}

var OpenRealHost func(Config, Machine) (RealHost, error)

type Host struct {
	RealHost
	node *Node
}

func Open(cfg Config, machine Machine) (*Host, error) {
	opened, err := OpenRealHost(cfg, machine)
	if err != nil {
		return nil, err
	}
	return &Host{opened, opened.Node()}, nil
}
