package ord

import (
	"bufio"
	"io"
	"iter"
	"slices"
	"strconv"
)

// Occurrence is one event in one period. Both are numbered from 1.
type Occurrence struct {
	Period, Event int
	// Weight is the chance of a year that the period stands for.
	Weight float64
	// Losses has those of the summaries that it touches, in their order.
	Losses []Loss
}

// Loss is what an occurrence does to one summary, counted from 0.
type Loss struct {
	Summary int
	Loss    float64
	// Impacted is the value of the buildings that it damages, and Footprint of those that it reaches.
	Impacted, Footprint float64
}

// Event is one with its annual rate, and each sample of its losses.
type Event struct {
	ID      int
	Rate    float64
	Samples iter.Seq[[]Loss]
}

// Record is a run of periods, from which each table follows.
type Record struct {
	// Occurrences come in order of period, and each is valid only until the next.
	Occurrences iter.Seq[Occurrence]
	Summaries   int
	// Years is how many were simulated. Each is a period, unless the periods are Weighted.
	Years    int
	Weighted bool
	Sampling Sampling
}

// A line is a row of a large table, which is written without fmt for speed.
type line []byte

func (l line) ints(values ...int) line {
	for _, value := range values {
		l = append(strconv.AppendInt(l, int64(value), 10), ',')
	}
	return l
}

// chance keeps every digit. With the six decimals that Oasis writes, a rare year's weight would be 0.
func (l line) chance(value float64) line {
	return append(strconv.AppendFloat(l, value, 'f', -1, 64), ',')
}

func (l line) money(values ...float64) line {
	for _, value := range values {
		cents := int64(float64(100*value) + 0.5)
		l = append(strconv.AppendInt(l, cents/100, 10), '.', byte('0'+cents/10%10), byte('0'+cents%10), ',')
	}
	return l
}

func (l line) writeTo(w *bufio.Writer) {
	l[len(l)-1] = '\n'
	_, _ = w.Write(l) // Flush has any error
}

// WriteSPLT writes the sample period loss table. It has no dates, so each event falls on the first of January.
func (r Record) WriteSPLT(w io.Writer) error {
	out, sample := bufio.NewWriter(w), 1
	if r.Sampling == MeanDamage {
		sample = -1
	}
	line("Period,PeriodWeight,EventId,Year,Month,Day,Hour,Minute,SummaryId,SampleId,Loss,ImpactedExposure,").writeTo(out)
	for o := range r.Occurrences {
		for _, l := range o.Losses {
			if l.Loss > 0 {
				line(out.AvailableBuffer()).ints(o.Period).chance(o.Weight).ints(o.Event, o.Period, 1, 1, 0, 0, l.Summary+1, sample).money(l.Loss, l.Impacted).writeTo(out)
			}
		}
	}
	return out.Flush()
}

// Events is for a record in which each event comes once.
func (r Record) Events(yield func(Event) bool) {
	for o := range r.Occurrences {
		if len(o.Losses) > 0 && !yield(Event{o.Event, o.Weight, slices.Values([][]Loss{o.Losses})}) {
			return
		}
	}
}

// WriteMELT writes the moment event loss table.
func (r Record) WriteMELT(w io.Writer, events iter.Seq[Event]) error {
	type sums struct{ samples, losses, sum, squares, most, footprint, impacted, mostImpacted float64 }
	out, bySummary, touched := bufio.NewWriter(w), make([]sums, r.Summaries), []int(nil)
	line("EventId,SummaryId,SampleType,EventRate,ChanceOfLoss,MeanLoss,SDLoss,MaxLoss,FootprintExposure,MeanImpactedExposure,MaxImpactedExposure,").writeTo(out)
	for event := range events {
		samples := 0.0
		for losses := range event.Samples {
			samples++
			for _, l := range losses {
				s := &bySummary[l.Summary]
				if s.samples++; s.samples == 1 {
					touched = append(touched, l.Summary)
				}
				if l.Loss > 0 {
					s.losses++
				}
				s.sum, s.squares, s.most = s.sum+l.Loss, s.squares+float64(l.Loss*l.Loss), max(s.most, l.Loss)
				s.footprint, s.impacted, s.mostImpacted = max(s.footprint, l.Footprint), s.impacted+l.Impacted, max(s.mostImpacted, l.Impacted)
			}
		}
		slices.Sort(touched)
		for _, summary := range touched {
			s := bySummary[summary]
			if m := MomentsFromSums(samples, s.sum, s.squares); s.losses > 0 {
				line(out.AvailableBuffer()).ints(event.ID, summary+1, int(r.Sampling)).chance(event.Rate).chance(s.losses/samples).
					money(m.Mean, m.SD, s.most, s.footprint, s.impacted/samples, s.mostImpacted).writeTo(out)
			}
			bySummary[summary] = sums{}
		}
		touched = touched[:0]
	}
	return out.Flush()
}

// Summary is what a PALT and an EPT say of one.
type Summary struct {
	Moments
	// Exceedance has, for each EPType, the loss of each of the ReturnPeriods up to the longest.
	Exceedance [4]map[int]float64
}

// Summarise returns each summary's figures.
func (r Record) Summarise(longest float64) []Summary {
	type period struct {
		number                 int
		weight, total, largest float64
	}
	periods := make([][]period, r.Summaries)
	for o := range r.Occurrences {
		for _, l := range o.Losses {
			own := periods[l.Summary]
			if last := len(own) - 1; last >= 0 && own[last].number == o.Period {
				own[last].total, own[last].largest = own[last].total+l.Loss, max(own[last].largest, l.Loss)
			} else if l.Loss > 0 {
				periods[l.Summary] = append(own, period{o.Period, o.Weight, l.Loss, l.Loss})
			}
		}
	}
	summaries, years := make([]Summary, r.Summaries), float64(r.Years)
	for i, own := range periods {
		var sum, squares float64
		var largest, total []Outcome
		for _, p := range own {
			weighted := float64(p.weight * years * p.total)
			sum, squares = sum+weighted, squares+float64(weighted*p.total)
			largest, total = append(largest, Outcome{p.largest, p.weight}), append(total, Outcome{p.total, p.weight})
		}
		summaries[i], periods[i] = NewSummary(MomentsFromSums(years, sum, squares), r.curve(largest), r.curve(total), longest), nil
	}
	return summaries
}

// curve takes the periods that lose anything.
func (r Record) curve(outcomes []Outcome) Curve {
	if r.Weighted {
		return RankWeighted(append(outcomes, Outcome{Chance: 1}))
	}
	ranking := make(Ranking, r.Years)
	for i, outcome := range outcomes {
		ranking[i] = outcome.Loss
	}
	copy(ranking, Rank(ranking[:len(outcomes)]))
	return ranking
}
