package client

import (
	"context"
	"net/http"
	"time"
)

// A Load is what an operator may know of a job: whose it is and what it asks of the fleet, but not what it is about.
type Load struct {
	ID        string    `json:"job"`
	Analyst   string    `json:"analyst"`
	State     State     `json:"state"`
	Shards    uint64    `json:"shards"`
	Screened  uint64    `json:"screened"`
	Runs      uint64    `json:"runs"`
	Submitted time.Time `json:"submitted"`
}

// LoadList is all jobs that have not ended, oldest first.
type LoadList struct {
	Jobs []Load `json:"jobs"`
}

// Loads lists every analyst's running and paused jobs. It is for operators.
func (c *Client) Loads(ctx context.Context) (LoadList, error) {
	return call[LoadList](ctx, c, request{method: http.MethodGet, path: "/pool/jobs"})
}

// CancelAny stops any analyst's job for good, and lists those that are left. It is for operators.
func (c *Client) CancelAny(ctx context.Context, id string) (LoadList, error) {
	return call[LoadList](ctx, c, request{method: http.MethodPost, path: "/pool" + jobPath(id) + "/cancel"})
}
