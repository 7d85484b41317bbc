package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func parseSetKind(name client.SetKind) (schema.SetKind, error) {
	for number := range schema.SetKind_name {
		if kind := schema.SetKind(number); ledger.SetKindName(kind) == string(name) {
			return kind, nil
		}
	}
	return 0, invalid(`kind is %.40q, but must be "study" or "sweep"`, name)
}

func (s *server) openSet(c *call, wanted client.NewSet) (any, error) {
	kind, badKind := parseSetKind(wanted.Kind)
	assurance, badAssurance := parseAssurance(wanted.Assurance)
	shards, badShards := c.number("shards", ledger.MaxSetJobs*contract.MaxShards)
	settings := &schema.Settings{Name: wanted.Name, Labels: editSet(nil, wanted.Labels, nil)}
	if err := cmp.Or(badKind, badAssurance, badShards, checkSettings(settings), checkText("key", wanted.Key), checkGroupName(wanted.Group)); err != nil {
		return nil, err
	}
	if wanted.Key == "" {
		return nil, invalid("key is missing")
	}
	open := &schema.OpenSet{Set: &schema.Set{
		Id: coordinator.NewID(), Analyst: c.account.Name, Kind: kind, Key: wanted.Key, Settings: settings, Group: wanted.Group, Assurance: assurance, Places: wanted.Places,
	}}
	for _, name := range wanted.Jobs {
		id, err := ledger.ParseJobName(name)
		if err != nil {
			return nil, invalid("jobs has %.40q, which is no job's id", name)
		}
		open.Jobs = append(open.Jobs, id)
	}
	open.Set.Shards = uint64(shards)
	err := s.check(func(l *ledger.Ledger) error { return s.checkRoomForSet(l, open.Set) })
	if err != nil {
		return nil, err
	}
	return s.command(c, 0, &schema.Command{Op: &schema.Command_OpenSet{OpenSet: open}})
}

// maxEmptySets bounds an analyst's sets that have no job, as the limit on unfinished jobs does the others.
const maxEmptySets = maxOpenJobs

// checkRoomForSet holds the sets that have no job to their analyst's quota. One that exists can always be run again.
func (s *server) checkRoomForSet(l *ledger.Ledger, wanted *schema.Set) error {
	if slices.ContainsFunc(l.SetsByKey(wanted.Kind, wanted.Key), func(set *ledger.Set) bool { return set.Record().Analyst == wanted.Analyst }) {
		return nil
	}
	empty := l.EmptySetsOf(wanted.Analyst)
	if empty.Count >= maxEmptySets {
		return refuse(http.StatusConflict, "you have %d studies and sweeps with no job, and %d is the limit: `tidepool job list` shows them, and `tidepool job delete` removes one", empty.Count, maxEmptySets)
	}
	return s.checkEmptySetsMayGrow(l, wanted.Analyst, wanted.SizeVT())
}

func (s *server) checkEmptySetsMayGrow(l *ledger.Ledger, analyst string, bytes int) error {
	return s.checkStorage(l, analyst, "your studies and sweeps that have no job", uint64(l.EmptySetsOf(analyst).Bytes+bytes))
}

// checkRoomForLabels is [server.checkRoomForSet] for labels that come later.
func (s *server) checkRoomForLabels(id uint64, labels []string) error {
	return s.check(func(l *ledger.Ledger) error {
		set := l.Set(id)
		if set == nil || len(set.Jobs()) > 0 {
			return nil
		}
		more := len(strings.Join(labels, "")) - len(strings.Join(set.Record().Settings.Labels, ""))
		if more <= 0 {
			return nil
		}
		return s.checkEmptySetsMayGrow(l, set.Record().Analyst, more)
	})
}

// maxParameters is as for labels, since every list of jobs carries them.
const maxParameters = maxListed

// addPlace puts an order in the set that its submission names, if any.
func (s *server) addPlace(c *call, order *schema.Order, submission client.Submission) error {
	if submission.Set == "" {
		if submission.Place != "" || len(submission.Parameters) > 0 {
			return invalid("only a job of a set has a place or parameters")
		}
		return nil
	}
	order.Place, order.Parameters = submission.Place, jobfile.Assignments(submission.Parameters)
	if order.Place == "" {
		return invalid("a job of a set needs a place")
	}
	order.Set, _ = ledger.ParseJobName(submission.Set)
	return cmp.Or(checkParameters(submission.Parameters), checkText("place", order.Place), s.check(func(l *ledger.Ledger) error {
		set := l.Set(order.Set)
		if set == nil || set.Record().Analyst != c.account.Name {
			return refuse(http.StatusNotFound, "you have no study or sweep %.40q", submission.Set)
		}
		if submission.Assurance == "" {
			order.Assurance = set.Record().Assurance
		}
		return nil
	}))
}

func checkParameters(parameters map[string]string) error {
	if len(parameters) > maxParameters {
		return invalid("a job may have %d parameters", maxParameters)
	}
	for name, value := range parameters {
		if name == "" || strings.Contains(name, "=") {
			return invalid("a parameter needs a name, without = in it")
		} else if err := checkText("a parameter", name+"="+value); err != nil {
			return err
		}
	}
	return nil
}

// viewParameters shows both values if the labels of a sweep from before there were sets gave a name two.
func viewParameters(order *schema.Order) map[string]string {
	parameters := map[string]string{}
	for _, assignment := range order.Parameters {
		name, value, _ := strings.Cut(assignment, "=")
		if other, taken := parameters[name]; taken {
			value = other + " or " + value
		}
		parameters[name] = value
	}
	return parameters
}

// findSet prefers the caller's own, since anybody can share a set that has the same key.
func (s *server) findSet(c *call) (any, error) {
	kind, err := parseSetKind(client.SetKind(c.parameter("kind")))
	if err != nil {
		return nil, err
	}
	key, word := c.parameter("key"), ledger.SetKindName(kind)
	id, err := read(s, func(l *ledger.Ledger) (uint64, error) {
		var id uint64
		var sharers []string
		for _, set := range l.SetsByKey(kind, key) {
			if analyst := set.Record().Analyst; analyst == c.account.Name {
				return set.ID(), nil
			} else if maySee(c.account.Name, set) {
				id, sharers = set.ID(), append(sharers, analyst)
			}
		}
		if slices.Sort(sharers); len(sharers) > 1 {
			return 0, refuse(http.StatusConflict, "%s have each shared a %s %.80q with you: ask all but one to unshare theirs", strings.Join(sharers, " and "), word, key)
		}
		if id == 0 {
			return 0, refuse(http.StatusNotFound, "there is no %s %.80q: `tidepool job list` shows yours", word, key)
		}
		return id, nil
	})
	if err != nil {
		return nil, err
	}
	return s.answerJob(c, id)
}

// mayReadWhole reports whether an analyst has the set itself, with its name and its report.
func mayReadWhole(analyst string, set *ledger.Set) bool {
	return set != nil && (set.Record().Analyst == analyst || slices.Contains(set.Record().Settings.SharedWith, analyst))
}

// maySee is also true of one who has only some of its jobs. They are shown nothing but those.
func maySee(analyst string, set *ledger.Set) bool {
	return mayReadWhole(analyst, set) || set != nil && set.ShowsAnyTo(analyst)
}

func (s *server) stopSet(c *call, id uint64, stop client.Stop) (any, error) {
	request := &schema.StopSet{Set: id, Seed: coordinator.NewID()}
	var release func()
	err := s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		set := l.Set(id)
		if set == nil {
			return noSuchJob(ledger.JobName(id))
		}
		for _, j := range set.Jobs() {
			if j.Unfinished() {
				request.Jobs = append(request.Jobs, &schema.Stop{Job: j.ID(), Searched: d.SearchedThrough(j.ID()), Slots: uint32(d.Slots(j.ID()))})
			}
		}
		cuts, shards, err := l.ChooseStop(set, stop.Shards)
		if request.Shards = shards; err != nil {
			return err
		}
		var reruns room.Request
		for _, cut := range cuts {
			if cut.Rerun == nil {
				continue
			}
			if err := checkMayReadFiles(l, c.account.Name, cut.Rerun.Order().KeptBy...); err != nil {
				return err
			}
			if !cut.Rerun.Unfinished() {
				terms := *cut.Rerun.Contract()
				terms.Shards = cut.Shards
				reruns.Add(l.NeedOfNew(&terms, cut.Rerun.Order()))
			}
		}
		if reruns.Jobs > 0 {
			release, err = s.bookJobs(l, c.account.Name, reruns)
		}
		return err
	})
	if release != nil {
		defer release()
	}
	if err != nil {
		return nil, err
	}
	return s.command(c, id, &schema.Command{Op: &schema.Command_StopSet{StopSet: request}})
}
