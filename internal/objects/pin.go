package objects

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Pin keeps objects on the shelf for a reader, after the ledger has dropped them.
type Pin struct {
	inventory *Inventory
	names     set
	open      bool
	// It also keeps every object whose stamp is less than below.
	below uint64
}

// PinAll pins all that is wanted at any moment until [Pin.Names] is called.
func (v *Inventory) PinAll() *Pin {
	v.mu.Lock()
	defer v.mu.Unlock()
	pin := &Pin{inventory: v, names: setOf(v.where(state.wanted)), open: true}
	v.pins[pin] = true
	return pin
}

// Names returns what is pinned, oldest first. No more is added after that.
func (p *Pin) Names() []Name {
	p.inventory.mu.Lock()
	p.open = false
	p.inventory.mu.Unlock()
	return p.names.sorted()
}

// Release lets the objects go.
func (p *Pin) Release() {
	p.inventory.mu.Lock()
	defer p.inventory.mu.Unlock()
	delete(p.inventory.pins, p)
}

func (v *Inventory) isPinned(name Name) bool {
	for pin := range v.pins {
		if pin.names.has(name) || name.Stamp < pin.below {
			return true
		}
	}
	return name.Stamp < v.pinnedElsewhere
}

func (v *Inventory) unpinned(names []Name) []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(names, v.isPinned)
}

// PinOnOthers has the other coordinators delete nothing that is wanted now, or will be in the next
// seconds, until release is called. A backup needs that for whatever its leader's own disk lacks.
// It returns once each has agreed, or has had time to. intact reports whether all have agreed, and none has let go.
func (s *Store) PinOnOthers(ctx context.Context) (intact func() bool, release func()) {
	const patience, stampsAhead = 2 * time.Second, 10
	ctx, stop := context.WithCancel(ctx)
	pin := &Pin{below: s.Inventory.newestStamp() + stampsAhead}
	s.mu.Lock()
	s.pins[pin] = true
	s.mu.Unlock()
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pins, pin)
	})
	path := fmt.Sprintf("%s?"+pinQuery, pinName, pin.below)
	var pinning sync.WaitGroup
	var agreed []context.Context
	var holding atomic.Int64
	for _, member := range s.Group().Members {
		if member.Name == s.Name {
			continue
		}
		answered, answer := context.WithTimeout(ctx, patience)
		agreed = append(agreed, answered)
		pinning.Go(func() {
			defer answer()
			// One that fails is no reason to stop, since the backup breaks off if it comes to lack anything.
			_ = s.remote(member).call(ctx, http.MethodGet, path, nil, func(body io.Reader) error {
				holding.Add(1)
				defer holding.Add(-1)
				answer()
				_, err := io.Copy(io.Discard, body)
				return err
			})
		})
	}
	for _, answered := range agreed {
		<-answered.Done()
	}
	return func() bool { return holding.Load() == int64(len(agreed)) }, func() { stop(); pinning.Wait() }
}

// pinnedBelow goes into this coordinator's report, from which one that has restarted learns of the pins again.
func (s *Store) pinnedBelow() (stamp uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for pin := range s.pins {
		stamp = max(stamp, pin.below)
	}
	return stamp
}

// heedPins keeps what the coordinators' last reports ask for.
func (s *Store) heedPins() {
	var stamp uint64
	for _, report := range s.Reports() {
		if report.Name != s.Name {
			stamp = max(stamp, report.PinnedBelow)
		}
	}
	s.Inventory.pinElsewhere(stamp)
}

func (v *Inventory) pinElsewhere(below uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pinnedElsewhere = below
}

const pinQuery = "below=%d"

func (s *Store) servePin(w http.ResponseWriter, r *http.Request) {
	pin := &Pin{inventory: s.Inventory}
	if _, err := fmt.Sscanf(r.URL.RawQuery, pinQuery, &pin.below); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.Inventory.mu.Lock()
	s.Inventory.pins[pin] = true
	s.Inventory.mu.Unlock()
	defer pin.Release()
	if http.NewResponseController(w).Flush() == nil {
		<-r.Context().Done()
	}
}

func (v *Inventory) newestStamp() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	newest := v.floor
	for _, name := range v.where(state.wanted) {
		newest = max(newest, name.Stamp)
	}
	return newest
}
