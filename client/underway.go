package client

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Underway counts a job's shards by what they are doing. A shard counts once for each machine that has it.
type Underway struct {
	Running int `json:"running"`
	// Loading wait for their kernel or inputs, Halted for a machine that is off or paused, and Queued for a busy one.
	Loading int `json:"loading"`
	Halted  int `json:"halted"`
	Queued  int `json:"queued"`
	// LongestSeconds is the most computing time that any of them has had so far.
	LongestSeconds float64 `json:"longest_seconds"`
}

// String says it in words. It is empty for nil.
func (u *Underway) String() string {
	if u == nil {
		return ""
	}
	var parts []string
	add := func(shards int, doing string) {
		if shards > 0 {
			parts = append(parts, humanize.Comma(int64(shards))+" "+doing)
		}
	}
	add(u.Running, "running")
	add(u.Loading, "waiting for the kernel or inputs")
	add(u.Halted, "on machines that are off or paused")
	add(u.Queued, "in line on busy machines")
	if len(parts) == 0 {
		return "none yet: no machine has been free to take one"
	}
	text := strings.Join(parts, ", ")
	if longest := time.Duration(u.LongestSeconds) * time.Second; longest > 0 {
		text += fmt.Sprintf("; the longest has run for %v", longest)
	}
	return text
}
