package api

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// keptRange is some shards' files of one output.
type keptRange struct {
	job        snapshot
	output     string
	start, end uint64
}

// keptFiles returns all the files of the output that a request's path names.
func (s *server) keptFiles(c *call) (keptRange, error) {
	job, err := s.namedJob(c)
	switch {
	case err != nil:
		return keptRange{}, err
	case job.record.Result == nil && (c.parameter("provisional") != "true" || c.PathValue("shard") == ""):
		return keptRange{}, refuse(http.StatusConflict, "%v", cmp.Or(job.view.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.view.ID)))
	}
	output := c.PathValue("output")
	if place := job.contract.OutputIndex(output); place < 0 || job.contract.Outputs[place].Reduce != contract.Files {
		return keptRange{}, refuse(http.StatusNotFound, "job %s keeps no files called %.220q", job.view.ID, output)
	}
	return keptRange{job, output, 0, job.contract.Shards}, nil
}

func (r keptRange) shard(text string) (uint64, error) {
	shard, err := strconv.ParseUint(text, 10, 64)
	if err != nil || shard >= r.job.contract.Shards {
		return 0, refuse(http.StatusNotFound, "job %s has no shard %.40q: its shards are 0 to %d", r.job.view.ID, text, r.job.contract.Shards-1)
	}
	return shard, nil
}

// someKeptFiles is [server.keptFiles] from the parameter first to the parameter last.
func (s *server) someKeptFiles(c *call) (keptRange, error) {
	r, err := s.keptFiles(c)
	if err != nil {
		return r, err
	}
	first, badFirst := r.shard(cmp.Or(c.parameter("first"), "0"))
	last, badLast := r.shard(cmp.Or(c.parameter("last"), fmt.Sprint(r.end-1)))
	if err = cmp.Or(badFirst, badLast); err == nil && last < first {
		err = invalid("first is %d, and last only %d", first, last)
	}
	r.start, r.end = first, last+1
	return r, err
}

func (s *server) getKeptDigests(c *call) (any, error) {
	r, err := s.someKeptFiles(c)
	if err != nil {
		return nil, err
	}
	return s.resumedFromObjects(c, download{"application/octet-stream", "", func(w io.Writer) error {
		return s.node.EachKeptDigest(c.Context(), r.job.id, r.output, r.start, r.end, func(digest contract.Digest) error {
			var encoded contract.Encoder
			encoded.Digest(digest)
			_, err := w.Write(encoded)
			return err
		})
	}}), nil
}

func (s *server) getKeptFiles(c *call) (any, error) {
	r, err := s.someKeptFiles(c)
	if err != nil {
		return nil, err
	}
	return s.keptDownload(c, r, ""), nil
}

func (s *server) getKeptFile(c *call) (any, error) {
	r, err := s.keptFiles(c)
	if err == nil {
		r.start, err = r.shard(c.PathValue("shard"))
	}
	if err != nil {
		return nil, err
	}
	r.end = r.start + 1
	if r.job.record.Result == nil && s.node.EachKeptDigest(c.Context(), r.job.id, r.output, r.start, r.end, func(contract.Digest) error { return nil }) != nil {
		return nil, refuse(http.StatusConflict, "the file of shard %d has not come yet", r.start)
	}
	if r.job.contract.MayFail > 0 && r.job.record.Result != nil {
		job, err := s.withFailedShards(c, r.job)
		if c.releaseOutputs(); err != nil {
			return nil, err
		} else if slices.Contains(job.FailedShards, r.start) {
			return nil, refuse(http.StatusNotFound, "shard %d of job %s failed, so it has no file", r.start, job.ID)
		}
	}
	return s.keptDownload(c, r, filename(r.job.view, fmt.Sprintf("-%s-%d.bin", r.output, r.start))), nil
}

func (s *server) keptDownload(c *call, r keptRange, filename string) download {
	return s.resumedFromObjects(c, download{"application/octet-stream", filename, func(w io.Writer) error {
		return s.node.EachKeptFile(c.Context(), r.job.id, r.output, r.start, r.end, func(file []byte) error {
			_, err := w.Write(file)
			return err
		})
	}})
}
