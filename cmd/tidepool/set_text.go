package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
)

// shownMembers keeps a study or a sweep to one screen.
const shownMembers = 20

// percentDone rounds down, so that only what is finished reads 100%.
func percentDone(job client.Job) string {
	const slack = 1e-9 // for a fraction that a float holds a little too low
	return fmt.Sprintf("%d%%", int(100*job.Done()+slack))
}

// describeMembers gives a set's few words in a list.
func describeMembers(m *client.Members) string {
	text := fmt.Sprintf("%s of %s jobs", m.Kind, count(m.Count))
	if m.Count == 1 {
		text = strings.TrimSuffix(text, "s")
	}
	if m.MoreToCome {
		text += " so far"
	}
	if m.Partial {
		text += ", and others that are not shared with you"
	}
	if m.Failed > 0 {
		text += fmt.Sprintf(", %s failed", count(m.Failed))
	}
	if m.Paused > 0 && len(m.Running) > 0 {
		text += fmt.Sprintf(", %s paused", count(m.Paused))
	}
	if m.Kind == client.Study && len(m.Running) > 0 {
		text += ", now " + strings.Join(m.Running, ", ")
	}
	return text
}

func writeMembers(w io.Writer, set client.Job) {
	jobs := slices.Concat(set.Members.Jobs, set.Members.Earlier)
	fmt.Fprintln(w)
	shown := jobs[:min(len(jobs), shownMembers)]
	writeRows(w, "JOB STATE DONE SHARDS PLACE", shown, func(job client.Job) []any {
		place := cmp.Or(job.Place, job.Name)
		if slices.ContainsFunc(set.Members.Earlier, func(earlier client.Job) bool { return earlier.ID == job.ID }) {
			place += " (earlier)"
		}
		return []any{job.ID, stateWord(job), percentDone(job), count(job.Shards), place}
	})
	if set.Members.Partial {
		fmt.Fprintln(w, "It has other jobs, which are not shared with you.")
	}
	if others := set.Members.Count + len(set.Members.Earlier) - len(shown); others > 0 {
		fmt.Fprintf(w, "For the other %s, run: tidepool job list --set %s\n", count(others), set.ID)
	}
}

func stateWord(job client.Job) string {
	if job.Dispute != nil {
		return string(job.State) + ", DISPUTED"
	}
	return string(job.State)
}
