// Package results sends what a job has made and what it was made from: its outputs, its kept files, its export, its kernel and its inputs.
//
// Outputs are added up in the leader's memory, so a request for large ones first waits for room there. All else is streamed.
package results

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/limit"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Server is safe for concurrent use.
type Server struct {
	node    *coordinator.Coordinator
	gate    *gate.Gate
	jobs    *jobs.Server
	files   files.Store
	parts   *files.Parts
	reading *limit.Memory
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, j *jobs.Server) *Server {
	return &Server{node: node, gate: g, jobs: j, files: files.Store{Node: node}, parts: files.NewParts(node), reading: limit.NewMemory()}
}

// jobWithOutputs returns the job in the request's path with what outputs it has.
func (s *Server) jobWithOutputs(c *gate.Call) (client.Job, error) {
	for {
		before, err := s.jobs.NamedJob(c)
		if err != nil {
			return client.Job{}, err
		}
		if err := s.awaitOutputs(c, before); err != nil {
			return client.Job{}, err
		}
		value, provisional, valueErr := s.valueOf(c, before)
		// The value was read after the job. If the job has since ended or been reopened, they may not belong together.
		job, err := s.jobs.NamedJob(c)
		switch {
		case err != nil:
			return client.Job{}, err
		case job.Record.State != before.Record.State:
			continue
		case valueErr != nil:
			return client.Job{}, valueErr
		case value != nil:
			job.View.Outputs, job.View.Columns, job.View.ProvisionalShards = value.Outputs(), viewColumns(job.Record.Settings), provisional
		}
		return s.jobs.WithReceipt(job), nil
	}
}

func (s *Server) valueOf(c *gate.Call, job jobs.Snapshot) (value *reduce.Value, provisional uint64, err error) {
	switch job.View.State {
	case client.Sealed, client.Screened:
		value, err = s.node.Root(c.Context(), job.ID)
	case client.Running, client.Paused, client.Failed:
		value, provisional, err = s.node.Provisional(c.Context(), job.ID)
	}
	return value, provisional, err
}

// GetOutputs answers with the job and its outputs, or with a file of them if a format is named.
func (s *Server) GetOutputs(c *gate.Call) (any, error) {
	job, err := s.jobWithOutputs(c)
	format := c.Parameter("format")
	switch {
	case err != nil:
		return nil, err
	case format == "":
		return exchange.Download{ContentType: "application/json", Filename: "", Write: job.WriteJSON}, nil
	case job.Outputs == nil:
		return nil, refuse.With(http.StatusConflict, "%v", job.NoOutputs())
	case format == "csv":
		return exchange.Download{ContentType: "text/csv; charset=utf-8", Filename: filename(job, ".csv"), Write: job.WriteCSV}, nil
	case format == "json":
		return exchange.Download{ContentType: "application/json", Filename: filename(job, ".json"), Write: job.WriteJSON}, nil
	}
	return nil, refuse.Invalid(`format is %.40q, but must be "csv" or "json"`, format)
}

// GetRoot answers with a job's outputs in their exact encoding, from which a later job's input is made.
func (s *Server) GetRoot(c *gate.Call) (any, error) {
	job, err := s.jobs.NamedJob(c)
	if err != nil {
		return nil, err
	}
	root, err := s.RootOf(c, job)
	if err != nil {
		return nil, err
	}
	return c.Resumed(exchange.Download{ContentType: "application/octet-stream", Filename: "", Write: exchange.Copying(bytes.NewReader(root.Encode()))}), nil
}

func noResult(job jobs.Snapshot) error {
	return refuse.With(http.StatusConflict, "%v", cmp.Or(job.View.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.View.ID)))
}

// RootOf returns the outputs of a job that a later one may read.
func (s *Server) RootOf(c *gate.Call, job jobs.Snapshot) (*reduce.Value, error) {
	switch {
	case job.View.Dispute != nil:
		return nil, refuse.With(http.StatusConflict, "job %s is disputed: submit it again, and use its new result", job.View.ID)
	case job.Record.Result == nil:
		return nil, noResult(job)
	}
	if err := s.awaitOutputs(c, job); err != nil {
		return nil, err
	}
	root, err := s.node.Root(c.Context(), job.ID)
	if errors.Is(err, coordinator.ErrNoResult) {
		return nil, refuse.With(http.StatusConflict, "job %s is being sealed: `tidepool wait %[1]s` waits for it", job.View.ID)
	}
	return root, err
}

// filename says how far a saved file can be trusted, since it will be read away from the pool.
func filename(job client.Job, extension string) string {
	trust := string(job.State)
	if job.Dispute != nil {
		trust = "disputed"
	} else if job.ProvisionalShards > 0 || !job.State.Ended() {
		trust = "provisional"
	}
	return job.ID + "-" + trust + extension
}

// GetExport answers GET /jobs/{job}/export.
func (s *Server) GetExport(c *gate.Call) (any, error) {
	job, err := s.jobs.NamedJob(c)
	switch {
	case err != nil:
		return nil, err
	case job.View.State == client.Screened:
		return nil, refuse.With(http.StatusConflict, "job %s is screened, and only a sealed job can be exported: `tidepool seal %[1]s` buys the missing votes", job.View.ID)
	case job.View.State != client.Sealed:
		return nil, refuse.With(http.StatusConflict, "job %s is %s, and only a sealed job can be exported", job.View.ID, job.View.State)
	case job.View.Dispute != nil && c.Parameter("disputed") != "true":
		// The seal was signed before the dispute, so the file itself would look sound.
		return nil, refuse.With(http.StatusConflict, "job %s is disputed: %v. To have the file as evidence, run `tidepool export %[1]s --disputed`", job.View.ID, job.View.Dispute)
	}
	if err := s.awaitOutputs(c, job); err != nil {
		return nil, err
	}
	source, err := s.node.Export(c.Context(), job.ID)
	if err != nil {
		return nil, err
	}
	s.files.Supply(c.Context(), &source, job.Record.Order.KeptBy...)
	if job.Contract.UploadedBytes() > uint64(outputBytes(job)) {
		// The inputs come first, and may take hours. Others can have the room meanwhile.
		c.ReleaseMemory()
		subtree := source.Subtree
		source.Subtree = func(index int, block reduce.Block) ([]byte, error) {
			if err := s.reserveOutputs(c, job); err != nil {
				return nil, err
			}
			return subtree(index, block)
		}
	}
	return c.Resumed(exchange.Download{ContentType: "application/zip", Filename: filename(job.View, ".zip"), Write: func(w io.Writer) error { return bundle.Write(w, source) }}), nil
}

func viewColumns(settings *schema.Settings) map[string][]string {
	names := map[string][]string{}
	for _, columns := range settings.Columns {
		names[columns.Output] = columns.Names
	}
	return names
}
