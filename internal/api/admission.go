package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// admissionWait answers before a client takes silence for a dead pool. The admission goes on.
	admissionWait = time.Second
	// admissionMemory is how long an outcome is reused. It is well within the life of an unused blob.
	admissionMemory = 10 * time.Minute
	// admissionPatience is how long an admission goes on once nobody asks for it.
	admissionPatience = 30 * time.Second
)

var errStillAdmitting = refuse(http.StatusTooManyRequests, "the kernel is still being admitted: send the submission again")

// admissions turns uploaded kernels into the modules that agents run. The pool
// does this itself, since agents trust that a contract's kernel was admitted.
type admissions struct {
	files  files.Store
	budget *sandbox.Budget
	turns  line

	mu     sync.Mutex
	recent map[admissionKey]*admission
}

// Outcomes are not shared between analysts, or a quick answer would show that another has the kernel.
type admissionKey struct {
	analyst   string
	submitted contract.Hash
	isStored  bool // the job repeats or replays a stored one
}

type admission struct {
	abandon  *time.Timer
	done     chan struct{}
	admitted contract.Hash
	err      error
}

func newAdmissions(store files.Store) *admissions {
	budget := sandbox.NewBudget(func() sandbox.Limits { return sandbox.AdmitLimits })
	return &admissions{files: store, budget: budget, turns: line{each: 1}, recent: map[admissionKey]*admission{}}
}

// admitted returns the hash of the admitted form of a kernel, once that is stored.
func (a *admissions) admitted(ctx context.Context, key admissionKey) (contract.Hash, error) {
	work := a.begin(context.WithoutCancel(ctx), key)
	select {
	case <-work.done:
		if work.err != nil {
			a.forget(key, work) // it may have been a passing fault
		}
		return work.admitted, work.err
	case <-time.After(admissionWait):
		return contract.Hash{}, errStillAdmitting
	}
}

// moduleIsGone reports whether an admission has made a module that has since been lost, or deleted with its last job.
func (a *admissions) moduleIsGone(analyst string, work *admission) bool {
	select {
	case <-work.done:
		stored, _ := a.isStored(analyst, work.admitted)
		return !stored && work.err == nil
	default:
		return false
	}
}

func (a *admissions) isStored(analyst string, module contract.Hash) (stored bool, err error) {
	err = a.files.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		blob := a.files.Held(l, analyst, module)
		stored = blob != nil && blob.IdleSweeps == 0 // an idle one may soon be swept
		return nil
	})
	return stored, err
}

func (a *admissions) begin(ctx context.Context, key admissionKey) *admission {
	a.mu.Lock()
	earlier := a.recent[key]
	a.mu.Unlock()
	// That waits for the ledger's lock, so it must keep no other submission waiting.
	if earlier != nil && a.moduleIsGone(key.analyst, earlier) {
		a.forget(key, earlier)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if work := a.recent[key]; work != nil {
		work.abandon.Reset(admissionPatience)
		return work
	}
	ctx, cancel := context.WithCancel(ctx)
	work := &admission{abandon: time.AfterFunc(admissionPatience, cancel), done: make(chan struct{})}
	a.recent[key] = work
	go func() {
		work.admitted, work.err = a.admit(ctx, key)
		if ctx.Err() != nil {
			work.err = errStillAdmitting // so that whoever comes late starts it again
		}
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

// rewrite takes one kernel of an analyst's at a time, so that none can fill the budget's queue.
// Its turn is for work alone: no admission waits behind the commit of another.
func (a *admissions) rewrite(ctx context.Context, key admissionKey) ([]byte, error) {
	release, err := a.turns.take(ctx, key.analyst, 1)
	if err != nil {
		return nil, err
	}
	defer release()

	admit := a.budget.Admit
	if key.isStored {
		admit = a.budget.AdmitStored
	}
	module, err := admit(ctx, func(ctx context.Context) ([]byte, error) {
		blob, err := a.files.OpenBlob(ctx, key.submitted)
		if err != nil {
			return nil, err
		}
		return io.ReadAll(blob)
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, sandbox.ErrHost) && !isGone(err) {
		return nil, invalid("kernel: %v", err)
	}
	return module, err
}

func (a *admissions) admit(ctx context.Context, key admissionKey) (contract.Hash, error) {
	module, err := a.rewrite(ctx, key)
	if err != nil {
		return contract.Hash{}, err
	}
	hash, stored := contract.HashOf(module), false
	// If the pool has lost another analyst's copy, the first upload makes this one a holder, and the second replaces it.
	for range 2 {
		stored, err = a.isStored(key.analyst, hash)
		if err == nil && !stored {
			_, _, err = a.files.PutBlob(ctx, key.analyst, bytes.NewReader(module))
		}
		if err != nil || stored {
			break
		}
	}
	return hash, err
}
