// Package reports stores and shows the page of HTML that an analyst attaches to a job or a set.
//
// The pool has not checked a word of it, and yet serves it to others from its own address. So a report can run and load nothing,
// and stands under a notice that it cannot hide.
package reports

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"net/http"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/api/uploads"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Server is safe for concurrent use.
type Server struct {
	gate    *gate.Gate
	jobs    *jobs.Server
	uploads *uploads.Server
	files   files.Store
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, j *jobs.Server, u *uploads.Server) *Server {
	return &Server{gate: g, jobs: j, uploads: u, files: files.Store{Node: node}}
}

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

// PutReport answers PUT /jobs/{job}/report and PUT /jobs/{job}/private-report.
func (s *Server) PutReport(c *gate.Call, job jobs.Snapshot) (any, error) {
	blob, err := s.uploads.Upload(c, maxReportBytes)
	if err != nil {
		return nil, err
	}
	configure := &schema.Configure{Job: job.ID, Settings: &schema.Settings{Report: blob.Hash[:]}, Fields: []string{"report"}}
	if strings.HasSuffix(c.Pattern, "/private-report") || c.Parameter("private") == "true" {
		configure.Settings, configure.Fields = &schema.Settings{PrivateReport: blob.Hash[:]}, []string{"private_report"}
	}
	return s.jobs.Command(c, job.ID, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
}

// GetReport answers GET /jobs/{job}/report.
func (s *Server) GetReport(c *gate.Call) (any, error) {
	job, err := s.jobs.NamedJobOrSet(c)
	if err != nil {
		return nil, err
	} else if !job.View.HasReport {
		return nil, refuse.With(http.StatusNotFound, "%s %s has no report", job.View.Noun(), job.View.ID)
	}
	c.Reply.Header().Set("Content-Security-Policy", reportPolicy)
	own, shown := job.View.Analyst == c.Account.Name, contract.Hash(job.Record.Settings.Report)
	if private := job.Record.Settings.PrivateReport; own && private != nil {
		shown = contract.Hash(private)
	}
	notice, err := s.disputeNotice(c, job, shown)
	if notice != "" && c.Parameter("disputed") != "true" || err != nil {
		return exchange.Download{ContentType: htmlType, Filename: "", Write: exchange.Copying(strings.NewReader(notice))}, err
	}
	report, err := s.files.OpenBlob(c.Context(), shown)
	switch {
	case c.Parameter("raw") == "true":
		return exchange.Download{ContentType: "application/octet-stream", Filename: "report.html", Write: exchange.Copying(report)}, err
	case own: // who cannot be deceived by it. Without a frame it prints whole.
		head := fmt.Sprintf(`<!doctype html><meta charset="utf-8">`+uncheckedNotice, html.EscapeString(job.View.Analyst), job.View.Noun(), job.View.ID)
		return exchange.Download{ContentType: htmlType, Filename: "", Write: exchange.Copying(io.MultiReader(strings.NewReader(head), report))}, err
	}
	return exchange.Download{ContentType: htmlType, Filename: "", Write: func(w io.Writer) error { return writeFramed(w, job.View, report) }}, err
}

const htmlType = "text/html; charset=utf-8"

const uncheckedNotice = `<p style="margin: 0; padding: 10px 16px; background: #fff7e3; color: #000; border-bottom: 1px solid #efd08c; font: 14px/1.4 system-ui, sans-serif">
<strong>The pool has not checked this page.</strong>
%s attached it to %s %s, and can change it at any time. A seal covers a job's outputs, never a report's figures.
To check a flood study's, ask for its export and run <code>tidepool flood verify</code>.</p>
`

// disputeNotice looks for a disputed job that a report rests on: one of the analyst's that
// has the same report, or that the report names, as a study's names all its jobs.
func (s *Server) disputeNotice(c *gate.Call, job jobs.Snapshot, shown contract.Hash) (string, error) {
	if dispute := job.View.Dispute; job.View.Members != nil && dispute != nil {
		return fmt.Sprintf(disputedPage, dispute.Source, client.Dispute{FirstShard: dispute.FirstShard, Shards: dispute.Shards}), nil
	}
	type suspect struct {
		name, shownName string
		dispute         *client.Dispute
		sameReport      bool
	}
	suspects, err := gate.Read(s.gate, func(l *ledger.Ledger) (suspects []suspect, _ error) {
		for _, j := range l.DisputedJobs() {
			if name := ledger.JobName(j.ID()); j.Order().Analyst == job.View.Analyst {
				suspects = append(suspects, suspect{
					name, l.SourceName(c.Account.Name, j.ID()), show.Dispute(l, j, c.Account.Name), bytes.Equal(j.Report(), job.Record.Settings.Report),
				})
			}
		}
		return suspects, nil
	})
	if err != nil || len(suspects) == 0 {
		return "", err
	}
	report, err := s.files.OpenBlob(c.Context(), shown)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(report)
	for _, suspect := range suspects {
		if bytes.Contains(text, []byte(suspect.name)) {
			return fmt.Sprintf(disputedPage, suspect.name, suspect.dispute), err
		} else if suspect.sameReport {
			return fmt.Sprintf(disputedPage, suspect.shownName, suspect.dispute), err
		}
	}
	return "", err
}
