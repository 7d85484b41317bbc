package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// pollSeconds is how long the pool holds each of Wait's requests, unless many are waiting. A job's
// end cuts it short, so it only paces the progress reports. It is well under quickSilence.
const pollSeconds = 0.5

func jobPath(id string) string { return "/jobs" + segment(id) }

// job does a request whose answer is a job, and keeps its receipt.
func (c *Client) job(ctx context.Context, r request) (Job, error) {
	job, err := call[Job](ctx, c, r)
	c.receipts.keepJob(job)
	return job, err
}

// Status returns the job as it is now, without outputs. It is never stale.
func (c *Client) Status(ctx context.Context, id string) (Job, error) {
	return c.job(ctx, request{method: http.MethodGet, path: jobPath(id)})
}

// Summary is [Client.Status], but lists only so many of a set's first jobs.
func (c *Client) Summary(ctx context.Context, id string, jobs int) (Job, error) {
	return c.job(ctx, request{method: http.MethodGet, path: jobPath(id) + "?jobs=" + strconv.Itoa(jobs)})
}

// Outputs returns the job with its outputs, which are provisional while it runs. A failed job has none.
func (c *Client) Outputs(ctx context.Context, id string) (Job, error) {
	return c.outputs(ctx, id, false)
}

// PartialOutputs is [Client.Outputs], but also gives those of the first shards that a failed job has kept.
func (c *Client) PartialOutputs(ctx context.Context, id string) (Job, error) {
	return c.outputs(ctx, id, true)
}

func (c *Client) outputs(ctx context.Context, id string, partial bool) (Job, error) {
	job, err := c.job(ctx, request{method: http.MethodGet, path: jobPath(id) + "/outputs" + query("partial", partial), bulk: true})
	if err != nil {
		return job, err
	}
	return c.declared(ctx, job)
}

// declared tells a job's outputs what its contract says of them, if they need that.
func (c *Client) declared(ctx context.Context, job Job) (Job, error) {
	for name := range job.Outputs {
		// Such a name makes a summary only of a sum, and the answer does not say what is one.
		if strings.HasSuffix(name, jobfile.MeanSuffix) || strings.HasSuffix(name, jobfile.HistogramSuffix) {
			terms, err := c.Contract(ctx, job.ID)
			if err != nil {
				return Job{}, err
			}
			job.Outputs.Declare(terms.Outputs)
			break
		}
	}
	return job, nil
}

// Wait returns the job once it has ended, with its outputs if it has any. A
// failed job is no error here: see [Job.Err]. Wait rides out pauses, fail-overs
// and outages of any length. Meanwhile it calls onProgress, if that is not nil,
// with the job as last seen, whose Waiting field describes any outage. A set
// then lacks the list of its jobs. Those calls come more seldom while many clients wait.
func (c *Client) Wait(ctx context.Context, id string, onProgress func(Job)) (Job, error) {
	seen, longestRest := Job{ID: id}, firstRest
	for {
		job, err := c.job(ctx, request{method: http.MethodGet, path: jobPath(id) + query("wait", pollSeconds, "brief", true, "outputs", true)})
		if err == nil && job.Outputs != nil { // small ones come with the job's end
			job, err = c.declared(ctx, job)
		} else if err == nil && job.Members == nil && (job.State == Sealed || job.State == Screened) {
			job, err = c.Outputs(ctx, id)
		}
		refused, _ := errors.AsType[*Error](err)
		switch {
		case err == nil && job.State.Ended():
			return job, nil
		case err == nil:
			seen, longestRest = job, firstRest
		case ctx.Err() != nil:
			return seen, ctx.Err()
		case errors.Is(err, ErrUnavailable):
			seen.Waiting = ErrUnavailable.Error() + "; still trying"
		case refused != nil && refused.Status == http.StatusLocked:
			seen.Waiting = refused.Message
			pause(ctx)
		default:
			return seen, err
		}
		if onProgress != nil {
			onProgress(seen)
		}
		if errors.Is(err, ErrUnavailable) {
			wait.For(ctx, rand.N(longestRest))
			longestRest = min(2*longestRest, lastRest)
		}
	}
}

// Jobs lists the jobs that this analyst submitted, and those shared with them.
func (c *Client) Jobs(ctx context.Context, f JobFilter) (JobPage, error) {
	path := "/jobs" + query("state", f.State, "label", f.Label, "search", f.Search, "sets", f.Sets, "set", f.Set, "after", f.After, "limit", f.Limit)
	return call[JobPage](ctx, c, request{method: http.MethodGet, path: path})
}

// Contract returns all that decides the job's result.
func (c *Client) Contract(ctx context.Context, id string) (*contract.Contract, error) {
	return call[*contract.Contract](ctx, c, request{method: http.MethodGet, path: jobPath(id) + "/contract"})
}

// Change alters a job's settings.
func (c *Client) Change(ctx context.Context, id string, change Change) (Job, error) {
	return c.job(ctx, request{method: http.MethodPatch, path: jobPath(id), body: change})
}

// Cancel stops a job for good.
func (c *Client) Cancel(ctx context.Context, id string) (Job, error) {
	return c.job(ctx, request{method: http.MethodPost, path: jobPath(id) + "/cancel"})
}

// StartChecks has the checks of the caller's own sealed job or set run at once, in the caller's share. They would otherwise wait for idle machines.
func (c *Client) StartChecks(ctx context.Context, id string) (Job, error) {
	return c.job(ctx, request{method: http.MethodPost, path: jobPath(id) + "/checks"})
}

// Stop cancels a job, and returns a new one of only its first shards, which takes over their
// work. That has the result of the shorter job submitted whole. A retry returns the same job.
func (c *Client) Stop(ctx context.Context, id string, stop Stop) (Job, error) {
	return c.job(ctx, request{method: http.MethodPost, path: jobPath(id) + "/stop", body: stop})
}

// Seal raises a screening or paired job to standard assurance, and buys only the missing votes.
func (c *Client) Seal(ctx context.Context, id string) (Job, error) {
	return c.job(ctx, request{method: http.MethodPost, path: jobPath(id) + "/seal"})
}

// Delete removes a job that has ended, with its result.
func (c *Client) Delete(ctx context.Context, id string) error {
	return c.do(ctx, request{method: http.MethodDelete, path: jobPath(id)})
}

// DeleteRuns is for a study that has been run more than once, which [Client.Delete] refuses.
// runs is "all", "earlier" for the jobs that its latest run does not use, or "latest" for those that it added.
func (c *Client) DeleteRuns(ctx context.Context, id, runs string) error {
	return c.do(ctx, request{method: http.MethodDelete, path: jobPath(id) + query("runs", runs)})
}

// Uphold is an operator's. It lifts the dispute of a job whose result a vouched job has sealed since.
func (c *Client) Uphold(ctx context.Context, id string) error {
	return c.do(ctx, request{method: http.MethodDelete, path: "/disputes" + segment(id)})
}

// Export writes the one file from which anyone can replay a sealed job. After
// an error, what was written is incomplete.
func (c *Client) Export(ctx context.Context, id string, w io.Writer) error {
	return c.ResumeExport(ctx, id, false, nil, w)
}

// ExportEvenIfDisputed is [Client.Export] without its refusal of a disputed job. The file does not show the dispute.
func (c *Client) ExportEvenIfDisputed(ctx context.Context, id string, w io.Writer) error {
	return c.ResumeExport(ctx, id, true, nil, w)
}

// JobFile returns the kernel of one of the caller's own jobs, or one of its whole inputs, indexes or chunks. It checks the hash.
func (c *Client) JobFile(ctx context.Context, id string, hash contract.Hash) ([]byte, error) {
	var file bytes.Buffer
	if err := c.download(ctx, jobPath(id)+"/files/"+hash.String(), &download{to: &file, sameEachTime: true}); err != nil {
		return nil, err
	}
	if got := contract.HashOf(file.Bytes()); got != hash {
		return nil, fmt.Errorf("the pool sent a file with the hash %v in place of %v", got, hash)
	}
	return file.Bytes(), nil
}

// AttachReport stores a self-contained HTML page, which the pool's web page shows with the job.
func (c *Client) AttachReport(ctx context.Context, id string, html []byte) (Job, error) {
	return c.putReport(ctx, jobPath(id)+"/report", html)
}

// AttachPrivateReport stores a page that the job's own analyst sees in place of its report, until that is replaced.
func (c *Client) AttachPrivateReport(ctx context.Context, id string, html []byte) (Job, error) {
	return c.putReport(ctx, jobPath(id)+"/private-report", html)
}

func (c *Client) putReport(ctx context.Context, path string, html []byte) (Job, error) {
	page := &upload{size: uint64(len(html)), open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(html)), nil }}
	return c.job(ctx, request{method: http.MethodPut, path: path, upload: page, bulk: true})
}

// Estimate forecasts a job's time and cost on the fleet as it is now.
func (c *Client) Estimate(ctx context.Context, job EstimateRequest) (Estimate, error) {
	path := "/estimate" + query("shards", job.Shards, "shard_seconds", job.ShardSeconds, "longest_seconds", job.LongestSeconds,
		"assurance", job.Assurance, "group", job.Group, "result_bytes", job.ResultBytes, "memory_bytes", job.MemoryBytes)
	return call[Estimate](ctx, c, request{method: http.MethodGet, path: path})
}
