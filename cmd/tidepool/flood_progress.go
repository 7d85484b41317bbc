package main

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// studyProgress is a flood.Runner that shows one job at a time, beside the whole study's outlook. It takes up
// another when that one is done, or has not begun while the other has.
type studyProgress struct {
	*flood.Tracker
	out   io.Writer
	money report.Money

	mu    sync.Mutex
	job   *flood.Job
	done  uint64
	waits string
	bar   *cli.Progress
}

func newStudyProgress(out io.Writer, s *study.Study) *studyProgress {
	return &studyProgress{Tracker: flood.NewTracker(s), out: out, money: report.Money(s.Currency)}
}

// set is a flood.Progress.
func (p *studyProgress) set(job *flood.Job, done uint64, waiting string) {
	p.Note(job, done)
	p.mu.Lock()
	defer p.mu.Unlock()
	if done < job.File.Contract.Shards && (p.job == nil || p.job != job && p.done == 0 && done > 0) {
		p.close()
		p.job, p.bar = job, cli.NewProgress(p.out, job.Label)
		p.bar.Forecast = p.outlook
	}
	if p.job == job {
		p.done, p.waits = done, cli.Line(waiting)
	}
	if p.job == nil {
		return
	}
	p.bar.Set(p.done, p.job.File.Contract.Shards, p.waits)
	if p.done == p.job.File.Contract.Shards {
		p.close()
	}
}

func (p *studyProgress) outlook() string {
	var parts []string
	o := p.Outlook()
	if o.Years > 0 {
		parts = append(parts, fmt.Sprintf("so far %s ± %s a year", p.money.Short(o.Loss), p.money.Short(o.Margin)))
	}
	if o.Left > 0 {
		parts = append(parts, describeTimeLeft(o.Left, o.AtLeast))
	}
	return cli.Line(strings.Join(parts, ", "))
}

// describeTimeLeft is for all of a study's jobs. It says nothing of a time that is not known.
func describeTimeLeft(left time.Duration, atLeast bool) string {
	switch rounded := left.Truncate(time.Second) + time.Second; {
	case left <= 0:
		return ""
	case atLeast:
		return fmt.Sprintf("%v or more left", rounded)
	default:
		return fmt.Sprintf("%v left in all", rounded)
	}
}

func (p *studyProgress) close() {
	if p.job != nil {
		p.bar.Close()
		p.job = nil
	}
}
