package api

import (
	"maps"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// In a pool that has enrolled more than manyWorkers, an answer about all of them is reused for reuseFor.
const (
	manyWorkers = 20_000
	reuseFor    = time.Second
)

// reused keeps answers that look at every worker, which each open web page asks for.
// Callers must not change an answer.
type reused[T any] struct {
	mu   sync.Mutex
	kept map[string]keptAnswer[T]
}

type keptAnswer[T any] struct {
	answer func() (T, error)
	asked  time.Time
}

func (r *reused[T]) get(s *server, question string, work func() (T, error)) (T, error) {
	enrolled, err := read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (int, error) { return len(l.Workers()), nil })
	if err != nil || enrolled <= manyWorkers {
		return work()
	}
	r.mu.Lock()
	maps.DeleteFunc(r.kept, func(_ string, old keptAnswer[T]) bool { return time.Since(old.asked) > reuseFor })
	kept, known := r.kept[question]
	if !known {
		if r.kept == nil {
			r.kept = map[string]keptAnswer[T]{}
		}
		kept = keptAnswer[T]{sync.OnceValues(work), time.Now()}
		r.kept[question] = kept
	}
	r.mu.Unlock()
	return kept.answer()
}
