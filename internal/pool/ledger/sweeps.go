package ledger

import (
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

// gatherByLabels puts a job of no set into the sweep that its labels name, if they name one.
func (book *jobBook) gatherByLabels(j *Job) {
	order := j.record.Order
	var key, variant string
	var variants uint32
	var parameters []string
	for _, label := range j.record.Settings.Labels {
		if strings.Contains(label, "=") {
			parameters = append(parameters, label)
		} else if id, names := strings.CutPrefix(label, "sweep:"); names {
			key = id
		} else if numbers, names := strings.CutPrefix(label, "variant:"); names {
			number, total, _ := strings.Cut(numbers, "/")
			if smallNumber(number) > 0 && smallNumber(total) > 0 { // or it is a label of the analyst's own
				variant, variants = number, smallNumber(total)
			}
		}
	}
	if order.Set != 0 || key == "" || variant == "" {
		return
	}
	s := book.setByKey(order.Analyst, schema.SetKind_SET_KIND_SWEEP, key)
	if s == nil {
		id := book.freeIDAfter(j.ID())
		book.indexSet(&schema.Set{
			Id: id, Analyst: order.Analyst, Kind: schema.SetKind_SET_KIND_SWEEP, Key: key, Group: order.Group, Assurance: order.Assurance,
			Settings: &schema.Settings{Name: j.record.Settings.Name, Labels: []string{"sweep:" + key}}, Places: variants, Submitted: j.Submitted(),
		})
		s = book.Set(id)
	}
	if len(s.jobs) >= MaxSetJobs {
		return
	}
	if !s.allows(order.Group) {
		s.record.Group = ""
	}
	if higherAssurance(order.Assurance, s.record.Assurance) != order.Assurance {
		s.record.Assurance = order.Assurance
	}
	order.Set, order.Place, order.Parameters = s.ID(), variant, slices.Clip(parameters)
	j.record.PlacedAt = j.LogIndex()
	book.indexMember(j)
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
