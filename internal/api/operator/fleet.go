package operator

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// maxKinds bounds the versions and platforms that are told apart, since agents can claim any.
const maxKinds = 50

// GetFleet answers GET /fleet.
func (s *Server) GetFleet(c *gate.Call) (any, error) {
	defer c.ShowLife()()
	survey, err := s.SurveyFleet()
	if err != nil {
		return nil, err
	}
	return gate.Read(s.gate, func(l *ledger.Ledger) (any, error) { return ViewFleet(l, survey), nil })
}

// SurveyFleet asks every cell about its machines. In a large pool the answer may be a second old.
func (s *Server) SurveyFleet() (coordinator.Survey, error) {
	return s.fleet.get(s, "", func() (coordinator.Survey, error) { return s.node.Survey(coordinator.Question{}) })
}

// ViewFleet joins what the ledger and the cells know of the machines.
func ViewFleet(l *ledger.Ledger, survey coordinator.Survey) client.Fleet {
	fleet := client.Fleet{
		Enrolled: l.WorkerCount(), Connected: survey.Agents, Owners: survey.Owners, Slots: survey.Slots, Busy: survey.BusySlots,
		Standings: map[client.Standing]int{}, Versions: commonest(survey.Versions), Platforms: commonest(survey.Platforms),
	}
	for standing, workers := range l.Standings() {
		fleet.Standings[client.Standing(standing)] = workers
	}
	for _, cell := range survey.Cells {
		fleet.Cells = append(fleet.Cells, client.Cell{
			Coordinator: cell.Holder, Silent: !cell.Answered, Connected: cell.Agents, Load: cell.Load.TimeShare, Overloaded: cell.Load.ShortOfVotes,
		})
	}
	return fleet
}

func commonest(counts map[string]int) map[string]int {
	kinds := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	kept := map[string]int{}
	for rank, kind := range kinds {
		if rank < maxKinds {
			kept[kind] += counts[kind]
		} else {
			kept["other"] += counts[kind]
		}
	}
	return kept
}

// In a pool that has enrolled more than manyWorkers, an answer about all of them is reused for reuseFor.
const (
	ManyWorkers = 20_000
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

func (r *reused[T]) get(s *Server, question string, work func() (T, error)) (T, error) {
	enrolled, err := gate.Read(s.gate, func(l *ledger.Ledger) (int, error) { return l.WorkerCount(), nil })
	if err != nil || enrolled <= ManyWorkers {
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
