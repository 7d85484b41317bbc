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

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/proof"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/replay"
)

func newFloodExportCommand() *cobra.Command {
	var path, dir string
	cmd := poolCommand("export STUDY.toml", "Write the one file from which a regulator can check a study that a pool ran",
		"tidepool flood export muncie/study.toml -o muncie.zip",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			var e proof.Exported
			size, err := atomicfile.Stream(path, 0o644, func(w io.Writer) (err error) {
				e, err = proof.Export(cmd.Context(), w, args[0], syspath.Clean(cmp.Or(dir, usualResultsDir(args[0]))), pool.Export, proof.WaterFrom(pool))
				return err
			})
			if err != nil {
				return err
			}
			check := cli.Line(study.ShellQuote(path))
			if e.ManyKeys {
				check += " --pool-keys keys.toml\nThe pool replaced its keys during the study, so send the operator's keys.toml too."
			}
			return cli.Printf(cmd, map[string]any{"file": path, "bytes": size, "method": e.Method, "jobs": e.Jobs, "needs_pool_keys": e.ManyKeys},
				"wrote %s (%s), with %d raw files and %d jobs; anyone can check it with: tidepool flood verify %s\n",
				cli.Line(path), humanize.IBytes(uint64(size)), e.RawFiles, len(e.Jobs), check)
		})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the file to write")
	cmd.Flags().StringVar(&dir, "results", "", "the `folder` that flood run wrote (default: STUDY-results)")
	cobra.CheckErr(cmd.MarkFlagRequired("output"))
	return cmd
}

// verification is what flood verify found.
type verification struct {
	// Verified is "full", or "sample" if only some shards were run again.
	Verified string `json:"verified"`
	Method   int    `json:"method"`
	RawFiles int    `json:"raw_files"`
	Figures  int    `json:"figure_files"`
	Shards   uint64 `json:"shards"`
	Runs     uint64 `json:"runs"`
	Seed     string `json:"seed,omitempty"`
	// Chance is the least, over the jobs, of catching one forged subtree.
	Chance float64 `json:"chance_to_catch_one"`
	provenance
	Results json.RawMessage `json:"results"`

	losses *flood.Results
}

type verifyCommand struct {
	local   localFlags
	pin     poolKeyFlag
	percent float64
	seed    string
}

func newFloodVerifyCommand() *cobra.Command {
	var v verifyCommand
	cmd := command("verify FILE", "Rebuild a study's export from its raw files, and fail unless every link matches",
		"tidepool flood verify muncie.zip\ntidepool flood verify muncie.zip --percent 5", v.run)
	cmd.Long = `Verify turns the raw files into each job's inputs, the jobs' outputs into every table,
map and the report, and runs every shard again. It needs no pool or network.`
	v.local.register(cmd)
	v.pin.register(cmd)
	cmd.Flags().Float64Var(&v.percent, "percent", 100, "run only this share of each job's subtrees again, as audit does")
	cmd.Flags().StringVar(&v.seed, "seed", "", "`text` that picks the sample, and that the pool could not know (default: random)")
	return cmd
}

var errVerifyInterrupted = errors.New("it was interrupted, so the study is neither verified nor shown to be wrong")

func (v *verifyCommand) run(cmd *cobra.Command, args []string) error {
	err := v.verify(cmd, args)
	if err != nil && cmd.Context().Err() != nil { // or it would name the link at which it stopped
		return errVerifyInterrupted
	}
	return err
}

func (v *verifyCommand) verify(cmd *cobra.Command, args []string) error {
	if !(v.percent > 0 && v.percent <= 100) {
		return fmt.Errorf("--percent is %v, but must be above 0 and at most 100", v.percent)
	}
	opened, err := v.open(cmd.Context(), args[0])
	if err != nil {
		return err
	}
	defer opened.Close()
	found := verification{Verified: "full", Method: opened.Method, RawFiles: opened.RawFiles, Figures: len(opened.Figures), Chance: 1, Results: opened.ResultsJSON, losses: opened.Results}
	if v.percent < 100 {
		found.Verified, found.Seed = "sample", cmp.Or(v.seed, rand.Text())
	}
	jobs := opened.Results.Jobs()
	var shares []replay.Share
	for _, job := range jobs {
		export := opened.Job(job.Label)
		subtrees := export.Subtrees
		if found.Seed != "" {
			audit, err := replay.PlanAudit(export, found.Seed, v.percent/100)
			if err != nil {
				return err
			}
			subtrees, found.Chance = audit.Subtrees, min(found.Chance, audit.Chance(1))
		}
		shares = append(shares, replay.Share{Export: export, Subtrees: subtrees})
		found.Shards, found.Runs = found.Shards+job.Shards, found.Runs+replay.Shards(subtrees)
		if sealed := v.pin.provenance(export); !sealed.SealedAt.Before(found.SealedAt) {
			found.provenance = sealed
		}
	}
	if failed, err := v.local.recomputeTogether(cmd, shares); err != nil {
		return &proof.LinkError{Link: "outputs of job " + jobs[failed].Label, Err: err}
	}
	return cli.Print(cmd, found, found.write)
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
	writeField(w, "outputs", fmt.Sprintf("%s of %s shards were run again, and match", count(v.Runs), count(v.Shards)))
	if v.Seed == "" {
		writeField(w, "verify", "MATCH: every link holds, from the raw files to the report")
		return
	}
	writeField(w, "seed", v.Seed)
	writeField(w, "chance", fmt.Sprintf("at least %.2f%% to catch one forged subtree", math.Floor(v.Chance*1e4)/100))
	writeField(w, "verify", "the sample matches. This is NOT a full check of the outputs")
}
