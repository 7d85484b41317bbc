package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// maxReportBytes is ten times a report with detailed maps.
const maxReportBytes = 64 << 20

// reportPolicy gives an analyst's HTML an origin of its own, no scripts, and no way to load or send anything.
const reportPolicy = "sandbox; default-src 'none'; style-src 'unsafe-inline'; img-src data:; font-src data:; " +
	"form-action 'none'; base-uri 'none'; frame-ancestors 'none'"

// disputedPage stands in for a report, which was written before the dispute and would call its results sealed.
const disputedPage = `<!doctype html><meta charset="utf-8"><title>Disputed</title>
<body style="font: 1.1rem/1.5 system-ui, sans-serif; max-width: 40rem; margin: 4rem auto">
<h1 style="color: #b42318">Disputed</h1>
<p>This report rests on job %s, whose %v.</p>
<p>The report was written before that was known, and does not say so. To see it as evidence, add <code>?disputed=true</code> to this address.</p>
`

func (s *server) putReport(c *call) (any, error) {
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	blob, err := s.upload(c, maxReportBytes)
	if err != nil {
		return nil, err
	}
	configure := &schema.Configure{Job: job.id, Settings: &schema.Settings{Report: blob.Hash[:]}, Fields: []string{"report"}}
	return s.command(c, job, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
}

func (s *server) getReport(c *call) (any, error) {
	job, err := s.namedJob(c)
	if err != nil {
		return nil, err
	} else if !job.view.HasReport {
		return nil, refuse(http.StatusNotFound, "job %s has no report", job.view.ID)
	}
	c.response.Header().Set("Content-Security-Policy", reportPolicy)
	notice, err := read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (string, error) { return disputeNotice(l, job), nil })
	if notice != "" && c.parameter("disputed") != "true" || err != nil {
		return download{contentType: htmlType, write: func(w io.Writer) error {
			_, err := io.WriteString(w, notice)
			return err
		}}, err
	}
	report, err := s.node.OpenBlob(c.Context(), contract.Hash(job.record.Settings.Report))
	return download{contentType: htmlType, write: func(w io.Writer) error {
		_, err := io.Copy(w, report)
		return err
	}}, err
}

const htmlType = "text/html; charset=utf-8"

// disputeNotice looks at all the analyst's jobs with the same report, since a study attaches one to each of its jobs.
func disputeNotice(l *ledger.Ledger, job snapshot) string {
	for _, j := range l.DisputedJobs() {
		if j.Order().Analyst == job.view.Analyst && bytes.Equal(j.Report(), job.record.Settings.Report) {
			return fmt.Sprintf(disputedPage, ledger.JobName(j.ID()), viewDispute(j))
		}
	}
	return ""
}
