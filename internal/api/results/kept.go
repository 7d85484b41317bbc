package results

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// keptRange is some shards' files of one output.
type keptRange struct {
	job        jobs.Snapshot
	output     string
	start, end uint64
}

// keptFiles returns all the files of the output that a request's path names.
func (s *Server) keptFiles(c *gate.Call) (keptRange, error) {
	job, err := s.jobs.NamedJob(c)
	switch {
	case err != nil:
		return keptRange{}, err
	case job.Record.Result == nil && (c.Parameter("provisional") != "true" || c.PathValue("shard") == ""):
		return keptRange{}, refuse.With(http.StatusConflict, "%v", cmp.Or(job.View.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.View.ID)))
	}
	output := c.PathValue("output")
	if place := job.Contract.OutputIndex(output); place < 0 || job.Contract.Outputs[place].Reduce != contract.Files {
		return keptRange{}, refuse.With(http.StatusNotFound, "job %s keeps no files called %.220q", job.View.ID, output)
	}
	return keptRange{job, output, 0, job.Contract.Shards}, nil
}

func (r keptRange) shard(text string) (uint64, error) {
	shard, err := strconv.ParseUint(text, 10, 64)
	if err != nil || shard >= r.job.Contract.Shards {
		return 0, refuse.With(http.StatusNotFound, "job %s has no shard %.40q: its shards are 0 to %d", r.job.View.ID, text, r.job.Contract.Shards-1)
	}
	return shard, nil
}

// someKeptFiles is [Server.keptFiles] from the parameter first to the parameter last.
func (s *Server) someKeptFiles(c *gate.Call) (keptRange, error) {
	r, err := s.keptFiles(c)
	if err != nil {
		return r, err
	}
	first, badFirst := r.shard(cmp.Or(c.Parameter("first"), "0"))
	last, badLast := r.shard(cmp.Or(c.Parameter("last"), fmt.Sprint(r.end-1)))
	if err = cmp.Or(badFirst, badLast); err == nil && last < first {
		err = refuse.Invalid("first is %d, and last only %d", first, last)
	}
	r.start, r.end = first, last+1
	return r, err
}

// GetKeptDigests answers GET /jobs/{job}/kept/{output}/digests.
func (s *Server) GetKeptDigests(c *gate.Call) (any, error) {
	const shardsAtOnce = 4096
	r, err := s.someKeptFiles(c)
	if err != nil {
		return nil, err
	}
	return c.Resumed(exchange.Download{ContentType: "application/octet-stream", Filename: "", Write: func(w io.Writer) error {
		for start := r.start; start < r.end; start += shardsAtOnce {
			digests, err := s.node.KeptDigests(c.Context(), r.job.ID, r.output, start, min(start+shardsAtOnce, r.end))
			if err != nil {
				return err
			}
			var encoded contract.Encoder
			for _, digest := range digests {
				encoded.Digest(digest)
			}
			if _, err := w.Write(encoded); err != nil {
				return err
			}
		}
		return nil
	}}), nil
}

// GetKeptFiles answers GET /jobs/{job}/kept/{output}.
func (s *Server) GetKeptFiles(c *gate.Call) (any, error) {
	r, err := s.someKeptFiles(c)
	if err != nil {
		return nil, err
	}
	return s.keptDownload(c, r, ""), nil
}

// GetKeptFile answers GET /jobs/{job}/kept/{output}/{shard}.
func (s *Server) GetKeptFile(c *gate.Call) (any, error) {
	r, err := s.keptFiles(c)
	if err == nil {
		r.start, err = r.shard(c.PathValue("shard"))
	}
	if err != nil {
		return nil, err
	}
	if r.end = r.start + 1; r.job.Record.Result == nil {
		if _, err := s.node.KeptDigests(c.Context(), r.job.ID, r.output, r.start, r.end); err != nil {
			return nil, refuse.With(http.StatusConflict, "job %s has no file of shard %d yet", r.job.View.ID, r.start)
		}
	}
	return s.keptDownload(c, r, filename(r.job.View, fmt.Sprintf("-%s-%d.bin", r.output, r.start))), nil
}

func (s *Server) keptDownload(c *gate.Call, r keptRange, filename string) exchange.Download {
	return c.Resumed(exchange.Download{ContentType: "application/octet-stream", Filename: filename, Write: func(w io.Writer) error {
		return s.node.EachKeptFile(c.Context(), r.job.ID, r.output, r.start, r.end, func(file []byte) error {
			_, err := w.Write(file)
			return err
		})
	}})
}

// GetOutputPart lets an analyst's own machine read the files that a job has kept, as a later job's shards would.
func (s *Server) GetOutputPart(c *gate.Call) (any, error) {
	all, err := s.keptFiles(c)
	if err != nil {
		return nil, err
	}
	return s.sendPart(c, all.job.ID, all.output, all.end)
}

// GetInputPart does the same for the files that a job reads.
func (s *Server) GetInputPart(c *gate.Call, job jobs.Snapshot) (any, error) {
	var input contract.Input
	source, err := gate.Read(s.gate, func(l *ledger.Ledger) (source uint64, _ error) {
		if j := l.Job(job.ID); j != nil {
			input, source = j.KeptInput(c.PathValue("name"))
		}
		return source, gate.CheckMayReadFiles(l, c.Account.Name, source)
	})
	if err != nil {
		return nil, err
	}
	return s.sendPart(c, source, input.Source.Output, input.Source.Shards)
}

func (s *Server) sendPart(c *gate.Call, job uint64, output string, files uint64) (any, error) {
	part, found := inputs.ParseKeptPart(c.PathValue("part"), files)
	if !found {
		return nil, refuse.With(http.StatusNotFound, "there are no kept files of that name with the part %.40q", c.PathValue("part"))
	}
	data, err := s.parts.Read(c.Context(), job, output, part)
	if err != nil {
		return nil, err
	}
	return c.Resumed(exchange.Download{ContentType: "application/octet-stream", Filename: "", Write: exchange.Copying(bytes.NewReader(data))}), nil
}
