package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Up to release 0.5.0 a sweep was only jobs with labels: sweep:ID, variant:3/50, and NAME=VALUE for each parameter.

// migrateSweeps makes a set of each sweep that version 4 stored.
func (l *Ledger) migrateSweeps() {
	for _, j := range l.jobs {
		l.gatherByLabels(j)
	}
}

// brokeOff reports whether release 0.5.0 never submitted a sweep's last variant. It gave each a key, which even a deleted job keeps.
func (book *jobBook) brokeOff(s *Set) bool {
	wasSubmitted := func(variant uint32) bool {
		return book.JobByKey(s.record.Analyst, fmt.Sprintf("sweep:%s:%d", s.record.Key, variant)) != nil
	}
	return len(s.places) < int(s.record.Places) && wasSubmitted(1) && !wasSubmitted(s.record.Places)
}

// A labelledVariant is what a job's labels say of its sweep.
type labelledVariant struct {
	key, place string
	places     uint32
	parameters []string
}

func readVariant(labels []string) (v labelledVariant, found bool) {
	for _, label := range labels {
		if strings.Contains(label, "=") {
			v.parameters = append(v.parameters, label)
		} else if id, names := strings.CutPrefix(label, "sweep:"); names {
			v.key = id
		} else if numbers, names := strings.CutPrefix(label, "variant:"); names {
			number, total, _ := strings.Cut(numbers, "/")
			if smallNumber(number) > 0 && smallNumber(total) > 0 { // or it is a label of the analyst's own
				v.place, v.places = number, smallNumber(total)
			}
		}
	}
	return v, v.key != "" && v.place != ""
}

// placedByLabels returns the order as if it named its place, if its labels name one in a sweep that exists.
func (book *jobBook) placedByLabels(submit *schema.Submit) *schema.Order {
	v, found := readVariant(submit.Settings.GetLabels())
	if !found || submit.Order.GetSet() != 0 || submit.Order.GetExtends() != 0 || book.RulesVersion() < termsRules {
		return submit.Order
	}
	s := book.setByKey(submit.Order.GetAnalyst(), schema.SetKind_SET_KIND_SWEEP, v.key)
	if s == nil {
		return submit.Order
	}
	order := submit.Order.CloneVT()
	order.Set, order.Place, order.Parameters = s.ID(), v.place, v.parameters
	return order
}

// gatherByLabels puts a job of no set into the sweep that its labels name, if they name one.
func (book *jobBook) gatherByLabels(j *Job) {
	order := j.record.Order
	v, found := readVariant(j.record.Settings.Labels)
	if order.Set != 0 || !found {
		return
	}
	s := book.setByKey(order.Analyst, schema.SetKind_SET_KIND_SWEEP, v.key)
	if s == nil {
		id := book.freeIDAfter(j.ID())
		book.indexSet(&schema.Set{
			Id: id, Analyst: order.Analyst, Kind: schema.SetKind_SET_KIND_SWEEP, Key: v.key, Group: order.Group, Assurance: order.Assurance,
			Settings: &schema.Settings{Name: j.record.Settings.Name, Labels: []string{"sweep:" + v.key}}, Places: v.places, Submitted: j.Submitted(),
			MoreToCome: book.RulesVersion() >= termsRules,
		})
		if s = book.Set(id); book.RulesVersion() >= termsRules {
			s.record.Began = j.LogIndex()
		}
	}
	if len(s.jobs) >= book.mostSetJobs() {
		return
	}
	if !s.allows(order.Group) {
		s.record.Group = ""
	}
	if higherAssurance(order.Assurance, s.record.Assurance) != order.Assurance {
		s.record.Assurance = order.Assurance
	}
	order.Set, order.Place, order.Parameters = s.ID(), v.place, slices.Clip(v.parameters)
	j.record.PlacedAt = j.LogIndex()
	book.indexMember(j)
	if book.RulesVersion() >= termsRules {
		book.takePlace(j)
	}
	book.saveJob(j)
	book.saveSet(s)
}

// smallNumber returns zero for a text that is none.
func smallNumber(text string) uint32 {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(n)
}
