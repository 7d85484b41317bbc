package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/jobfile"
)

// A pool knows a sweep only as ordinary jobs with labels: sweep:ID, variant:3/50, and NAME=VALUE for each parameter.
const (
	sweepLabel   = "sweep:"
	variantLabel = "variant:%d/%d"
)

// A Variant is one job of a sweep.
type Variant struct {
	// Number counts from 1, in the order of the sweep's file.
	Number     int               `json:"variant"`
	Parameters map[string]string `json:"parameters"`
	Job

	// stopped says that the job has taken the place of a longer one.
	stopped bool
}

var sweepPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

// SubmitSweep submits each variant, to run level with the others. A second call with the same id makes only the jobs that are missing.
func (c *Client) SubmitSweep(ctx context.Context, id string, variants []jobfile.Variant, options SubmitOptions) (submitted []Variant, err error) {
	if !sweepPattern.MatchString(id) {
		return nil, errors.New("a sweep's id is up to 64 letters, digits, _, . and -, and starts with neither of the last two")
	}
	for _, v := range variants {
		if err := checkFreeLabels(options.Labels, v.Parameters); err != nil {
			return nil, err
		}
	}
	if err := jobfile.CheckUnchanged(variants); err != nil {
		return nil, err
	}
	options.Abreast = true
	for i, v := range variants {
		options.Key = fmt.Sprintf("%s%s:%d", sweepLabel, id, i+1)
		own := options
		own.Labels = slices.Concat(options.Labels, []string{sweepLabel + id, fmt.Sprintf(variantLabel, i+1, len(variants))}, jobfile.Assignments(v.Parameters))
		job, err := c.submitChecked(ctx, v.Job, own)
		if err != nil {
			return submitted, err
		}
		if job.State == Cancelled { // none is new yet, since variants are made in order
			return nil, fmt.Errorf("sweep %s was submitted before, and its variant %d was stopped or cancelled: choose another id to run it again", id, i+1)
		}
		submitted = append(submitted, Variant{Number: i + 1, Parameters: v.Parameters, Job: job})
	}
	return submitted, nil
}

func checkFreeLabels(labels []string, parameters map[string]string) error {
	columns := map[string]string{} // a sweep's table has one for each name
	for _, label := range labels {
		name, _, assigns := strings.Cut(label, "=")
		if assigns {
			if columns[name] = cmp.Or(columns[name], label); columns[name] != label {
				return fmt.Errorf("the labels %.80q and %.80q give one column of the sweep's table two values: keep one", columns[name], label)
			}
		}
		if _, taken := parameters[name]; assigns && taken || strings.HasPrefix(label, sweepLabel) || strings.HasPrefix(label, "variant:") {
			return fmt.Errorf("the label %.80q would pass for one of the sweep's own, which name it, its variants and their parameters: choose another", label)
		}
	}
	return nil
}

// CheckParameters fails if a label that was added later leaves it open what the variant ran with.
func (v Variant) CheckParameters() error {
	for _, label := range v.Labels {
		if name, value, ok := strings.Cut(label, "="); ok && v.Parameters[name] != value {
			return fmt.Errorf("variant %d has both the labels %.80q and %.80q: remove the one that is not its parameter, with `tidepool job unlabel %s LABEL`",
				v.Number, label, name+"="+v.Parameters[name], v.ID)
		}
	}
	return nil
}

// Sweep returns the newest job of each variant, in order and without outputs, and how many variants the sweep should have.
func (c *Client) Sweep(ctx context.Context, id string) (variants []Variant, total int, err error) {
	variants, _, total, err = c.sweep(ctx, id)
	return variants, total, err
}

// sweep also returns the earlier jobs of variants that are unfinished, as one is after its base was extended again.
func (c *Client) sweep(ctx context.Context, id string) (variants, superseded []Variant, total int, err error) {
	jobs, err := c.sweepJobs(ctx, id)
	if err != nil {
		return nil, nil, 0, err
	}
	newest := map[int]Variant{}
	for _, job := range slices.Backward(jobs) {
		v := Variant{Parameters: map[string]string{}, Job: job}
		for _, label := range job.Labels {
			if name, value, ok := strings.Cut(label, "="); ok {
				v.Parameters[name] = value
			} else {
				_, _ = fmt.Sscanf(label, variantLabel, &v.Number, &total) // other labels do not match
			}
		}
		if v.Number > 0 {
			before, replaces := newest[v.Number]
			if replaces && before.unfinished() {
				superseded = append(superseded, before)
			}
			ranAgainShorter := before.Shards > v.Shards && v.Extends == "" // as a job does that ended before it could be stopped
			v.stopped = v.StoppedFrom != "" || before.StoppedAs == v.ID || ranAgainShorter
			newest[v.Number] = v
		}
	}
	if len(newest) == 0 {
		return nil, nil, 0, fmt.Errorf("there is no sweep %.80q: `tidepool job list` shows each sweep's id after %q", id, sweepLabel)
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b Variant) int { return cmp.Compare(a.Number, b.Number) }), superseded, total, nil
}

func (v Variant) unfinished() bool { return !v.State.Ended() || v.WorkKept }

// CancelSweep cancels every unfinished job of a sweep. It returns the variants, and how many of them had such a job.
func (c *Client) CancelSweep(ctx context.Context, id string) (variants []Variant, cancelled int, err error) {
	variants, superseded, _, err := c.sweep(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	numbers := map[int]bool{}
	for _, jobs := range [][]Variant{superseded, variants} {
		for i, v := range jobs {
			if !v.unfinished() {
				continue
			}
			if jobs[i].Job, err = c.cancelUnlessEnded(ctx, v.ID); err != nil {
				return nil, 0, err
			}
			if jobs[i].State == Cancelled {
				numbers[v.Number] = true
			}
		}
	}
	return variants, len(numbers), nil
}

// cancelUnlessEnded takes a job as it is, if it has ended since it was listed.
func (c *Client) cancelUnlessEnded(ctx context.Context, id string) (Job, error) {
	job, err := c.Cancel(ctx, id)
	if err != nil {
		if now, unknown := c.Status(ctx, id); unknown == nil && !(Variant{Job: now}).unfinished() {
			return now, nil
		}
	}
	return job, err
}

// sweepJobs returns one analyst's jobs, since anybody can share a job that has the sweep's label.
func (c *Client) sweepJobs(ctx context.Context, id string) ([]Job, error) {
	me, err := c.Me(ctx)
	if err != nil {
		return nil, err
	}
	byAnalyst := map[string][]Job{}
	for filter := (JobFilter{Label: sweepLabel + id, Limit: jobfile.MaxVariants}); ; {
		page, err := c.Jobs(ctx, filter)
		if err != nil {
			return nil, err
		}
		for _, job := range page.Jobs {
			byAnalyst[job.Analyst] = append(byAnalyst[job.Analyst], job)
		}
		if filter.After = page.Next; page.Next == "" {
			break
		}
	}
	names := slices.Sorted(maps.Keys(byAnalyst))
	switch {
	case len(names) == 1:
		return byAnalyst[names[0]], nil
	case len(names) > 1 && byAnalyst[me.Name] == nil:
		return nil, fmt.Errorf("%s have each shared a sweep %.80q with you: ask all but one to unshare theirs", strings.Join(names, " and "), id)
	}
	return byAnalyst[me.Name], nil
}

// StopSweep cuts every variant that has not failed or been cancelled to the same first shards. If shards
// is zero, that is as many as the slowest has done. After an error, a second call finishes the work.
// An earlier extension of such a variant is cancelled, if it is unfinished and longer than that.
func (c *Client) StopSweep(ctx context.Context, id string, shards uint64) (variants []Variant, kept uint64, err error) {
	variants, superseded, _, err := c.sweep(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	live := slices.DeleteFunc(slices.Clone(variants), func(v Variant) bool { return v.Err() != nil && !v.WorkKept })
	if len(live) == 0 {
		return nil, 0, fmt.Errorf("every variant of sweep %s has failed or been cancelled", id)
	}
	if shards = cmp.Or(shards, commonShards(live)); shards == 0 {
		return nil, 0, fmt.Errorf("a variant of sweep %s has not finished any shard: wait, or name a number of shards", id)
	}
	for _, v := range live {
		if v.Shards == shards && v.State != Paused {
			continue
		}
		at := slices.IndexFunc(variants, func(other Variant) bool { return other.Number == v.Number })
		if variants[at].Job, err = c.Stop(ctx, v.ID, Stop{Shards: shards}); err != nil {
			return nil, 0, fmt.Errorf("variant %d: %w", v.Number, err)
		}
	}
	for _, v := range superseded {
		wasCut := slices.ContainsFunc(live, func(newer Variant) bool { return newer.Number == v.Number })
		if !wasCut || v.Extends == "" || v.Shards <= shards {
			continue
		}
		if _, err := c.cancelUnlessEnded(ctx, v.ID); err != nil {
			return nil, 0, fmt.Errorf("an earlier job of variant %d: %w", v.Number, err)
		}
	}
	return variants, shards, nil
}

// commonShards keeps to the choice of an earlier stop, if some variants have had it.
func commonShards(variants []Variant) uint64 {
	shortest, done, stopped := variants[0].Shards, variants[0].Progress(), false
	for _, v := range variants {
		shortest, done, stopped = min(shortest, v.Shards), min(done, v.Progress()), stopped || v.stopped
	}
	if stopped {
		return shortest
	}
	return done
}
