package api

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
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

func (s *server) putReport(c *call, job snapshot) (any, error) {
	if err := c.allowOnly("private"); err != nil {
		return nil, err
	}
	if c.URL.Query().Has("private") && c.parameter("private") == "" {
		return nil, invalid("private must be true or false")
	}
	blob, err := s.upload(c, maxReportBytes)
	if err != nil {
		return nil, err
	}
	configure := &schema.Configure{Job: job.id, Settings: &schema.Settings{Report: blob.Hash[:]}, Fields: []string{"report"}}
	if strings.HasSuffix(c.Pattern, "/private-report") || c.isOn("private") {
		configure.Settings, configure.Fields = &schema.Settings{PrivateReport: blob.Hash[:]}, []string{"private_report"}
	}
	return s.command(c, job.id, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
}

func (s *server) getReport(c *call) (any, error) {
	job, err := s.namedJobOrSet(c)
	if err != nil {
		return nil, err
	} else if !job.view.HasReport {
		return nil, refuse(http.StatusNotFound, "%s %s has no report", job.view.Noun(), job.view.ID)
	}
	c.header.Set("Content-Security-Policy", reportPolicy)
	own, shown := job.view.Analyst == c.account.Name, contract.Hash(job.record.Settings.Report)
	if private := job.record.Settings.PrivateReport; own && private != nil {
		shown = contract.Hash(private)
	}
	notice, err := s.disputeNotice(c, job, shown)
	if notice != "" && !c.isOn("disputed") || err != nil {
		return download{htmlType, "", copying(strings.NewReader(notice))}, err
	}
	report, err := s.files.OpenBlob(c.Context(), shown)
	switch {
	case c.isOn("raw") && job.view.EarlierReport:
		return download{"application/octet-stream", "earlier-report.html", copying(report)}, err
	case c.isOn("raw"):
		return download{"application/octet-stream", "report.html", copying(report)}, err
	case own: // who cannot be deceived by it. Without a frame it prints whole.
		head := fmt.Sprintf(`<!doctype html><meta charset="utf-8">`+uncheckedNotice, noticeWords(job.view)...)
		return download{htmlType, "", copying(io.MultiReader(strings.NewReader(head), report))}, err
	}
	return download{htmlType, "", func(w io.Writer) error { return writeFramed(w, job.view, report) }}, err
}

func copying(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}

const htmlType = "text/html; charset=utf-8"

const uncheckedNotice = `<p style="margin: 0; padding: 10px 16px; background: #fff7e3; color: #000; border-bottom: 1px solid #efd08c; font: 14px/1.4 system-ui, sans-serif">
<strong>%sThe pool has not checked this page.</strong>
%s attached it to %s %s, and can change it at any time. A seal covers a job's outputs, never a report's figures.
To check a flood study's, ask for its export and run <code>tidepool flood verify</code>.</p>
`

// noticeWords fills in the uncheckedNotice.
func noticeWords(job client.Job) []any {
	earlier := ""
	if job.EarlierReport {
		earlier = "This report is from an earlier run, whose inputs may differ: the latest run gave no result. "
	}
	return []any{earlier, html.EscapeString(job.Analyst), job.Noun(), job.ID}
}

// framePage puts the pool's own words above a report. The report is the value of an attribute, so
// it is a document of its own, and none of its styles can hide or change those words.
// A browser prints only what a frame shows, so on paper a sentence stands in for it.
const framePage = `<!doctype html><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>Unchecked report</title>
<style>@media print { iframe { display: none } } @media screen { .paper { display: none } }</style>
<body style="margin: 0; height: 100vh; display: flex; flex-direction: column">` + uncheckedNotice + `
<p class="paper">To print this report, download it from its job's page, and print that file.</p>
<iframe sandbox title="The analyst's report" style="flex: 1; border: 0" srcdoc="`

var inAttribute = strings.NewReplacer("&", "&amp;", `"`, "&quot;")

func writeFramed(w io.Writer, job client.Job, report io.Reader) error {
	_, err := fmt.Fprintf(w, framePage, noticeWords(job)...)
	if err == nil {
		_, err = io.Copy(attributeWriter{w}, report)
	}
	if err == nil {
		_, err = io.WriteString(w, `"></iframe>`)
	}
	return err
}

type attributeWriter struct{ io.Writer }

func (w attributeWriter) Write(text []byte) (int, error) {
	_, err := inAttribute.WriteString(w.Writer, string(text))
	return len(text), err
}

// disputeNotice looks for a disputed job that a report rests on: one of the analyst's that has the same
// report, that its set had when the report was attached, or that the report names, as a study's names all its jobs.
func (s *server) disputeNotice(c *call, job snapshot, shown contract.Hash) (string, error) {
	if dispute := job.view.Dispute; job.view.Members != nil && dispute != nil {
		return fmt.Sprintf(disputedPage, dispute.Source, client.Dispute{FirstShard: dispute.FirstShard, Shards: dispute.Shards}), nil
	}
	type suspect struct {
		name, shownName string
		dispute         *client.Dispute
		isReported      bool
	}
	suspects, err := read(s, func(l *ledger.Ledger) (suspects []suspect, _ error) {
		set := l.Set(job.id)
		for _, j := range l.DisputedJobs() {
			if name := ledger.JobName(j.ID()); j.Order().Analyst == job.view.Analyst {
				isReported := bytes.Equal(j.Report(), job.record.Settings.Report) || set != nil && slices.Contains(set.Record().ReportedJobs, j.ID())
				suspects = append(suspects, suspect{name, l.SourceName(c.account.Name, j.ID()), viewDispute(l, j, c.account.Name), isReported})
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
		} else if suspect.isReported {
			return fmt.Sprintf(disputedPage, suspect.shownName, suspect.dispute), err
		}
	}
	return "", err
}
