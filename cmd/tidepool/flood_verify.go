package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/proof"
	"github.com/tidepool-compute/tidepool/replay"
)

// verification is what flood verify found.
type verification struct {
	// Verified is "full", or else "sample" or "partial" if only some shards were run again.
	Verified string `json:"verified"`
	Method   int    `json:"method"`
	RawFiles int    `json:"raw_files"`
	Figures  int    `json:"figure_files"`
	Shards   uint64 `json:"shards"`
	// Matched counts the shards that were found to match, and Runs only what this command ran for that.
	Matched    uint64 `json:"matched"`
	Runs       uint64 `json:"runs"`
	Recomputed string `json:"recomputed"`
	Part       string `json:"part,omitempty"`
	Seed       string `json:"seed,omitempty"`
	// Chance is the least, over the jobs, of catching one forged subtree.
	Chance float64 `json:"chance_to_catch_one"`
	provenance
	Results json.RawMessage `json:"results"`

	losses *flood.Results
}

type verifyCommand struct {
	replayFlags
	percent float64
	seed    string

	study *proof.Study
	found verification
}

func newFloodVerifyCommand() *cobra.Command {
	var v verifyCommand
	cmd := command("verify FILE", "Rebuild a study's export from its raw files, and fail unless every link matches",
		"tidepool flood verify muncie.zip --percent 5\ntidepool flood verify muncie.zip --part 1/2 --record part1.txt", v.run)
	cmd.Long = "Verify rebuilds every input and figure from the raw files, and runs every shard again. If it is stopped, the same command resumes it."
	v.register(cmd)
	cmd.Flags().Float64Var(&v.percent, "percent", 100, "run only this share of each job's subtrees again, as audit does")
	cmd.Flags().StringVar(&v.seed, "seed", "", "`text` that picks the sample, and that the pool could not know (default: random)")
	cmd.MarkFlagsMutuallyExclusive("percent", "part", "merge", "pool")
	return cmd
}

func (v *verifyCommand) run(cmd *cobra.Command, args []string) (err error) {
	if !(v.percent > 0 && v.percent <= 100) {
		return fmt.Errorf("--percent is %v, but must be above 0 and at most 100", v.percent)
	}
	part, found := replay.Part{Number: 1, Count: 1}, &v.found
	*found = verification{Verified: "full", Chance: 1}
	if v.percent < 100 {
		found.Verified, found.Seed = "sample", cmp.Or(v.seed, rand.Text())
	} else if cmd.Flags().Changed("part") {
		if part, err = v.parsePart(); err != nil {
			return err
		}
		found.Verified, found.Part, found.Chance = "partial", part.String(), 0
	}
	if v.study, err = v.open(cmd.Context(), args[0]); err != nil {
		return err
	}
	defer v.study.Close()
	found.Method, found.RawFiles, found.Figures, found.Results, found.losses = v.study.Method, v.study.RawFiles, len(v.study.Figures), v.study.ResultsJSON, v.study.Results
	switch {
	case v.merge:
		found.Recomputed, err = "by the machines that wrote the records", v.mergeRecords(args[1:])
	case v.pool:
		found.Recomputed, err = "by the pool", v.onPool(cmd, v.recomputeOnPool)
	default:
		found.Recomputed, err = "on "+v.local.engine, v.recorded(cmd, v.recordName(), func(record openRecord) error { return v.recomputeHere(cmd, part, record) })
	}
	if errors.Is(err, errStopped) && found.Seed != v.seed && found.Seed != "" {
		return fmt.Errorf("%w, if you add --seed %s", err, found.Seed)
	} else if err != nil {
		return err
	}
	return cli.Print(cmd, found, found.write)
}

// recordName stands for the study's contracts. A sample has its own, so that its verdict deletes no record of a longer check.
func (v *verifyCommand) recordName() contract.Hash {
	all := []byte("study " + v.found.Seed)
	for _, job := range v.study.Results.Jobs() {
		all = append(all, job.ContractHash[:]...)
	}
	return contract.HashOf(all)
}

// eachJob lends check one job's export after another. That returns how many of its shards it found to match.
func (v *verifyCommand) eachJob(check func(*bundle.Export) (matched uint64, err error)) error {
	v.found.Shards = 0
	for _, job := range v.study.Results.Jobs() {
		export, err := v.study.OpenJob(job.Label)
		if err != nil {
			return err
		}
		matched, err := check(export)
		if sealed := v.pin.provenance(export); !sealed.SealedAt.Before(v.found.SealedAt) {
			v.found.provenance = sealed
		}
		if export.Close(); err != nil {
			return &proof.LinkError{Link: "outputs of job " + job.Label, Err: err}
		}
		v.found.Shards, v.found.Matched = v.found.Shards+job.Shards, v.found.Matched+matched
	}
	return nil
}

func (v *verifyCommand) recomputeHere(cmd *cobra.Command, part replay.Part, record openRecord) (err error) {
	if v.local.made, err = replay.NewMade(); err != nil {
		return err
	}
	defer v.local.made.Close()
	return v.eachJob(func(export *bundle.Export) (uint64, error) {
		share := part.Of(export.Subtrees)
		if part = part.After(len(export.Subtrees)); v.found.Seed != "" {
			audit, err := replay.PlanAudit(export, v.found.Seed, v.percent/100)
			if err != nil {
				return 0, err
			}
			share, v.found.Chance = audit.Subtrees, min(v.found.Chance, audit.Chance(1))
		}
		runs, err := v.recomputeLeft(cmd, export, share, record)
		v.found.Runs += runs
		return replay.Shards(share), err
	})
}

func (v *verifyCommand) mergeRecords(paths []string) error {
	merged, err := replay.ReadRecords(v.recordName(), paths)
	if err != nil {
		return err
	}
	return v.eachJob(func(export *bundle.Export) (uint64, error) { return export.Contract.Shards, merged.Check(export) })
}

func (v *verifyCommand) recomputeOnPool(pool *poolReplay) error {
	if err := v.eachJob(func(export *bundle.Export) (uint64, error) { return 0, pool.begin(export) }); err != nil {
		return err
	}
	return v.eachJob(func(export *bundle.Export) (uint64, error) {
		job, err := pool.check(export)
		v.found.Runs += job.Runs
		return export.Contract.Shards, err
	})
}

func (v *verifyCommand) open(ctx context.Context, path string) (*proof.Study, error) {
	if v.pin.history == nil {
		return proof.Open(ctx, path, v.pin.key)
	}
	return proof.OpenAcrossKeys(ctx, path, func(seal bundle.Seal) error { return v.pin.checkHistory(path, seal) })
}

func (v verification) write(w io.Writer) {
	writeLosses(w, v.losses)
	v.provenance.write(w)
	writeField(w, "inputs", fmt.Sprintf("the %d raw files give the inputs of all %d jobs", v.RawFiles, len(v.losses.Jobs())))
	writeField(w, "figures", fmt.Sprintf("the jobs' outputs give the report and %d other files, byte for byte", v.Figures-1))
	writeField(w, "outputs", fmt.Sprintf("%s of %s shards were run again, and match", count(v.Matched), count(v.Shards)))
	writeField(w, "recomputed", v.Recomputed)
	if v.Part != "" {
		writeField(w, "verify", "part "+v.Part+" matches. This is NOT a full check until --merge has joined every part's record")
		return
	}
	if v.Seed == "" {
		writeField(w, "verify", "MATCH: every link holds, from the raw files to the report")
		return
	}
	writeField(w, "seed", v.Seed)
	writeField(w, "chance", fmt.Sprintf("at least %.2f%% to catch one forged subtree", math.Floor(v.Chance*1e4)/100))
	writeField(w, "verify", "the sample matches. This is NOT a full check of the outputs")
}
