package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/replay"
)

type replayCommand struct{ replayFlags }

func newReplayCommand() *cobra.Command {
	var r replayCommand
	cmd := command("replay FILE", "Recompute an export, and fail unless the hashes match",
		"tidepool replay study.zip\ntidepool replay study.zip --part 2/4 --record part2.txt\ntidepool replay study.zip --merge part1.txt part2.txt part3.txt part4.txt", r.run)
	cmd.Long = "Replay checks an export, and runs every shard again with no pool. If it is stopped, the same command resumes it."
	r.register(cmd)
	r.local.registerFiles(cmd)
	cmd.MarkFlagsMutuallyExclusive("files", "merge", "pool")
	return cmd
}

func (r *replayCommand) run(cmd *cobra.Command, args []string) error {
	export, err := r.pin.open(args[0])
	if err != nil {
		return err
	}
	defer export.Close()
	var runs uint64
	var how string
	switch {
	case cmd.Flags().Changed("part"):
		return r.runPart(cmd, export)
	case r.merge:
		how, err = "by the machines that wrote the records", replay.Merge(export, args[1:])
	case r.pool:
		var job client.Job
		err = r.onPool(cmd, func(pool *poolReplay) error {
			job, err = pool.check(export)
			return err
		})
		how, runs = "by the pool, as job "+job.ID, job.Runs
	default:
		runs, err = r.runShare(cmd, export, export.Subtrees)
		how = "on " + r.local.engine
		if before := export.Contract.Shards - runs; before > 0 {
			how += fmt.Sprintf(", but for %s shards that were in the record", count(before))
		}
	}
	if err != nil {
		return err
	}
	return r.print(cmd, export, runs, how)
}

// print shows the export's root as the recomputed one: every subtree had the same bytes, so it is.
func (r *replayCommand) print(cmd *cobra.Command, export *bundle.Export, runs uint64, how string) error {
	result := struct {
		client.Job
		provenance
		Recomputed string `json:"recomputed"`
	}{jobOf(export, runs), r.pin.provenance(export), how}
	return cli.Print(cmd, result, func(w io.Writer) {
		writeJob(w, result.Job)
		fmt.Fprintln(w)
		result.write(w)
		writeField(w, "replay", "MATCH: every subtree was recomputed "+how)
	})
}

func (r *replayCommand) runPart(cmd *cobra.Command, export *bundle.Export) error {
	part, err := r.parsePart()
	if err != nil {
		return err
	}
	share := part.Of(export.Subtrees)
	runs, err := r.runShare(cmd, export, share)
	if err != nil {
		return err
	}
	result := struct {
		State        string        `json:"state"`
		Part         string        `json:"part"`
		Record       string        `json:"record"`
		Shards       uint64        `json:"shards"`
		Matched      uint64        `json:"matched"`
		Runs         uint64        `json:"runs"`
		ContractHash contract.Hash `json:"contract_hash"`
	}{"partial", part.String(), r.record, export.Contract.Shards, replay.Shards(share), runs, export.Seal.Contract}
	return cli.Printf(cmd, result,
		"Part %v matches: %s of %s shards. It is not a full replay until --merge has joined all %d records.\n",
		part, count(result.Matched), count(result.Shards), part.Count)
}

// runShare recomputes those of the subtrees that the record lacks, and returns how many shards that took.
func (r *replayCommand) runShare(cmd *cobra.Command, export *bundle.Export, share []bundle.Subtree) (runs uint64, err error) {
	err = r.recorded(cmd, export.Seal.Contract, func(record openRecord) error {
		runs, err = r.recomputeLeft(cmd, export, share, record)
		return err
	})
	return runs, err
}
