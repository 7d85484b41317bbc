package flood

import (
	"context"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// floodsLabel, and then its stem, labels each job that keeps floods. So any later study of the same analyst finds it.
const floodsLabel = "floods-"

func (j *Job) labels() []string {
	if j.keepsWater() {
		return []string{"flood", floodsLabel + j.stem()}
	}
	return []string{"flood"}
}

// takeEarlier sets a job's result to an earlier job that has solved its floods, or to an extension of the one that has solved most.
// It does nothing if the job's own place has it already, since submitting it again is what keeps it in the study's set.
func (p *Pool) takeEarlier(ctx context.Context, job *Job) (taken bool, err error) {
	var best client.Job
	shards := job.File.Contract.Shards
	for filter := (client.JobFilter{Label: floodsLabel + job.stem()}); ; {
		page, err := p.Client.Jobs(ctx, filter)
		if err != nil {
			return false, err
		}
		for _, earlier := range page.Jobs {
			switch {
			case earlier.Analyst != p.analyst || !job.mayBeginWith(earlier):
			case earlier.Shards == shards && earlier.Set == p.set && earlier.Place == job.Label && job.isFulfilledBy(earlier):
				return false, nil
			case earlier.State == client.Sealed && earlier.Shards > best.Shards:
				best = earlier
			}
		}
		if filter.After = page.Next; page.Next == "" {
			break
		}
	}
	if job.Result = best; best.Shards > 0 && best.Shards < shards {
		job.Result, err = p.Client.Extend(ctx, best.ID, client.Extension{Shards: shards, Set: p.set, Place: job.Label, Name: job.File.Name})
	}
	return best.Shards > 0, err
}

// isFulfilledBy reports whether the pool would answer a submission with an earlier job of its place and contract. A screened one may have been sealed since.
func (j *Job) isFulfilledBy(earlier client.Job) bool {
	sealedSince := earlier.State == client.Sealed && j.File.Assurance != jobfile.DefaultAssurance
	return (earlier.Assurance == j.File.Assurance || sealedSince) && (earlier.Err() == nil || earlier.WorkKept)
}

// mayBeginWith reports whether an earlier job is the first shards of this one, on the same machines and with as much assurance.
func (j *Job) mayBeginWith(earlier client.Job) bool {
	const strict = "strict"
	f, terms := j.File, *j.File.Contract
	terms.Shards = min(earlier.Shards, terms.Shards)
	assured := earlier.Assurance == f.Assurance || f.Assurance != strict && earlier.Shards == f.Contract.Shards // an extension pays for its base's
	return earlier.ContractHash == terms.Hash() && earlier.Dispute == nil && earlier.Group == f.Group && (earlier.Vouched || !f.Vouched) && assured
}

// fetchWater downloads the floods of a job that has ended, if the study reads them.
func (p *Pool) fetchWater(ctx context.Context, job *Job) error {
	if !job.NeedsWater() {
		return nil
	}
	kept, err := p.Client.KeptFiles(ctx, job.Result, job.keptOutput())
	if err != nil {
		return err
	}
	files := make([][]byte, len(kept.Digests))
	if err := kept.Each(ctx, nil, func(shard uint64, file []byte) error { files[shard] = file; return nil }); err != nil {
		return err
	}
	return job.setFiles(files)
}

func (j *Job) readsBuildings() bool {
	return slices.ContainsFunc(j.File.Contract.Inputs, func(input contract.Input) bool { return input.Name == sim.BuildingsInput })
}

// withdrawPricing cancels the unfinished jobs of a set's earlier runs that may be handing buildings to machines outside a group.
func (p *Pool) withdrawPricing(ctx context.Context, group string) error {
	set, err := p.Client.Status(ctx, p.set)
	if err != nil || set.Members == nil {
		return err
	}
	for _, job := range slices.Concat(set.Members.Jobs, set.Members.Earlier) {
		ofFloods := slices.ContainsFunc(job.Labels, func(label string) bool { return strings.HasPrefix(label, floodsLabel) })
		if ofFloods || job.Group == group || job.State.Ended() && !job.WorkKept {
			continue
		}
		if _, err := p.Client.Cancel(ctx, job.ID); err != nil {
			if now, unknown := p.Client.Status(ctx, job.ID); unknown != nil || !now.State.Ended() {
				return err
			}
		}
	}
	return nil
}
