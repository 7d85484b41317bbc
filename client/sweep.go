package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/jobfile"
)

// A Variant is one job of a sweep.
type Variant struct {
	// Number counts from 1, in the order of the sweep's file.
	Number     int               `json:"variant"`
	Parameters map[string]string `json:"parameters"`
	Job
}

var sweepPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

// SubmitSweep makes a set of the variants, which run level with each other. A second call with the same id makes only the jobs that are missing.
// The pool takes all of them or none. Only if it is too old for that, or they differ in thousands of files, are they submitted one by one.
func (c *Client) SubmitSweep(ctx context.Context, id string, variants []jobfile.Variant, options SubmitOptions) (submitted []Variant, err error) {
	if !sweepPattern.MatchString(id) {
		return nil, errors.New("a sweep's id is up to 64 letters, digits, _, . and -, and starts with neither of the last two")
	}
	if len(variants) == 0 {
		return nil, errors.New("a sweep needs a variant")
	}
	if err := jobfile.CheckUnchanged(variants); err != nil {
		return nil, err
	}
	// The labels are only to find the jobs by.
	first, labels := variants[0], append(slices.Clone(options.Labels), "sweep:"+id)
	set, err := c.OpenSet(ctx, NewSet{
		Kind: Sweep, Key: id, Name: first.Name, Group: first.Group, Assurance: first.Assurance, Labels: labels, Places: uint32(len(variants)),
	})
	if err != nil {
		return nil, err
	}
	options.Key, options.Set, options.Place, options.Parameters, options.Afresh, options.Labels = "", "", "", nil, false, labels
	if whole, err := c.submitAtOnce(ctx, set, variants, options); err == nil {
		return whole.Members.Variants(), nil
	} else if !errors.Is(err, errNotAtOnce) {
		return nil, err
	}
	options.Set, options.Abreast = set.ID, true
	for _, i := range filledFirst(set, len(variants)) {
		v := variants[i]
		options.Place, options.Parameters = strconv.Itoa(i+1), v.Parameters
		options.Labels = slices.Concat(labels, []string{fmt.Sprintf("variant:%d/%d", i+1, len(variants))}, jobfile.Assignments(v.Parameters))
		job, err := c.submitChecked(ctx, v.Job, options)
		if err != nil {
			return submitted, err
		}
		if job.State == Cancelled { // none is new yet
			return nil, fmt.Errorf("sweep %s was submitted before, and its variant %d was stopped or cancelled: choose another id to run it again", id, i+1)
		}
		submitted = append(submitted, Variant{Number: i + 1, Parameters: v.Parameters, Job: job})
	}
	slices.SortFunc(submitted, byNumber)
	return submitted, nil
}

// filledFirst orders the indexes of a sweep's variants. Those that it has come first, so that one which differs refuses the sweep before any job is made.
func filledFirst(set Job, variants int) []int {
	has := map[int]bool{}
	for _, v := range cmp.Or(set.Members, &Members{}).Variants() {
		has[v.Number-1] = true
	}
	var filled, lacking []int
	for i := range variants {
		if has[i] {
			filled = append(filled, i)
		} else {
			lacking = append(lacking, i)
		}
	}
	return append(filled, lacking...)
}

func byNumber(a, b Variant) int { return cmp.Compare(a.Number, b.Number) }

// Variants returns the current jobs of a sweep, in order and without outputs.
func (m *Members) Variants() (variants []Variant) {
	for _, job := range m.Jobs {
		number, _ := strconv.Atoi(job.Place)
		variants = append(variants, Variant{Number: number, Parameters: job.Parameters, Job: job})
	}
	slices.SortStableFunc(variants, byNumber)
	return variants
}

// Sweep returns the current job of each variant, in order and without outputs, and how many variants the sweep should have.
func (c *Client) Sweep(ctx context.Context, id string) (variants []Variant, total int, err error) {
	set, err := c.findSweep(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	return set.Members.Variants(), int(set.Members.Places), nil
}

func (c *Client) findSweep(ctx context.Context, id string) (Job, error) {
	set, err := c.FindSet(ctx, Sweep, id)
	if err == nil && (set.Members == nil || len(set.Members.Jobs) == 0) {
		err = fmt.Errorf("sweep %.80q has no jobs", id)
	}
	return set, err
}

// CancelSweep cancels every unfinished job of a sweep. It returns the variants, and how many of them had such a job.
func (c *Client) CancelSweep(ctx context.Context, id string) (variants []Variant, cancelled int, err error) {
	before, err := c.findSweep(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	after, err := c.Cancel(ctx, before.ID)
	if err != nil {
		return nil, 0, err
	}
	places, endedByItself := map[string]bool{}, map[string]bool{}
	for _, job := range after.Members.Jobs {
		endedByItself[job.ID] = job.State != Cancelled
	}
	for _, job := range slices.Concat(before.Members.Jobs, before.Members.Earlier) {
		if (!job.State.Ended() || job.WorkKept) && !endedByItself[job.ID] {
			places[job.Place] = true
		}
	}
	return after.Members.Variants(), len(places), nil
}

// StopSweep cuts every variant to the same first shards, or else cuts none. One that was cancelled, or failed before that length, stays as it is.
// If shards is zero, that is as many as the slowest has done.
func (c *Client) StopSweep(ctx context.Context, id string, shards uint64) (variants []Variant, kept uint64, err error) {
	set, err := c.findSweep(ctx, id)
	if err == nil {
		set, err = c.Stop(ctx, set.ID, Stop{Shards: shards})
	}
	if err != nil {
		return nil, 0, err
	}
	for _, job := range set.Members.Jobs {
		if job.Err() == nil {
			kept = job.Shards
		}
	}
	return set.Members.Variants(), kept, nil
}
