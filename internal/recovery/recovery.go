// Package recovery decides whether a staged restore may become the pool.
//
// It may if that costs nothing which the operator has not given up. So every coordinator that any
// node knows of must either answer that it is empty, or be named as lost. The package has no clock
// and no network: the caller says how to ask, and confirms the restore if [Survey.Check] lets it.
package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// ErrNoRestore means that the coordinator runs, and has nothing to confirm.
var ErrNoRestore = errors.New("holds no restore that waits")

var errEarlierRelease = errors.New("it runs an earlier release: upgrade it")

// A Host is a coordinator at one address. Its name is empty if only a gateway or a keeper knows of it.
type Host struct {
	Name    string `json:"name,omitempty"`
	Address string `json:"address"`
}

func (h Host) String() string { return strings.TrimPrefix(h.Name+" at "+h.Address, " at ") }

// A Holding is a coordinator's answer.
type Holding struct {
	replica.Holding
	// Callers are what the gateways and keepers that have called it know, by name.
	Callers map[string]peer.Memory
}

// A Finding is what one coordinator holds.
type Finding struct {
	Host
	// Holds says so in words.
	Holds string `json:"holds"`
	// Lost says that the operator has given that up.
	Lost bool `json:"lost,omitempty"`

	answer Holding
	silent bool
	// earlier says that it runs an earlier release. That would join the restored pool, and could lead it into an epoch that no node takes.
	earlier bool
}

// A Survey is all that the pool's nodes know.
type Survey struct {
	// Findings start with the coordinator that has the restore.
	Findings []Finding
	// Group is the restore's, and Epoch the latest that any node has been in.
	Group, Epoch uint64

	lost    []string
	callers []string
}

// Take asks the coordinator with the restore, and then all that any answer tells of. lost has names or addresses.
// What a gateway or a keeper among those tells is ignored, since it may be a thief's. ask is called concurrently.
func Take(own Host, lost []string, ask func(Host) (Holding, error)) Survey {
	s := Survey{lost: lost}
	for next := []Host{own}; len(next) > 0; next = s.unasked() {
		findings := make([]Finding, len(next))
		var asking sync.WaitGroup
		for i, host := range next {
			asking.Go(func() { findings[i] = s.find(host, ask) })
		}
		asking.Wait()
		if s.Findings = append(s.Findings, findings...); !s.Findings[0].answer.Staged {
			break
		}
	}
	s.Group = s.Findings[0].answer.Group
	for _, f := range s.Findings {
		s.Epoch = max(s.Epoch, f.answer.Epoch)
		for name, memory := range f.answer.Callers {
			if s.callers = append(s.callers, name); !slices.Contains(lost, name) {
				s.Epoch = max(s.Epoch, memory.Epoch)
			}
		}
	}
	return s
}

func (s Survey) find(host Host, ask func(Host) (Holding, error)) Finding {
	f := Finding{Host: host, Lost: slices.ContainsFunc(s.lost, host.goesBy)}
	answer, err := ask(host)
	if err != nil {
		f.silent, f.Holds = true, fmt.Sprintf("does not answer (%v)", cause(err))
		f.earlier = errors.Is(cause(err), errEarlierRelease)
		f.Lost = f.Lost || len(s.Findings) > 0 && s.Findings[0].replaces(host)
		return f
	}
	f.answer, f.Holds = answer, describe(answer.Holding)
	return f
}

// replaces reports that the operator has given the host up with the restore itself.
func (f Finding) replaces(host Host) bool {
	return f.answer.Replaces && f.answer.Members[host.Name] != host.Address
}

func (h Host) goesBy(word string) bool { return word == h.Address || word == h.Name && word != "" }

func cause(err error) error {
	if refusal, ok := errors.AsType[peer.Refusal](err); ok && refusal.Status == http.StatusNotFound {
		return errEarlierRelease
	}
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	return err
}

func describe(h replica.Holding) string {
	switch {
	case h.Standing == replica.Blank:
		return "is empty"
	case h.Serving:
		return "leads a pool that is at work"
	case h.Staged:
		return fmt.Sprintf("holds a restore, with %d log entries", h.Applied)
	case h.Standing == replica.Unfit:
		return "holds a pool's data that is damaged or old"
	}
	return fmt.Sprintf("holds a pool's data, with %d log entries", h.Applied)
}

// unasked returns the coordinators that the answers tell of, and that have no finding yet.
func (s Survey) unasked() (hosts []Host) {
	var bare []Host
	for _, f := range s.Findings {
		for _, list := range append(slices.Clip(f.answer.Former), f.answer.Members) {
			for name, address := range list {
				hosts = append(hosts, Host{name, address})
			}
		}
		for name, memory := range f.answer.Callers {
			for _, address := range memory.Coordinators {
				if !slices.Contains(s.lost, name) {
					bare = append(bare, Host{Address: address})
				}
			}
		}
	}
	hosts = slices.DeleteFunc(hosts, func(h Host) bool { return slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.Host == h }) })
	if len(hosts) == 0 { // last, since one of the others may know their names
		hosts = slices.DeleteFunc(bare, func(h Host) bool {
			return slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.Address == h.Address })
		})
	}
	slices.SortFunc(hosts, func(a, b Host) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(hosts)
}

// Seats returns the names and addresses of all that were asked.
func (s Survey) Seats() (seats []replica.Seat) {
	for _, f := range s.Findings {
		seats = append(seats, replica.Seat{Name: f.Name, Address: f.Address})
	}
	return seats
}

// AwaitsAnswer reports whether a coordinator is silent, and may just be starting.
func (s Survey) AwaitsAnswer() bool {
	return s.Findings[0].silent || slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.silent && !f.Lost })
}

// Check says why the restore may not be confirmed, if so.
func (s Survey) Check() error {
	own := s.Findings[0]
	switch {
	case own.silent:
		return fmt.Errorf("%s %s: start it first", own.Name, own.Holds)
	case !own.answer.Staged:
		return fmt.Errorf("%s %w, but %s", own.Name, ErrNoRestore, own.Holds)
	}
	for _, word := range s.lost {
		if !slices.Contains(s.callers, word) && !slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.goesBy(word) }) {
			return fmt.Errorf("no node knows of a coordinator %.80q, which --lost names", word)
		}
	}
	var obstacles, words []string
	for _, f := range s.Findings[1:] {
		switch {
		case f.answer.Serving:
			return fmt.Errorf("%s %s. If that is the pool, move the data folder of %s away, so that it rejoins. Otherwise stop it first", f.Host, f.Holds, own.Name)
		case f.earlier:
			return fmt.Errorf("%s runs an earlier release, which cannot take part in a restore: upgrade it, and start it again", f.Host)
		case f.Lost || !f.silent && (f.answer.Standing == replica.Blank || f.answer.Group == s.Group):
		default:
			obstacles, words = append(obstacles, fmt.Sprint(f.Host, " ", f.Holds)), append(words, s.wordFor(f.Host))
		}
	}
	if len(obstacles) == 0 {
		return nil
	}
	return fmt.Errorf("the pool may have newer data than this restore: %s. Restore from their data folders too, or start them on empty ones. "+
		"To give up whatever they hold, add --lost %s", strings.Join(obstacles, "; "), strings.Join(slices.Concat(s.lost, words), ","))
}

// wordFor returns the host's name, unless it has none, or has had it at another address too.
func (s Survey) wordFor(host Host) string {
	if host.Name == "" || slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.Name == host.Name && f.Host != host }) {
		return host.Address
	}
	return host.Name
}
