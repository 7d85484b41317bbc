package api

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/monitor"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// maxKinds bounds the versions and platforms that are told apart, since agents can claim any.
const maxKinds = 50

func (s *server) getFleet(*call) (any, error) { return s.readFleet() }

func (s *server) readFleet() (client.Fleet, error) {
	return s.fleet.get(s, "", func() (client.Fleet, error) {
		attached, standings := dispatch.NewFleet(), map[client.Standing]int{}
		enrolled, err := read(s, func(l *ledger.Ledger) (int, error) {
			for standing, workers := range l.Standings() {
				standings[client.Standing(standing)] = workers
			}
			return l.WorkerCount(), nil
		})
		if err == nil {
			err = s.node.WalkPresentWorkers(func(_ *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) { d.AddToFleet(&attached, w.ID()) })
		}
		return client.Fleet{
			Enrolled: enrolled, Connected: attached.Agents, Owners: attached.Owners, Slots: attached.Slots, Busy: attached.BusySlots,
			Standings: standings, Versions: monitor.Commonest(attached.Versions, maxKinds), Platforms: monitor.Commonest(attached.Platforms, maxKinds),
		}, err
	})
}

func viewWorker(l *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) client.Worker {
	presence, _, connected := d.Presence(w.ID())
	worker := client.Worker{
		ID: w.Number(), Key: hex.EncodeToString(w.PublicKey()), Name: w.Name(), Owner: w.OwnerName(), Group: w.Group(), Joined: timeOf(w.Joined()),
		Standing: client.Standing(l.Standing(w)), Vouched: w.Vouched(), Why: explainStanding(l, w),
		ConfirmedShards: w.ConfirmedShards(), DroppedLeases: w.DroppedLeases(), Slips: w.Slips(), Speed: w.Speed(),
		Connected: connected, Slots: presence.Capacity.Slots, Version: presence.Version, Platform: presence.Platform,
	}
	if u := w.Unconfirmed(); u != nil {
		worker.Unconfirmed = &client.Unconfirmed{Vouched: u.Vouched, Group: u.Group, Pardoned: u.Pardoned}
	}
	for _, v := range w.Verdicts() {
		worker.Verdicts = append(worker.Verdicts, client.Verdict{Job: ledger.JobName(v.Job), FirstShard: v.Start, Shards: 1 << v.Level, Time: timeOf(v.Time)})
	}
	return worker
}

func explainStanding(l *ledger.Ledger, w *ledger.Worker) string {
	switch standing := l.Standing(w); {
	case w.Unconfirmed().GetPardoned():
		return "its ban was lifted, but writes that the pool has lost may have banned it again: see `tidepool worker confirm`"
	case standing == ledger.Banned:
		return "an operator banned it"
	case w.Left():
		return "it has left the pool"
	case standing == ledger.Caught:
		return fmt.Sprintf("a quorum outvoted it, and it must get %d more known answers right before it votes again", w.Probation())
	}
	why := fmt.Sprintf("%d blocks in a row were confirmed, and trust needs %d", max(w.CurrentStreak(), 0), l.StreakNeeded(w))
	if penalty := l.OwnerPenalty(w); penalty > 0 {
		why += fmt.Sprintf(", raised until its owner's confirmed work has made up for its catches (%d)", penalty)
	}
	return why
}

func (s *server) listWorkers(c *call) (any, error) {
	after, size, err := c.paging("standing", "owner")
	if err != nil {
		return nil, err
	}
	last, err := read(s, func(l *ledger.Ledger) (ledger.WorkerID, error) {
		if w, _ := findWorker(l, after); w != nil {
			return w.ID(), nil
		} else if after != "" && after != "0" {
			return 0, invalid("after is %.40q, but must be a worker's id", after)
		}
		return 0, nil
	})
	if err != nil {
		return nil, err
	}
	standing, owner := ledger.Standing(c.parameter("standing")), c.parameter("owner")
	if !slices.Contains([]ledger.Standing{"", ledger.Novice, ledger.Trusted, ledger.Caught, ledger.Banned}, standing) {
		return nil, invalid("standing is %.40q, but must be novice, trusted, caught or banned", standing)
	}
	return s.workerPages.get(s, c.URL.RawQuery, func() (client.WorkerPage, error) {
		list := client.WorkerPage{Workers: []client.Worker{}}
		err := s.node.WalkWorkers(last, ledger.WorkerFilter{Owner: owner, Standing: standing}, func(l *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) bool {
			switch {
			case len(list.Workers) == size:
				list.Next = fmt.Sprint(list.Workers[size-1].ID)
			default:
				list.Workers = append(list.Workers, viewWorker(l, d, w))
			}
			return list.Next == ""
		})
		return list, err
	})
}

// keyOf returns the key that stands for a worker's id in a path, or nil.
func keyOf(name string) []byte {
	if key, err := hex.DecodeString(name); err == nil && len(key) == ed25519.PublicKeySize {
		return key
	}
	return nil
}

// findWorker takes a worker's number or its key.
func findWorker(l *ledger.Ledger, name string) (*ledger.Worker, error) {
	w := l.WorkerByKey(keyOf(name))
	if number, err := strconv.ParseUint(name, 10, 32); err == nil && w == nil {
		w = l.WorkerByNumber(uint32(number))
	}
	switch {
	case w != nil:
		return w, nil
	case l.Pool().ForgotWorkers:
		return nil, refuse(http.StatusNotFound, "there is no worker %.64q: if a restore has lost it, name it by its key, or find its new id with `tidepool worker list`", name)
	}
	return nil, refuse(http.StatusNotFound, "there is no worker %.64q", name)
}

// viewAbsent shows a machine that is known only by its key.
func viewAbsent(l *ledger.Ledger, key []byte) client.Worker {
	worker := client.Worker{Key: hex.EncodeToString(key), Standing: client.Novice, Why: "it has not joined"}
	if l.KeyBanned(key) {
		worker.Standing, worker.Why = client.Banned, "an operator banned its key, and it has not joined since"
	}
	return worker
}

func (s *server) getWorker(c *call) (any, error) {
	return readBoth(s, func(l *ledger.Ledger, d *dispatch.Dispatcher) (any, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if key := keyOf(c.PathValue("id")); err != nil && key != nil {
			return viewAbsent(l, key), nil
		} else if err != nil {
			return nil, err
		}
		if halted := l.Pool().Halted; halted != "" && !w.Banned() {
			return nil, fmt.Errorf("%w, and may have lost this machine's ban or catch: %s", ledger.ErrHalted, halted)
		}
		return viewWorker(l, d, w), nil
	})
}

// setBan bans on a PUT, and lifts the ban on a DELETE.
func (s *server) setBan(c *call) (any, error) {
	return s.changeWorker(c, func(l *ledger.Ledger) (*schema.Command, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if key := keyOf(c.PathValue("id")); err != nil && key != nil {
			return &schema.Command{Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: key, Banned: c.Method == http.MethodPut}}}, nil
		} else if err != nil {
			return nil, err
		}
		return &schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.ID()), Banned: c.Method == http.MethodPut}}}, nil
	})
}

func (s *server) setVouched(c *call) (any, error) {
	return s.changeWorker(c, func(l *ledger.Ledger) (*schema.Command, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if err != nil {
			return nil, err
		}
		return &schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(w.ID()), Vouched: c.Method == http.MethodPut}}}, nil
	})
}

func (s *server) changeWorker(c *call, change func(*ledger.Ledger) (*schema.Command, error)) (any, error) {
	command, err := read(s, change)
	if err == nil {
		_, err = s.do(c, command)
	}
	if err != nil {
		return nil, err
	}
	return s.getWorker(c)
}

// In a pool that has enrolled more than manyWorkers, an answer about all of them is reused for reuseFor.
// It takes the lock for each of them, so beyond twice as many that time grows with the pool.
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
	enrolled, err := read(s, func(l *ledger.Ledger) (int, error) { return l.WorkerCount(), nil })
	if err != nil || enrolled <= manyWorkers {
		return work()
	}
	r.mu.Lock()
	lasts := max(reuseFor, reuseFor*time.Duration(enrolled)/(2*manyWorkers))
	maps.DeleteFunc(r.kept, func(_ string, old keptAnswer[T]) bool { return time.Since(old.asked) > lasts })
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
