// Package recovery decides whether a staged restore, or copies of the coordinators' data folders, may become the pool.
//
// They may if that costs nothing which the operator has not given up. So every coordinator that any node
// knows of must either show that it has nothing newer, or be named as lost. A restore ends all rights, but copies keep
// theirs, so they go on only if every voter has a sound log, and all those are of one history. The package has no clock
// and no network: the caller says how to ask, and passes the operator's word on if [Survey.Check] lets it.
package recovery

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// ErrNoRestore means that the coordinator runs, and has nothing to confirm.
var ErrNoRestore = errors.New("does not wait for an operator")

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
	// replaced says that it is silent at an address which the restore or the copies have left.
	replaced bool
}

// A Survey is all that the pool's nodes know.
type Survey struct {
	// Findings start with the coordinator on whose host the operator is.
	Findings []Finding
	// Group is that coordinator's, and Epoch the latest that any node has been in.
	Group, Epoch uint64
	// Staged says that it holds a restore, which must be confirmed.
	Staged bool

	lost    []string
	callers []string
	epochs  []uint64
}

// Take asks the coordinator with the restore or a copy, and then all that any answer tells of. lost has names or addresses.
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
		if s.Findings = append(s.Findings, findings...); !s.Findings[0].answer.WaitsForOperator() {
			break
		}
	}
	s.Group, s.Staged = s.Findings[0].answer.Group, s.Findings[0].answer.Staged
	for _, f := range s.Findings {
		s.epochs = append(s.epochs, f.answer.Epoch)
		for name, memory := range f.answer.Callers {
			if s.callers = append(s.callers, name); !slices.Contains(lost, name) {
				s.epochs = append(s.epochs, memory.Epoch)
			}
		}
	}
	s.Epoch = slices.Max(s.epochs)
	return s
}

func (s Survey) find(host Host, ask func(Host) (Holding, error)) Finding {
	f := Finding{Host: host, Lost: slices.ContainsFunc(s.lost, host.goesBy)}
	answer, err := ask(host)
	if err != nil {
		f.silent, f.Holds = true, fmt.Sprintf("does not answer (%v)", cause(err))
		f.replaced = len(s.Findings) > 0 && s.Findings[0].replaces(host)
		f.Lost = f.Lost || f.replaced
		return f
	}
	f.answer, f.Holds = answer, describe(answer.Holding)
	return f
}

// replaces reports that the operator has given the host up with the restore itself, or by starting its copy at another address.
func (f Finding) replaces(host Host) bool {
	if now, votes := f.answer.Voters[host.Name]; !f.answer.Staged {
		return votes && now != host.Address && f.answer.Members[host.Name] == host.Address
	}
	return f.answer.Replaces && f.answer.Members[host.Name] != host.Address
}

func (h Host) goesBy(word string) bool { return word == h.Address || word == h.Name && word != "" }

func cause(err error) error {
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
	case h.WentBack:
		return fmt.Sprintf("holds a copy with %d log entries, and has had later ones", h.Applied)
	case h.Standing == replica.Copied:
		return fmt.Sprintf("holds a copy of a pool's data, with %d log entries", h.Applied)
	case h.Standing == replica.Unfit:
		return "holds a pool's data that is damaged or old"
	}
	return fmt.Sprintf("holds a pool's data, with %d log entries", h.Applied)
}

// unasked returns the coordinators that the answers tell of, and that have no finding yet.
func (s Survey) unasked() (hosts []Host) {
	var bare []Host
	for _, f := range s.Findings {
		for _, list := range append(slices.Clip(f.answer.Former), f.answer.Members, f.answer.Voters) {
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

// Surveyed returns what a restore replaces.
func (s Survey) Surveyed() replica.Surveyed {
	surveyed := replica.Surveyed{Epochs: slices.DeleteFunc(slices.Clone(s.epochs), func(epoch uint64) bool { return epoch == 0 })}
	for _, f := range s.Findings {
		surveyed.Addresses = append(surveyed.Addresses, f.Address)
	}
	return surveyed
}

// Voters returns the coordinators that have a sound disk of the group, or a copy of one, and so go on together. A copy that is
// known to lack later writes is never among them: those may have taken rights away, which only a restore makes up for.
func (s Survey) Voters() (voters []Finding) {
	return slices.DeleteFunc(slices.Clone(s.Findings), func(f Finding) bool { return !s.goesOn(f) })
}

func (s Survey) goesOn(f Finding) bool {
	mayReviveRights := f.answer.WentBack && !s.Staged
	sound := f.answer.Standing == replica.Fit || f.IsCopy() && !mayReviveRights
	return sound && f.answer.Votes && f.answer.Group == s.Group && s.Findings[0].answer.Voters[f.Name] == f.Address
}

// IsCopy reports that the coordinator waits for [replica.Node.GoOnFromCopies].
func (f Finding) IsCopy() bool { return f.answer.Standing == replica.Copied }

// mayHaveMore reports that going on could lose writes which the coordinator holds, or has held.
func (s Survey) mayHaveMore(f Finding) bool {
	switch _, hadVote := s.Findings[0].answer.Voters[f.Name]; {
	case f.silent:
		return true
	case s.Staged: // the restore has answered for the disks that were emptied
		return f.answer.Standing != replica.Blank && f.answer.Group != s.Group
	case s.goesOn(f):
		return false
	default:
		return hadVote || f.answer.Standing != replica.Blank
	}
}

// AwaitsAnswer reports whether a coordinator is silent, and may just be starting.
// Copies wait even for one that is named as lost, since its answer can show that they are old.
func (s Survey) AwaitsAnswer() bool {
	isAwaited := func(f Finding) bool { return f.silent && !f.replaced && (!f.Lost || !s.Staged) }
	return s.Findings[0].silent || slices.ContainsFunc(s.Findings, isAwaited)
}

// Check says why the restore or the copies may not become the pool, if so.
func (s Survey) Check() error {
	own, voters := s.Findings[0], s.Voters()
	areMost := func(some []Finding) bool { return 2*len(some) > len(own.answer.Voters) }
	switch {
	case own.silent:
		return fmt.Errorf("%s %s: start it first", own.Name, own.Holds)
	case !own.answer.WaitsForOperator():
		return fmt.Errorf("%s %w: it %s. Run this on a host that has a restore or a copy", own.Name, ErrNoRestore, own.Holds)
	case !s.Staged && areMost(slices.DeleteFunc(slices.Clone(voters), Finding.IsCopy)):
		return fmt.Errorf("%s %w: most coordinators have their own disks, and it catches up from them", own.Name, ErrNoRestore)
	}
	for _, word := range s.lost {
		if !slices.Contains(s.callers, word) && !slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.goesBy(word) }) {
			return fmt.Errorf("no node knows of a coordinator %.80q, which --lost names", word)
		}
	}
	var obstacles, words []string
	for _, f := range s.Findings {
		switch {
		case f.answer.Serving:
			return fmt.Errorf("%s %s. If that is the pool, move the data folder of %s away, so that it rejoins. Otherwise stop it first", f.Host, f.Holds, own.Name)
		case s.mayHaveMore(f) && !f.Lost:
			obstacles, words = append(obstacles, fmt.Sprint(f.Host, " ", f.Holds)), append(words, s.wordFor(f.Host))
		}
	}
	const newest = "Start them on their newest data folders, or restore the pool from the newest that you have"
	giveUp := "To give up whatever they hold, add --lost " + strings.Join(slices.Concat(s.lost, words), ",")
	ahead, forked := slices.IndexFunc(s.Findings, s.showsVotersOld), slices.IndexFunc(s.Findings, s.showsAFork)
	switch found := strings.Join(obstacles, "; "); {
	case s.Staged && found != "":
		return fmt.Errorf("the pool may have newer data than this restore: %s. Restore from their data folders too, or start them on empty ones. %s", found, giveUp)
	case !s.Staged && !s.allVotersGoOn():
		return fmt.Errorf("%s. Copies go on only if every coordinator that votes has a sound data folder, since its last write may have ended a token. %s", s.unsound(), newest)
	case !s.Staged && ahead >= 0:
		f := s.Findings[ahead]
		return fmt.Errorf("the other data folders lack writes that %s has had, which may have ended a token. It %s. %s", f.Host, f.Holds, newest)
	case !s.Staged && forked >= 0:
		return fmt.Errorf("%s has gone on from an earlier time than another of the data folders, and each may have ended a token. %s", s.Findings[forked].Host, newest)
	case found != "":
		return fmt.Errorf("the pool may have had newer data than these copies: %s. Start them on their newest data folders, or restore from those. %s", found, giveUp)
	}
	return nil
}

// allVotersGoOn reports that every coordinator with a vote, by any of the copies, has shown a sound log. No word gives one up, since it may be the
// only one to have had a revocation. A silent one may just be starting, and a tally cannot tell an old tail of this history from the end of another.
func (s Survey) allVotersGoOn() bool {
	voters := s.Voters()
	for _, f := range append(slices.Clone(voters), s.Findings[0]) {
		for name := range f.answer.Voters {
			if !slices.ContainsFunc(voters, func(voter Finding) bool { return voter.Name == name }) {
				return false
			}
		}
	}
	return len(voters) > 0
}

// showsVotersOld reports that the coordinator's log has reached further than that of any which would go on. Their own tallies
// may not show that, since those can have gone back with them. No word gives such writes up, for they may have taken rights away.
func (s Survey) showsVotersOld(f Finding) bool {
	return !slices.ContainsFunc(s.Voters(), func(voter Finding) bool { return !f.passes(voter) })
}

func (f Finding) passes(other Finding) bool {
	return f.answer.Has.Passes(other.answer.Has) || f.answer.Had.Passes(other.answer.Has)
}

// showsAFork reports that the coordinator has committed other entries than one which would go on. The longer log then does not hold all of the shorter.
func (s Survey) showsAFork(f Finding) bool {
	forks := func(voter Finding) bool { return f.answer.History.ForksFrom(voter.answer.History) }
	return f.answer.Group == s.Group && slices.ContainsFunc(s.Voters(), forks)
}

// Released returns the copies that get the operator's word, once [Survey.Check] has passed. The others rejoin.
//
// Copies that were taken at different moments may have forgotten what they promised. So a majority of shorter logs could elect one of themselves,
// and drop a write that only the longest still has. Fewer than a majority of those therefore go on, and each leader needs the vote of a longest log.
// The choice is the same on every host, and after some have had the word.
func (s Survey) Released() (copies []Finding) {
	voters := s.Voters()
	slices.SortFunc(voters, func(a, b Finding) int { return strings.Compare(a.Name, b.Name) })
	isShort := func(voter Finding) bool {
		return !s.Staged && slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.passes(voter) })
	}
	room := len(voters) / 2
	for _, voter := range voters {
		if isShort(voter) && !voter.IsCopy() {
			room--
		}
	}
	for _, voter := range voters {
		switch {
		case !voter.IsCopy():
		case !isShort(voter):
			copies = append(copies, voter)
		case room > 0:
			copies, room = append(copies, voter), room-1
		}
	}
	return copies
}

// unsound says what the coordinators hold that cannot go on.
func (s Survey) unsound() string {
	var found []string
	for _, f := range s.Findings {
		if !s.goesOn(f) {
			found = append(found, fmt.Sprint(f.Host, " ", f.Holds))
		}
	}
	return strings.Join(found, "; ")
}

// wordFor returns the host's name, unless it has none, or has had it at another address too.
func (s Survey) wordFor(host Host) string {
	if host.Name == "" || slices.ContainsFunc(s.Findings, func(f Finding) bool { return f.Name == host.Name && f.Host != host }) {
		return host.Address
	}
	return host.Name
}
