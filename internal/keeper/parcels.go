package keeper

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Shipments lists the parcels that a task needs from each gateway, in the order in which they must come.
func (t *Task) Shipments() map[uint64][]uint64 {
	byGateway := map[uint64][]uint64{}
	for _, plan := range t.Plans {
		for _, sent := range plan.Sent {
			for _, parcel := range sent.Parcels {
				if parcel.Data == nil {
					byGateway[parcel.Gateway] = append(byGateway[parcel.Gateway], parcel.ID)
				}
			}
		}
	}
	return byGateway
}

// collect returns the task's plans with their sent values put together.
func (k Keeper) collect(task *Task) ([]Plan, error) {
	plans, places := slices.Clone(task.Plans), map[uint64][][]byte{}
	for i, plan := range plans {
		plans[i].fetched = make([][]byte, len(plan.Pieces))
		for at, sent := range plan.Sent {
			packed, filled := make([]byte, sent.PackedBytes), 0
			for _, parcel := range sent.Parcels {
				place := packed[filled : parcel.Offset+parcel.Length]
				if repeated := filled - parcel.Offset; parcel.Data != nil {
					copy(place, parcel.Data[repeated:])
				} else {
					places[parcel.Gateway] = append(places[parcel.Gateway], make([]byte, repeated), place)
				}
				filled += len(place)
			}
			plans[i].fetched[at] = packed
		}
	}
	var shipments errgroup.Group
	if k.Goroutines == 0 {
		shipments.SetLimit(1)
	}
	for _, gateway := range slices.Sorted(maps.Keys(places)) {
		shipments.Go(func() error { return k.Receive(task.Ticket+gateway, places[gateway]) })
	}
	if err := shipments.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotShipped, err)
	}
	return plans, nil
}

// Fill reads a shipment into its places.
func Fill(shipment io.Reader, places [][]byte) error {
	for _, place := range places {
		if _, err := io.ReadFull(shipment, place); err != nil {
			return err
		}
	}
	return nil
}

const (
	// A shipment and its task wait for each other for meetPatience. The bytes then have a second more for each slowestBytes.
	meetPatience = 5 * time.Second
	slowestBytes = 1 << 20
)

// A Dock is where gateways' shipments meet their tasks. It reads none that no task waits for, so it holds no memory.
// The zero value is ready for use, and is the handler for a path that ends in {ticket}.
type Dock struct {
	mu     sync.Mutex
	berths map[uint64]chan awaited
}

type awaited struct {
	places [][]byte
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

// Receive is for [Keeper.Receive].
func (d *Dock) Receive(ticket uint64, places [][]byte) error {
	berth, leave := d.berth(ticket)
	defer leave()
	result := make(chan error, 1)
	select {
	case berth <- awaited{places, result}:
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
		bytes := 0
		for _, place := range task.places {
			bytes += len(place)
		}
		err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(meetPatience + time.Duration(bytes/slowestBytes)*time.Second))
		if err == nil {
			err = Fill(r.Body, task.places)
		}
		task.result <- err
	case <-time.After(meetPatience):
		http.Error(w, "no task waits for it", http.StatusNotFound)
	}
}
