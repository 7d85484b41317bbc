package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/reduce"
)

// jobWithOutputs returns the job in the request's path with what outputs it has.
func (s *server) jobWithOutputs(c *call) (client.Job, error) {
	job, err := s.namedJob(c)
	if err != nil {
		return client.Job{}, err
	}
	return s.withOutputs(c, job)
}

func (s *server) withOutputs(c *call, job snapshot) (_ client.Job, err error) {
	for {
		before := job
		if err := s.awaitOutputs(c, before); err != nil {
			return client.Job{}, err
		}
		value, provisional, valueErr := s.valueOf(c, before)
		// The value was read after the job. If the job has since ended or been reopened, they may not belong together.
		// A sealed job's never change. But if they are large, a dispute may have come while the call waited for room.
		if before.view.State != client.Sealed || valueErr != nil || outputBytes(before) >= smallBytes {
			job, err = s.namedJob(c)
		}
		switch {
		case err != nil:
			return client.Job{}, err
		case job.record.State != before.record.State:
			continue
		case valueErr != nil:
			return client.Job{}, valueErr
		case value != nil:
			job.view.Outputs, job.view.Columns, job.view.ProvisionalShards = value.Outputs(), viewColumns(job.record.Settings), provisional
			job.view.FailedShards, job.view.OnlyShards = value.FailedShards(), job.contract.OnlyShards
		}
		if len(job.view.FailedShards) > 0 && c.isFromOldCommand() {
			return client.Job{}, tooOldForFailures(job)
		}
		return s.withReceipt(job), nil
	}
}

// isFromOldCommand reports a caller that reads only exports of version 1. It would also drop failed_shards, and so show a part of a sum as the whole.
func (c *call) isFromOldCommand() bool {
	return c.Header.Get(client.LifeHeader) == client.LifeOfOldCommands
}

func tooOldForFailures(job snapshot) error {
	return refuse(http.StatusConflict, "job %s has may_fail, and your tidepool is too old to tell which shards it lacks: upgrade it", job.view.ID)
}

// withFailedShards reads a job's outputs for that list alone, if it may have one. The ledger knows no value.
func (s *server) withFailedShards(c *call, job snapshot) (client.Job, error) {
	if job.view.Members != nil || job.contract.MayFail == 0 || job.record.Result == nil {
		return s.withReceipt(job), nil
	}
	view, err := s.jobWithOutputs(c)
	view.Outputs, view.Columns, view.ProvisionalShards = nil, nil, 0
	return view, err
}

func (s *server) valueOf(c *call, job snapshot) (value *reduce.Value, provisional uint64, err error) {
	switch job.view.State {
	case client.Sealed, client.Screened:
		value, err = s.node.Root(c.Context(), job.id)
	case client.Running, client.Paused, client.Failed:
		// A script that has waited for a job's end would take any outputs for its result.
		if job.view.State != client.Failed || c.isOn("partial") {
			value, provisional, err = s.node.Provisional(c.Context(), job.id)
		}
	}
	return value, provisional, err
}

// getOutputs answers with the job and its outputs, or with a file of them if a format is named.
func (s *server) getOutputs(c *call) (any, error) {
	job, err := s.jobWithOutputs(c)
	format := c.parameter("format")
	switch {
	case err != nil:
		return nil, err
	case format == "":
		return download{"application/json", "", job.WriteJSON}, nil
	case job.Outputs == nil:
		return nil, refuse(http.StatusConflict, "%v", job.NoOutputs())
	case format == "csv":
		return download{"text/csv; charset=utf-8", filename(job, ".csv"), job.WriteCSV}, nil
	case format == "json":
		return download{"application/json", filename(job, ".json"), job.WriteJSON}, nil
	}
	return nil, invalid(`format is %.40q, but must be "csv" or "json"`, format)
}

// getRoot answers with a job's outputs in their exact encoding, from which a later job's input is made.
func (s *server) getRoot(c *call) (any, error) {
	job, err := s.namedJob(c)
	if err != nil {
		return nil, err
	}
	root, err := s.rootOf(c, job)
	if err != nil {
		return nil, err
	} else if job.contract.MayFail > 0 && c.isFromOldCommand() { // which would take their list for outputs, even an empty one
		return nil, tooOldForFailures(job)
	}
	return resumed(c, download{"application/octet-stream", "", copying(bytes.NewReader(root.Encode()))}), nil
}

func noResult(job snapshot) error {
	return refuse(http.StatusConflict, "%v", cmp.Or(job.view.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.view.ID)))
}

// rootOf returns the outputs of a job that a later one may read.
func (s *server) rootOf(c *call, job snapshot) (*reduce.Value, error) {
	switch {
	case job.view.Dispute != nil:
		return nil, refuse(http.StatusConflict, "job %s is disputed: submit it again, and use its new result", job.view.ID)
	case job.record.Result == nil:
		return nil, noResult(job)
	}
	if err := s.awaitOutputs(c, job); err != nil {
		return nil, err
	}
	root, err := s.node.Root(c.Context(), job.id)
	if errors.Is(err, coordinator.ErrNoResult) {
		return nil, refuse(http.StatusConflict, "job %s is being sealed: `tidepool wait %[1]s` waits for it", job.view.ID)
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
	if len(job.FailedShards) > 0 {
		trust += "-incomplete"
	}
	return job.ID + "-" + trust + extension
}

func (s *server) getExport(c *call) (any, error) {
	job, err := s.namedJob(c)
	switch {
	case err != nil:
		return nil, err
	case job.view.State == client.Screened:
		return nil, refuse(http.StatusConflict, "job %s is screened, and only a sealed job can be exported: `tidepool seal %[1]s` buys the missing votes", job.view.ID)
	case job.view.State != client.Sealed:
		return nil, refuse(http.StatusConflict, "job %s is %s, and only a sealed job can be exported", job.view.ID, job.view.State)
	case job.view.Dispute != nil && !c.isOn("disputed"):
		// The seal was signed before the dispute, so the file itself would look sound.
		return nil, refuse(http.StatusConflict, "job %s is disputed: %v. To have the file as evidence, run `tidepool export %[1]s --disputed`", job.view.ID, job.view.Dispute)
	}
	if err := s.awaitOutputs(c, job); err != nil {
		return nil, err
	}
	source, err := s.node.Export(c.Context(), job.id)
	if err != nil {
		return nil, err
	}
	s.startChecksOfExport(c, job.id)
	s.files.Supply(c.Context(), &source, job.record.Order.KeptBy...)
	if job.contract.UploadedBytes() > uint64(outputBytes(job)) {
		// The inputs come first, and may take hours. Others can have the room meanwhile.
		c.releaseOutputs()
		subtree := source.Subtree
		source.Subtree = func(index int, block reduce.Block) ([]byte, error) {
			if err := s.reserveOutputs(c, job); err != nil {
				return nil, err
			}
			return subtree(index, block)
		}
	}
	return resumed(c, download{"application/zip", filename(job.view, ".zip"), func(w io.Writer) error { return bundle.Write(w, source) }}), nil
}
