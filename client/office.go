package client

import (
	"context"
	"net/http"
	"time"
)

// Terms are the limits that an office sets for all its machines, each of which also keeps its own.
// Sizes, rates and hours are written as on the command line. Zero, false and "always" set no limit. In a change, nil leaves a term as it is.
type Terms struct {
	// Paused lasts until it is set to false, and PausedUntil ends by itself. A change of either replaces both.
	Paused      *bool      `json:"paused,omitempty"`
	PausedUntil *time.Time `json:"paused_until,omitempty"`
	Cores       *int       `json:"cores,omitempty"`
	Memory      *string    `json:"memory,omitempty"`
	Disk        *string    `json:"disk,omitempty"`
	// Traffic is for a day, and Rate for a second.
	Traffic     *string `json:"traffic,omitempty"`
	Rate        *string `json:"rate,omitempty"`
	Hours       *string `json:"hours,omitempty"`
	MainsOnly   *bool   `json:"mains_only,omitempty"`
	BusyPercent *int    `json:"busy_percent,omitempty"`
	IdleMinutes *int    `json:"idle_minutes,omitempty"`
}

// MachineState is what an office's machine is doing, in a word.
type MachineState string

// The states. A machine that is available runs whatever work the pool has for it.
const (
	MachineAvailable MachineState = "available"
	MachineResting   MachineState = "resting"
	MachineOffline   MachineState = "offline"
	MachineLeft      MachineState = "left"
	MachineBanned    MachineState = "banned"
)

// TermsState says whether a connected machine keeps its office's terms. That is its agent's own word.
type TermsState string

// A machine's terms are pending for the moment that a change takes to reach it. They are unknown to an agent of 0.7.0 or earlier, which keeps only its own.
const (
	TermsKept    TermsState = "kept"
	TermsPending TermsState = "pending"
	TermsUnknown TermsState = "unknown"
)

// Machine is a worker as its office sees it.
type Machine struct {
	ID       uint32       `json:"id"`
	Name     string       `json:"name"`
	State    MachineState `json:"state"`
	LastSeen time.Time    `json:"last_seen"`
	// The rest is only for one that is connected. Why says why it rests.
	Why      string     `json:"why,omitempty"`
	Terms    TermsState `json:"terms,omitempty"`
	Slots    int        `json:"slots"`
	Version  string     `json:"version,omitempty"`
	Platform string     `json:"platform,omitempty"`
}

// MachinePage is some of an office's machines, in the order in which they joined.
type MachinePage struct {
	Machines []Machine `json:"machines"`
	// Next, if not empty, is where the next page starts.
	Next string `json:"next,omitempty"`
}

// Machines lists the caller's machines, from an earlier page's Next on. It is for offices, as are the calls on terms.
func (c *Client) Machines(ctx context.Context, after string, limit int) (MachinePage, error) {
	return call[MachinePage](ctx, c, request{method: http.MethodGet, path: "/office/machines" + query("after", after, "limit", limit)})
}

// Terms returns those of the caller's machines.
func (c *Client) Terms(ctx context.Context) (Terms, error) {
	return call[Terms](ctx, c, request{method: http.MethodGet, path: "/office/terms"})
}

// ChangeTerms sets some of them, and returns all.
func (c *Client) ChangeTerms(ctx context.Context, change Terms) (Terms, error) {
	return call[Terms](ctx, c, request{method: http.MethodPatch, path: "/office/terms", body: change})
}
