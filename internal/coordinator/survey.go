package coordinator

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// Only a cell knows which machines are connected to it. So for a figure of the whole fleet, the leader asks every
// coordinator that holds one. Nothing is sent until somebody looks.
const (
	// SurveyPath is where a coordinator answers that.
	SurveyPath = "/cells/survey"
	// surveyPatience ends before a client's does.
	surveyPatience = 3 * time.Second
	// A step takes one part in surveyShare of the time that it has waited. With fixed steps, a busy coordinator's survey would outlast that patience.
	surveyShare = 4
	// surveyedOwners is how many of its largest owners each coordinator tells of.
	surveyedOwners = 1000
)

// A Question says what a survey counts.
type Question struct {
	// Group, if set, leaves out the agents of all others. Those that offer under MemoryBytes count only as too small.
	Group       string
	MemoryBytes uint64
	// Owners asks for the largest owners too.
	Owners bool
	// Workers, if there are any, are all that is looked at.
	Workers []ledger.WorkerID
}

// A Survey is what some cells know of their machines.
type Survey struct {
	dispatch.Fleet
	TooSmall int
	Cells    []CellSurvey
	// LargestOwners has those with the most slots first.
	LargestOwners []OwnerSurvey
	// Presences has those of the question's workers that are connected.
	Presences map[ledger.WorkerID]dispatch.Presence
}

// A CellSurvey is one cell's load.
type CellSurvey struct {
	Cell   int
	Holder string
	// Answered is false while the cell moves, or its holder is silent. Its machines are then in no figure.
	Answered          bool
	Agents            int
	Load              dispatch.Load
	PostponedRechecks int
}

// An OwnerSurvey counts one owner's machines.
type OwnerSurvey struct {
	Name      string `json:"name"`
	Workers   int    `json:"workers"`
	Connected int    `json:"connected"`
	Slots     int    `json:"slots"`
	Caught    int    `json:"caught"`
}

func newSurvey() Survey {
	return Survey{Fleet: dispatch.NewFleet(), Presences: map[ledger.WorkerID]dispatch.Presence{}}
}

// Survey asks all cells. Only the leader can.
func (c *Coordinator) Survey(question Question) (Survey, error) {
	whole, status := newSurvey(), c.host.Status()
	err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for cell := range l.Cells() {
			whole.Cells = append(whole.Cells, CellSurvey{Cell: cell, Holder: cmp.Or(l.Cell(cell).GetHolder(), status.Name)})
		}
		return nil
	})
	if err != nil {
		return whole, err
	}
	addresses := map[string]string{}
	for _, m := range status.Members {
		if m.Name != status.Name && slices.ContainsFunc(whole.Cells, func(cell CellSurvey) bool { return cell.Holder == m.Name }) {
			addresses[m.Name] = m.Address
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyPatience)
	defer cancel()
	parts := make(chan Survey, len(addresses))
	var asking sync.WaitGroup
	for name, address := range addresses {
		asking.Go(func() {
			var part Survey
			if c.peers.To(name).Call(ctx, address+SurveyPath, question, &part) == nil {
				parts <- part
			}
		})
	}
	whole.add(c.surveyOwnCells(question))
	asking.Wait()
	close(parts)
	for part := range parts {
		whole.add(part)
	}
	return whole, nil
}

// add leaves out a part that tells of a cell which is not its coordinator's, or machines that have just moved would count twice.
func (s *Survey) add(part Survey) {
	if slices.ContainsFunc(part.Cells, func(c CellSurvey) bool { return c.Cell >= len(s.Cells) || s.Cells[c.Cell].Holder != c.Holder }) {
		return
	}
	for _, cell := range part.Cells {
		s.Cells[cell.Cell] = cell
	}
	s.Add(part.Fleet)
	s.TooSmall += part.TooSmall
	maps.Copy(s.Presences, part.Presences)
	owners := ownersByName{}
	for _, owner := range slices.Concat(s.LargestOwners, part.LargestOwners) {
		owners.add(owner)
	}
	s.LargestOwners = owners.largest()
}

// AnswerSurvey answers for this coordinator's cells.
func (c *Coordinator) AnswerSurvey(_ *http.Request, question Question) (Survey, error) {
	return c.surveyOwnCells(question), nil
}

func (c *Coordinator) surveyOwnCells(question Question) Survey {
	s := surveyor{Survey: newSurvey(), question: question, owners: ownersByName{}}
	name := c.host.Status().Name
	for more := true; more; {
		c.walking.Lock()
		asked := time.Now()
		c.locked(func() {
			if more = s.countSome(c.core, max(walkStep, time.Since(asked)/surveyShare)); !more {
				s.noteCells(c.core, name)
			}
		})
		c.walking.Unlock()
	}
	s.LargestOwners = s.owners.largest()
	return s.Survey
}

// A surveyor goes through the workers in steps, between which the coordinator works.
type surveyor struct {
	Survey
	question Question
	owners   ownersByName
	last     ledger.WorkerID
}

func (s *surveyor) countSome(c *Core, stepTime time.Duration) (more bool) {
	runners := slices.Collect(c.runners())
	for began := time.Now(); int(s.last) < c.ledger.WorkerCount() && len(s.question.Workers) == 0; {
		s.last++
		if at := slices.IndexFunc(runners, func(r *cellRunner) bool { return r.dispatcher.Attached(s.last) != nil }); at >= 0 {
			s.count(runners[at], runners[at].dispatcher.Attached(s.last))
		} else if w := c.ledger.WorkerAtHand(s.last); s.question.Owners && w != nil && c.runnerOf(c.ledger.CellOf(w)) != nil {
			s.count(c.runnerOf(c.ledger.CellOf(w)), w)
		}
		if s.last%workersAtOnce == 0 && time.Since(began) >= stepTime {
			return true
		}
	}
	return false
}

func (s *surveyor) count(r *cellRunner, w *ledger.Worker) {
	presence, _, attached := r.dispatcher.Presence(w.ID())
	switch {
	case !attached || s.question.Group != "" && s.question.Group != w.Group():
	case presence.Capacity.Slots > 0 && presence.Capacity.MemoryBytes < s.question.MemoryBytes:
		s.TooSmall++
	default:
		r.dispatcher.AddToFleet(&s.Fleet, w.ID())
	}
	if !s.question.Owners {
		return
	}
	owner := OwnerSurvey{Name: w.OwnerName(), Workers: w.OwnersWorkers(), Slots: presence.Capacity.Slots}
	if attached {
		owner.Connected++
	}
	if r.ledger.Standing(w) == ledger.Caught {
		owner.Caught++
	}
	s.owners.add(owner)
}

func (s *surveyor) noteCells(c *Core, holder string) {
	for cell, d := range c.Dispatchers() {
		surveyed := CellSurvey{Cell: cell, Holder: holder, Answered: true, Agents: d.Machines(), PostponedRechecks: d.PostponedRechecks()}
		if len(s.question.Workers) == 0 {
			surveyed.Load = d.Load()
		}
		s.Cells = append(s.Cells, surveyed)
		for _, id := range s.question.Workers {
			if presence, _, attached := d.Presence(id); attached {
				s.Presences[id] = presence
			}
		}
	}
}

type ownersByName map[string]OwnerSurvey

func (all ownersByName) add(more OwnerSurvey) {
	old := all[more.Name]
	more.Connected, more.Slots, more.Caught = old.Connected+more.Connected, old.Slots+more.Slots, old.Caught+more.Caught
	all[more.Name] = more
}

func (all ownersByName) largest() []OwnerSurvey {
	sorted := slices.SortedFunc(maps.Values(all), func(a, b OwnerSurvey) int {
		return cmp.Or(b.Slots-a.Slots, b.Workers-a.Workers, cmp.Compare(a.Name, b.Name))
	})
	return sorted[:min(len(sorted), surveyedOwners)]
}

// Load returns that of all cells together, with the time of the busiest.
func (s *Survey) Load() (all dispatch.Load) {
	busySlots := 0.0
	for _, cell := range s.Cells {
		load := cell.Load
		all.HasJobs, all.HasWorkLeft = all.HasJobs || load.HasJobs, all.HasWorkLeft || load.HasWorkLeft
		all.TimeShare, all.ShortOfVotes = max(all.TimeShare, load.TimeShare), all.ShortOfVotes || load.ShortOfVotes
		all.Slots, busySlots = all.Slots+load.Slots, busySlots+load.BusyShare*float64(load.Slots)
	}
	all.BusyShare = busySlots / float64(max(all.Slots, 1))
	return all
}

// PostponedRechecks returns the most that any cell has. Each owes a part of the same jobs.
func (s *Survey) PostponedRechecks() (most int) {
	for _, cell := range s.Cells {
		most = max(most, cell.PostponedRechecks)
	}
	return most
}
