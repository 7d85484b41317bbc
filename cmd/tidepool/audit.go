package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/replay"
)

// auditReport has no state or result hash, so that no script takes it for a replay.
type auditReport struct {
	Audit         string        `json:"audit"`
	FullReplay    bool          `json:"full_replay"`
	ContractHash  contract.Hash `json:"contract_hash"`
	ClaimedResult contract.Hash `json:"claimed_result_hash"`
	Seed          string        `json:"seed"`
	Subtrees      int           `json:"subtrees"`
	Drawn         int           `json:"drawn"`
	Outliers      int           `json:"outliers"`
	Edge          int           `json:"edge"`
	Shards        uint64        `json:"shards"`
	Runs          uint64        `json:"runs"`
	Chance        float64       `json:"chance_to_catch_one"`
	ForgedFor95   int           `json:"forged_for_95_percent"`
	FailedShards  []uint64      `json:"failed_shards,omitempty"`
	provenance
}

func newAuditCommand() *cobra.Command {
	var local localFlags
	var pin poolKeyFlag
	var seed string
	var percent float64
	cmd := command("audit FILE", "Recompute a sample of an export",
		"tidepool audit study.zip\ntidepool audit study.zip --percent 10 --seed \"chosen after the file arrived\"",
		func(cmd *cobra.Command, args []string) error {
			export, err := pin.open(args[0])
			if err != nil {
				return err
			}
			defer export.Close()
			if seed == "" {
				seed = rand.Text()
			}
			audit, err := replay.PlanAudit(export, seed, percent/100)
			if err != nil {
				return err
			}
			if err := local.recompute(cmd, export, audit.Subtrees, 0, nil); err != nil {
				return fmt.Errorf("in the sample of seed %q: %w", seed, err)
			}
			report := auditReport{
				Audit: "passed", ContractHash: export.Seal.Contract, ClaimedResult: export.Seal.Result, Seed: seed,
				Subtrees: audit.Total, Drawn: audit.Drawn, Outliers: audit.Outliers, Edge: audit.Edge,
				FailedShards: export.Root.FailedShards(), Shards: export.Contract.Shards, Runs: replay.Shards(audit.Subtrees),
				Chance: audit.Chance(1), ForgedFor95: audit.ForgedFor(0.95), provenance: pin.provenance(export),
			}
			return cli.Print(cmd, report, report.write)
		})
	cmd.Long = `Audit checks that an export's subtrees fold to its result. It then recomputes a sample
of them, with any that stand out, and says how likely it was to catch a forgery.`
	local.register(cmd)
	pin.register(cmd)
	cmd.Flags().StringVar(&seed, "seed", "", "`text` that picks the sample, and that the pool could not know (default: random)")
	cmd.Flags().Float64Var(&percent, "percent", 1, "share of the subtrees to draw")
	return cmd
}

func (r auditReport) write(w io.Writer) {
	writeField(w, "contract hash", r.ContractHash.String())
	writeField(w, "claimed result", r.ClaimedResult.String())
	writeMissing(w, r.FailedShards)
	r.provenance.write(w)
	writeField(w, "subtrees", fmt.Sprintf("all %s fold to the claimed result", count(r.Subtrees)))
	writeField(w, "sample", fmt.Sprintf("%s drawn, %d outliers and %d at the edge: %s of %s shards",
		count(r.Drawn), r.Outliers, r.Edge, count(r.Runs), count(r.Shards)))
	writeField(w, "seed", r.Seed)
	// Rounded down, so that it never claims too much.
	writeField(w, "chance", fmt.Sprintf("%.2f%% to catch one forged subtree, and 95%% if there are %s",
		math.Floor(r.Chance*1e4)/100, count(r.ForgedFor95)))
	writeField(w, "audit", "the sample matches. This is NOT a full replay")
}
