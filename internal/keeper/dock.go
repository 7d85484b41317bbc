package keeper

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

const (
	// A shipment and its task wait for each other for meetPatience.
	meetPatience = 5 * time.Second
	// It may then take any time, so long as each stepBytes come within stepPatience.
	stepBytes, stepPatience = 8 << 10, 20 * time.Second
)

// A Dock is where gateways' shipments meet their tasks. It reads none that no task waits for, so it holds no memory.
// The zero value is ready for use, and is the handler for a path that ends in {ticket}.
type Dock struct {
	mu     sync.Mutex
	berths map[uint64]chan awaited
}

type awaited struct {
	places [][]byte
	// moved returns an error once the task has been given up.
	moved  func() error
	result chan<- error
}

// berth returns where both sides of a shipment meet, and a function to leave it.
func (d *Dock) berth(ticket uint64) (berth chan awaited, leave func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.berths == nil {
		d.berths = map[uint64]chan awaited{}
	}
	if d.berths[ticket] == nil {
		d.berths[ticket] = make(chan awaited)
	}
	return d.berths[ticket], func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.berths, ticket)
	}
}

// receive is for [Keeper.Receive].
func (d *Dock) receive(ticket uint64, places [][]byte, moved func() error) error {
	berth, leave := d.berth(ticket)
	defer leave()
	result := make(chan error, 1)
	select {
	case berth <- awaited{places, moved, result}:
		return <-result
	case <-time.After(meetPatience):
		return fmt.Errorf("nothing came in %v", meetPatience)
	}
}

func (d *Dock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ticket, _ := strconv.ParseUint(r.PathValue("ticket"), 10, 64) // no task waits for a malformed one
	berth, leave := d.berth(ticket)
	defer leave()
	select {
	case task := <-berth:
		peer.PassingNews(w, r, func(toGateway context.Context) {
			task.result <- Fill(&steppedReader{from: r.Body, beforeStep: func() error {
				if err := task.moved(); err != nil {
					return err
				}
				peer.Tell(toGateway, peer.Moved)
				return http.NewResponseController(w).SetReadDeadline(time.Now().Add(stepPatience))
			}}, task.places)
		})
	case <-time.After(meetPatience):
		http.Error(w, "no task waits for it", http.StatusNotFound)
	}
}

type steppedReader struct {
	from       io.Reader
	beforeStep func() error
	leftOfStep int
}

func (s *steppedReader) Read(p []byte) (int, error) {
	if s.leftOfStep <= 0 {
		if err := s.beforeStep(); err != nil {
			return 0, err
		}
		s.leftOfStep = stepBytes
	}
	n, err := s.from.Read(p)
	s.leftOfStep -= n
	return n, err
}
