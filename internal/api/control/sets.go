package control

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// setRules is the first version of the rules that has sets.
const setRules = 5

func parseSetKind(name client.SetKind) (schema.SetKind, error) {
	for number := range schema.SetKind_name {
		if kind := schema.SetKind(number); ledger.SetKindName(kind) == string(name) {
			return kind, nil
		}
	}
	return 0, refuse.Invalid(`kind is %.40q, but must be "study" or "sweep"`, name)
}

// OpenSet answers POST /sets.
func (s *Server) OpenSet(c *gate.Call, wanted client.NewSet) (any, error) {
	kind, badKind := parseSetKind(wanted.Kind)
	assurance, badAssurance := ParseAssurance(wanted.Assurance)
	settings := &schema.Settings{Name: wanted.Name, Labels: editSet(nil, wanted.Labels, nil)}
	if err := cmp.Or(badKind, badAssurance, checkSettings(settings), refuse.CheckText("key", wanted.Key), refuse.CheckText("group", wanted.Group)); err != nil {
		return nil, err
	}
	if wanted.Key == "" {
		return nil, refuse.Invalid("key is missing")
	}
	open := &schema.OpenSet{Set: &schema.Set{
		Id: coordinator.NewID(), Analyst: c.Account.Name, Kind: kind, Key: wanted.Key, Settings: settings, Group: wanted.Group, Assurance: assurance, Places: wanted.Places,
	}}
	for _, name := range wanted.Jobs {
		id, err := ledger.ParseJobName(name)
		if err != nil {
			return nil, refuse.Invalid("jobs has %.40q, which is no job's id", name)
		}
		open.Jobs = append(open.Jobs, id)
	}
	return s.jobs.Command(c, 0, &schema.Command{Op: &schema.Command_OpenSet{OpenSet: open}})
}

// maxParameters is as for labels, since every list of jobs carries them.
const maxParameters = maxListed

// addPlace puts an order in the set that its submission names, if any.
func (s *Server) addPlace(c *gate.Call, order *schema.Order, submission client.Submission) error {
	if submission.Set == "" {
		if submission.Place != "" || len(submission.Parameters) > 0 {
			return refuse.Invalid("only a job of a set has a place or parameters")
		}
		return nil
	}
	order.Place, order.Parameters = submission.Place, jobfile.Assignments(submission.Parameters)
	if order.Place == "" || len(order.Parameters) > maxParameters {
		return refuse.Invalid("a job of a set needs a place, and may have %d parameters", maxParameters)
	}
	for name, value := range submission.Parameters {
		if name == "" || strings.Contains(name, "=") {
			return refuse.Invalid("a parameter needs a name, without = in it")
		} else if err := refuse.CheckText("a parameter", name+"="+value); err != nil {
			return err
		}
	}
	order.Set, _ = ledger.ParseJobName(submission.Set)
	return cmp.Or(refuse.CheckText("place", order.Place), s.gate.Check(func(l *ledger.Ledger) error {
		set := l.Set(order.Set)
		if set == nil || set.Record().Analyst != c.Account.Name {
			return refuse.With(http.StatusNotFound, "you have no study or sweep %.40q", submission.Set)
		}
		if submission.Assurance == "" {
			order.Assurance = set.Record().Assurance
		}
		return nil
	}))
}

// FindSet prefers the caller's own, since anybody can share a set that has the same key.
func (s *Server) FindSet(c *gate.Call) (any, error) {
	kind, err := parseSetKind(client.SetKind(c.Parameter("kind")))
	if err != nil {
		return nil, err
	}
	key, word := c.Parameter("key"), ledger.SetKindName(kind)
	id, err := gate.Read(s.gate, func(l *ledger.Ledger) (uint64, error) {
		if l.RulesVersion() < setRules {
			return 0, refuse.With(http.StatusConflict, "the pool does not know of a %s yet: an operator must finish upgrading the coordinators", word)
		}
		var id uint64
		var sharers []string
		for _, set := range l.SetsByKey(kind, key) {
			if analyst := set.Record().Analyst; analyst == c.Account.Name {
				return set.ID(), nil
			} else if gate.MaySee(c.Account.Name, set) {
				id, sharers = set.ID(), append(sharers, analyst)
			}
		}
		if slices.Sort(sharers); len(sharers) > 1 {
			return 0, refuse.With(http.StatusConflict, "%s have each shared a %s %.80q with you: ask all but one to unshare theirs", strings.Join(sharers, " and "), word, key)
		}
		if id == 0 {
			return 0, refuse.With(http.StatusNotFound, "there is no %s %.80q: `tidepool job list` shows yours", word, key)
		}
		return id, nil
	})
	if err != nil {
		return nil, err
	}
	return s.jobs.AnswerJob(c, id)
}
