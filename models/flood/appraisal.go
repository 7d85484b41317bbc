package flood

// An Appraisal sets what a measure saves against what it costs. All its money is in present values.
type Appraisal struct {
	Cost float64 `json:"cost"`
	// Rival is the scenario that it is against, if that has a cost too. Choosing this one spares that cost.
	Rival     string  `json:"rival,omitempty"`
	RivalCost float64 `json:"rival_cost,omitempty"`
	// These are nil if the scenario has no Difference. The ratio is to what it costs more than any rival, and is nil too if it costs no more.
	Benefit          *Estimate `json:"benefit,omitempty"`
	NetPresentValue  *Estimate `json:"net_present_value,omitempty"`
	BenefitCostRatio *Estimate `json:"benefit_cost_ratio,omitempty"`
	Verdict          Verdict   `json:"verdict"`
}

// An Estimate has a Low and a High that take in every error that the study states: the range from the gauge's record, and beyond that its [Errors].
type Estimate struct {
	Value float64 `json:"value"`
	Range
}

// A Verdict holds over the whole of an [Estimate].
type Verdict string

// A measure may be Better than its rival though neither pays.
const (
	Pays       Verdict = "pays"
	DoesNotPay Verdict = "does_not_pay"
	Better     Verdict = "better"
	Worse      Verdict = "worse"
	Unclear    Verdict = "unclear"
)

// through takes a function that rises.
func (e *Estimate) through(f func(float64) float64) *Estimate {
	return &Estimate{f(e.Value), Range{f(e.Low), f(e.High)}}
}

// saving returns what a change saves in a year.
func (d *Difference) saving() *Estimate {
	doubt := Range{d.Mean, d.Mean}
	if d.Range != nil {
		doubt = Range{min(d.Range.Low, d.Mean), max(d.Range.High, d.Mean)}
	}
	return &Estimate{0 - d.Mean, Range{0 - doubt.High - d.Errors.Total, 0 - doubt.Low + d.Errors.Total}} // never -0
}

// addAppraisals must follow all that makes, widens or withholds a Difference.
func (r *Results) addAppraisals() {
	r.Economics = r.Study.Economics
	for i, s := range r.Study.Scenarios {
		if s.Cost == nil {
			continue
		}
		a := &Appraisal{Cost: r.Economics.PresentValue(s.Cost), Verdict: Unclear}
		if rival := &r.Study.Scenarios[s.Against]; rival.Cost != nil {
			a.Rival, a.RivalCost = rival.Name, r.Economics.PresentValue(rival.Cost)
		}
		if d := r.Scenarios[i].Difference; d != nil {
			a.weigh(d.saving().through(func(yearly float64) float64 { return float64(yearly * r.Economics.Annuity()) }))
		}
		r.Scenarios[i].Appraisal = a
	}
}

func (a *Appraisal) weigh(benefit *Estimate) {
	cost, above, below := a.Cost-a.RivalCost, Pays, DoesNotPay
	a.Benefit, a.NetPresentValue = benefit, benefit.through(func(benefit float64) float64 { return benefit - cost })
	if cost > 0 {
		a.BenefitCostRatio = benefit.through(func(benefit float64) float64 { return benefit / cost })
	}
	if a.Rival != "" {
		above, below = Better, Worse
	}
	if a.NetPresentValue.Low > 0 {
		a.Verdict = above
	} else if a.NetPresentValue.High < 0 {
		a.Verdict = below
	}
}
