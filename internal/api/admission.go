package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// admissionWait answers before a client takes silence for a dead pool. The admission goes on.
	admissionWait = time.Second
	// admissionMemory is how long an outcome is reused. It is well within the life of an unused blob.
	admissionMemory = 10 * time.Minute
	// parallelAdmissions leaves the leader's other cores to the log.
	parallelAdmissions = 2
)

// admissions turns uploaded kernels into the modules that agents run. The pool
// does this itself, since agents trust that a contract's kernel was admitted.
type admissions struct {
	node  *coordinator.Coordinator
	slots chan struct{}

	mu     sync.Mutex
	recent map[admissionKey]*admission
}

// Outcomes are not shared between analysts, or a quick answer would show that another has the kernel.
type admissionKey struct {
	analyst   string
	submitted contract.Hash
}

type admission struct {
	done     chan struct{}
	admitted contract.Hash
	err      error
}

func newAdmissions(node *coordinator.Coordinator) *admissions {
	return &admissions{node: node, slots: make(chan struct{}, parallelAdmissions), recent: map[admissionKey]*admission{}}
}

// admitted returns the hash of the admitted form of a kernel, once that is stored.
func (a *admissions) admitted(ctx context.Context, analyst string, submitted contract.Hash) (contract.Hash, error) {
	key := admissionKey{analyst, submitted}
	work := a.begin(context.WithoutCancel(ctx), key)
	select {
	case <-work.done:
		if work.err != nil {
			a.forget(key, work) // it may have been a passing fault
		}
		return work.admitted, work.err
	case <-time.After(admissionWait):
		return contract.Hash{}, refuse(http.StatusTooManyRequests, "the kernel is still being admitted: send the submission again")
	}
}

func (a *admissions) begin(ctx context.Context, key admissionKey) *admission {
	a.mu.Lock()
	defer a.mu.Unlock()
	if work := a.recent[key]; work != nil {
		return work
	}
	work := &admission{done: make(chan struct{})}
	a.recent[key] = work
	go func() {
		work.admitted, work.err = a.admit(ctx, key)
		close(work.done)
		time.AfterFunc(admissionMemory, func() { a.forget(key, work) })
	}()
	return work
}

func (a *admissions) forget(key admissionKey, work *admission) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.recent[key] == work {
		delete(a.recent, key)
	}
}

// rewrite holds a slot, which is for work: no admission waits behind the commit of another.
func (a *admissions) rewrite(ctx context.Context, kernel contract.Hash) ([]byte, error) {
	a.slots <- struct{}{}
	defer func() { <-a.slots }()
	blob, err := a.node.OpenBlob(ctx, kernel)
	if err != nil {
		return nil, err
	}
	submitted, err := io.ReadAll(blob)
	if err != nil {
		return nil, fmt.Errorf("reading the kernel: %w", err)
	}
	module, err := sandbox.Admit(submitted)
	if err != nil {
		return nil, invalid("kernel: %v", err)
	} else if len(module) > contract.MaxKernelBytes {
		return nil, invalid("kernel: once admitted, it passes the limit of %d MiB", contract.MaxKernelBytes>>20)
	}
	return module, nil
}

func (a *admissions) admit(ctx context.Context, key admissionKey) (contract.Hash, error) {
	module, err := a.rewrite(ctx, key.submitted)
	if err != nil {
		return contract.Hash{}, err
	}
	hash, stored := contract.HashOf(module), false
	err = a.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		blob := heldBlob(l, key.analyst, hash)
		stored = blob != nil && blob.IdleSweeps == 0 // an idle one may soon be swept
		return nil
	})
	if err == nil && !stored {
		_, _, err = a.node.PutBlob(ctx, key.analyst, bytes.NewReader(module))
	}
	return hash, err
}
