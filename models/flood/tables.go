package flood

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A study with [tables] has its years jobs keep each flood's loss by group of buildings. Every table is made from those
// parts, whatever made the floods. See journal/flood-loss-tables.md.

// addBuildings gives a job that prices a scenario's buildings those, and any outputs that its tables or its correlation need.
func addBuildings(s *study.Study, scenario *study.Scenario, file *jobFile, inputs map[string][]byte) {
	portfolio := scenario.Portfolio
	if s.Tables != nil {
		portfolio.Groups, file.groups = len(s.Tables.Groups), len(s.Tables.Groups)
		file.Outputs[sim.PartsOutput] = waterOutput
		file.Outputs[sim.BuildingPartsOutput] = output{Type: contract.F64, Length: 2 * len(s.Buildings), Reduce: contract.Sum}
	}
	if portfolio.Correlation > 0 {
		file.Outputs[sim.SharedOutput] = output{Type: contract.F64, Length: len(damage.SharedScores), Reduce: contract.Sum}
	}
	inputs[sim.BuildingsInput] = sim.Encode(&portfolio)
}

func checkTableRows(s *study.Study) error {
	return s.Tables.CheckRows(rankedYears(s) * uint64(1+len(s.Reaches)))
}

// A partsRow is what one flood did to a town's groups. It begins with a row of sim.PartsOutput.
type partsRow struct {
	file []byte
	town int // its place in a region
}

// parts returns the rows of a job's files, as far as those are whole.
func (j *Job) parts() (rows []partsRow, whole bool) {
	for _, file := range j.water.files {
		for len(file) > 0 {
			known := true
			length := damage.ReadParts(file, func(group int, _ *damage.Part) { known = known && group < j.groups })
			if length == 0 || !known {
				return rows, false
			}
			rows, file = append(rows, partsRow{file: file}), file[length:]
		}
	}
	return rows, true
}

// parts returns the rows of all the jobs, or none if they have no groups.
func (jobs yearsJobs) parts() (all []partsRow) {
	for i := 0; i < len(jobs) && jobs[i].groups > 0; i++ {
		rows, _ := jobs[i].parts() // CheckRows has passed them
		all = append(all, rows...)
	}
	return all
}

// checkParts is CheckRows for those, which has one for each of the job's floods.
func (j *Job) checkParts() error {
	if j.groups == 0 || j.water == nil { // a job's first shards come without their files
		return nil
	}
	floods := 0
	for _, name := range sim.OutputsByFlood {
		floods += j.Result.Outputs[name].Rows()
	}
	if rows, whole := j.parts(); !whole || len(rows) != floods {
		return fmt.Errorf("%s has %d sound rows, not %d", sim.PartsOutput, len(rows), floods)
	}
	return nil
}

// A tabledFlood is an [ord.Occurrence] whose losses are yet to be read. In a region it has several rows.
type tabledFlood struct {
	period, event int
	weight        float64
	rows          []partsRow
}

// A tabledStorm is the same for an [ord.Event].
type tabledStorm struct {
	id      int
	rate    float64
	samples [][]partsRow
}

// tabledYears is all that a scenario's tables are made of.
type tabledYears struct {
	floods   iter.Seq[tabledFlood]
	storms   []tabledStorm // nil if each flood comes once
	years    int
	weighted bool
}

// SummarySet divides a scenario's losses by some columns of its buildings, or by none.
type SummarySet struct {
	// Name begins the names of its files, as in "gul_S1". Oasis has "gul" for ground-up losses, and "il" for Insured ones.
	Name      string    `json:"name"`
	By        []string  `json:"by,omitempty"`
	Insured   bool      `json:"insured"`
	Summaries []Summary `json:"summaries"`

	Record ord.Record          `json:"-"`
	Events iter.Seq[ord.Event] `json:"-"`
}

// Summary is the losses of the buildings that have some cells in those columns.
type Summary struct {
	Cells             []string `json:"cells,omitempty"`
	Value             float64  `json:"value"`
	AverageAnnualLoss float64  `json:"average_annual_loss"`
	StandardDeviation float64  `json:"standard_deviation"`
	// Losses has that of a year's total for each of the scenario's return periods.
	Losses map[int]float64 `json:"losses"`

	Figures ord.Summary `json:"-"`
}

// A townGroups is the groups of a town's buildings, and what each is worth in one scenario.
type townGroups struct {
	*study.Tables
	values []damage.Covered
}

// addTables gives each scenario its SummarySets.
func (r *Results) addTables(plan *Plan) {
	s := r.Study
	for i := 0; s.Tables != nil && i < len(r.Scenarios); i++ {
		scenario, jobs := &r.Scenarios[i], plan.Scenarios[i].allYears()
		for pair := range slices.Chunk(divided(jobs.sums(sim.BuildingPartsOutput), cents*float64(s.Years)), 2) {
			scenario.BuildingContents, scenario.BuildingInsured = append(scenario.BuildingContents, pair[0]), append(scenario.BuildingInsured, pair[1])
		}
		scenario.groups = townGroups{s.Tables, make([]damage.Covered, len(s.Tables.Groups))}
		for _, b := range s.Scenarios[i].Portfolio.Buildings {
			value := &scenario.groups.values[b.Group]
			value.Structure, value.Contents = value.Structure+b.Structure, value.Contents+b.Contents
		}
		scenario.addSummaries(scenario.tabledYears(jobs), []townGroups{scenario.groups}, r.LongestPeriod())
	}
}

// tabledYears makes each flood a period of its own, but in a catalogue. Those of one of full mode's years are ways in which it may go, and never come together.
func (s *Scenario) tabledYears(jobs yearsJobs) tabledYears {
	if s.occurrences != nil {
		return s.tabledStorms(s)
	}
	s.parts = jobs.parts()
	parts, weighted, years := s.parts, s.weighted, len(s.yearLoss)
	return tabledYears{years: years, weighted: weighted != nil, floods: func(yield func(tabledFlood) bool) {
		for i := range parts {
			weight := 1.0
			if weighted != nil {
				weight = weighted.floods[i].weight
			}
			if !yield(tabledFlood{i + 1, i + 1, weight / float64(years), parts[i : i+1]}) {
				return
			}
		}
	}}
}

func (s *Scenario) addSummaries(t tabledYears, towns []townGroups, longest float64) {
	for _, insured := range []bool{false, true} {
		if insured && !slices.ContainsFunc(towns, func(town townGroups) bool { return town.Insured }) {
			return
		}
		for i, by := range towns[0].Sets {
			set := SummarySet{Name: fmt.Sprint(map[bool]string{false: "gul_S", true: "il_S"}[insured], i+1), By: by, Insured: insured}
			set.tabulate(t, newDivision(by, towns, insured))
			for row, figures := range set.Record.Summarise(longest) {
				summary := &set.Summaries[row]
				summary.Figures, summary.AverageAnnualLoss, summary.StandardDeviation, summary.Losses = figures, figures.Mean, figures.SD, map[int]float64{}
				for _, loss := range s.Losses {
					summary.Losses[loss.ReturnPeriod] = figures.Exceedance[ord.Aggregate][loss.ReturnPeriod]
				}
			}
			s.Summaries = append(s.Summaries, set)
		}
	}
}

func (set *SummarySet) tabulate(t tabledYears, d *division) {
	set.Summaries = d.summaries
	set.Record = ord.Record{Summaries: len(d.summaries), Years: t.years, Weighted: t.weighted, Occurrences: func(yield func(ord.Occurrence) bool) {
		read := d.reader()
		for flood := range t.floods {
			if !yield(ord.Occurrence{Period: flood.period, Event: flood.event, Weight: flood.weight, Losses: read(flood.rows)}) {
				return
			}
		}
	}}
	if set.Events = set.Record.Events; t.storms == nil {
		return
	}
	set.Events = func(yield func(ord.Event) bool) {
		read := d.reader()
		for _, storm := range t.storms {
			samples := func(yield func([]ord.Loss) bool) {
				_ = slices.ContainsFunc(storm.samples, func(rows []partsRow) bool { return !yield(read(rows)) })
			}
			if !yield(ord.Event{ID: storm.id, Rate: storm.rate, Samples: samples}) {
				return
			}
		}
	}
}

// A division says which summary takes the structures of each group of each town, and which its contents.
type division struct {
	summaries []Summary
	of        [][][2]int
	insured   bool
}

var coverages = [2]string{"structure", "contents"}

func newDivision(by []string, towns []townGroups, insured bool) *division {
	d, keys, found := &division{insured: insured}, make([][][2]string, len(towns)), map[string]*Summary{}
	for i, town := range towns {
		keys[i] = make([][2]string, len(town.Groups))
		for group, own := range town.Groups {
			for coverage, value := range both(town.values[group]) {
				cells := make([]string, len(by))
				for c, column := range by {
					if cells[c] = coverages[coverage]; column != study.Coverage {
						cells[c] = own[slices.Index(town.Columns, column)]
					}
				}
				key := study.SummaryKey(cells)
				if keys[i][group][coverage] = key; found[key] == nil {
					found[key] = &Summary{Cells: cells}
				}
				found[key].Value += value / cents
			}
		}
	}
	numbers := map[string]int{}
	for number, key := range slices.Sorted(maps.Keys(found)) {
		numbers[key], d.summaries = number, append(d.summaries, *found[key])
	}
	d.of = make([][][2]int, len(towns))
	for town := range keys {
		for _, pair := range keys[town] {
			d.of[town] = append(d.of[town], [2]int{numbers[pair[0]], numbers[pair[1]]})
		}
	}
	return d
}

func both(c damage.Covered) [2]float64 { return [2]float64{c.Structure, c.Contents} }

// reader returns a function that adds up some rows by summary. Each of its answers spoils the last.
func (d *division) reader() func([]partsRow) []ord.Loss {
	var losses []ord.Loss
	places, town := slices.Repeat([]int{-1}, len(d.summaries)), 0
	add := func(group int, part *damage.Part) {
		lost := part.Loss
		if d.insured {
			lost = part.Insured
		}
		for coverage, summary := range d.of[town][group] {
			if places[summary] < 0 {
				places[summary], losses = len(losses), append(losses, ord.Loss{Summary: summary})
			}
			l := &losses[places[summary]]
			l.Loss, l.Impacted, l.Footprint = l.Loss+both(lost)[coverage], l.Impacted+both(part.Damaged)[coverage], l.Footprint+both(part.Wet)[coverage]
		}
	}
	return func(rows []partsRow) []ord.Loss {
		losses = losses[:0]
		for _, row := range rows {
			town = row.town
			damage.ReadParts(row.file, add)
		}
		for i, l := range losses {
			places[l.Summary], losses[i] = -1, ord.Loss{Summary: l.Summary, Loss: l.Loss / cents, Impacted: l.Impacted / cents, Footprint: l.Footprint / cents}
		}
		slices.SortFunc(losses, func(a, b ord.Loss) int { return a.Summary - b.Summary })
		return losses
	}
}
