package operator

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// addPresences says which of the workers are connected, and what each has told its cell.
func (s *Server) addPresences(ids []ledger.WorkerID, workers []client.Worker) error {
	if len(ids) == 0 {
		return nil
	}
	survey, err := s.node.Survey(coordinator.Question{Workers: ids})
	for i, id := range ids {
		if presence, connected := survey.Presences[id]; connected {
			w := &workers[i]
			w.Connected, w.Slots, w.Version, w.Platform = true, presence.Capacity.Slots, presence.Version, presence.Platform
		}
	}
	return err
}

func viewWorker(l *ledger.Ledger, w *ledger.Worker) client.Worker {
	worker := client.Worker{
		ID: w.Number(), Key: hex.EncodeToString(w.PublicKey()), Name: w.Name(), Owner: w.OwnerName(), Group: w.Group(), Joined: show.Time(w.Joined()),
		Standing: client.Standing(l.Standing(w)), Vouched: w.Vouched(), Why: explainStanding(l, w),
		ConfirmedShards: w.ConfirmedShards(), DroppedLeases: w.DroppedLeases(), Slips: w.Slips(), Speed: w.Speed(),
	}
	for _, v := range w.Verdicts() {
		worker.Verdicts = append(worker.Verdicts, client.Verdict{Job: ledger.JobName(v.Job), FirstShard: v.Start, Shards: 1 << v.Level, Time: show.Time(v.Time)})
	}
	return worker
}

func explainStanding(l *ledger.Ledger, w *ledger.Worker) string {
	switch standing := l.Standing(w); {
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

// ListWorkers answers GET /workers.
func (s *Server) ListWorkers(c *gate.Call) (any, error) {
	after, size, err := c.Paging()
	if err != nil {
		return nil, err
	}
	last, err := gate.Read(s.gate, func(l *ledger.Ledger) (ledger.WorkerID, error) {
		if w, _ := findWorker(l, after); w != nil {
			return w.ID(), nil
		} else if after != "" && after != "0" {
			return 0, refuse.Invalid("after is %.40q, but must be a worker's id", after)
		}
		return 0, nil
	})
	if err != nil {
		return nil, err
	}
	standing, owner := ledger.Standing(c.Parameter("standing")), c.Parameter("owner")
	if !slices.Contains([]ledger.Standing{"", ledger.Novice, ledger.Trusted, ledger.Caught, ledger.Banned}, standing) {
		return nil, refuse.Invalid("standing is %.40q, but must be novice, trusted, caught or banned", standing)
	}
	return s.workerPages.get(s, c.URL.RawQuery, func() (client.WorkerPage, error) {
		list := client.WorkerPage{Workers: []client.Worker{}}
		var ids []ledger.WorkerID
		err := s.node.WalkWorkers(last, ledger.WorkerFilter{Owner: owner, Standing: standing}, func(l *ledger.Ledger, _ *dispatch.Dispatcher, w *ledger.Worker) bool {
			switch {
			case len(list.Workers) == size:
				list.Next = fmt.Sprint(list.Workers[size-1].ID)
			default:
				list.Workers, ids = append(list.Workers, viewWorker(l, w)), append(ids, w.ID())
			}
			return list.Next == ""
		})
		return list, cmp.Or(err, s.addPresences(ids, list.Workers))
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
		return nil, refuse.With(http.StatusNotFound, "there is no worker %.64q: if a restore has lost it, name it by its key, or find its new id with `tidepool worker list`", name)
	}
	return nil, refuse.With(http.StatusNotFound, "there is no worker %.64q", name)
}

// viewAbsent shows a machine that is known only by its key.
func viewAbsent(l *ledger.Ledger, key []byte) client.Worker {
	worker := client.Worker{Key: hex.EncodeToString(key), Standing: client.Novice, Why: "it has not joined"}
	if l.KeyBanned(key) {
		worker.Standing, worker.Why = client.Banned, "an operator banned its key, and it has not joined since"
	}
	return worker
}

// GetWorker answers GET /workers/{id}.
func (s *Server) GetWorker(c *gate.Call) (any, error) {
	var ids []ledger.WorkerID
	found, err := gate.Read(s.gate, func(l *ledger.Ledger) ([]client.Worker, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if key := keyOf(c.PathValue("id")); err != nil && key != nil {
			return []client.Worker{viewAbsent(l, key)}, nil
		} else if err != nil {
			return nil, err
		}
		if halted := l.Pool().Halted; halted != "" && !w.Banned() {
			return nil, fmt.Errorf("%w, and may have lost this machine's ban or catch: %s", ledger.ErrHalted, halted)
		}
		ids = append(ids, w.ID())
		return []client.Worker{viewWorker(l, w)}, nil
	})
	if err := cmp.Or(err, s.addPresences(ids, found)); err != nil {
		return nil, err
	}
	return found[0], nil
}

// SetBan bans on a PUT, and lifts the ban on a DELETE.
func (s *Server) SetBan(c *gate.Call) (any, error) {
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

// SetVouched answers PUT /workers/{id}/vouch and DELETE /workers/{id}/vouch.
func (s *Server) SetVouched(c *gate.Call) (any, error) {
	return s.changeWorker(c, func(l *ledger.Ledger) (*schema.Command, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if err != nil {
			return nil, err
		}
		return &schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(w.ID()), Vouched: c.Method == http.MethodPut}}}, nil
	})
}

func (s *Server) changeWorker(c *gate.Call, change func(*ledger.Ledger) (*schema.Command, error)) (any, error) {
	command, err := gate.Read(s.gate, change)
	if err == nil {
		_, err = c.Do(command)
	}
	if err != nil {
		return nil, err
	}
	return s.GetWorker(c)
}
