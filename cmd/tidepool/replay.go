package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/replay"
)

type replayCommand struct {
	local       localFlags
	pin         poolKeyFlag
	part        string
	record      string
	merge, pool bool
	group       string
	everyone    bool
}

func newReplayCommand() *cobra.Command {
	var r replayCommand
	cmd := command("replay FILE", "Recompute an export, and fail unless the hashes match",
		"tidepool replay study.zip\ntidepool replay study.zip --part 2/4 --record part2.txt\ntidepool replay study.zip --merge part1.txt part2.txt part3.txt part4.txt", r.run)
	cmd.Long = "Replay checks an export, and runs every shard again with no pool. If it is stopped, the same command resumes it."
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if r.merge {
			return cobra.MinimumNArgs(2)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	r.local.register(cmd)
	r.local.registerFiles(cmd)
	r.pin.register(cmd)
	cmd.Flags().StringVar(&r.part, "part", "", "replay only part `K/N`, to split the work over N machines")
	cmd.Flags().StringVar(&r.record, "record", "", "keep the replay's progress in this `file` (default: in your cache folder)")
	cmd.Flags().BoolVar(&r.merge, "merge", false, "join the parts whose records follow FILE")
	cmd.Flags().BoolVar(&r.pool, "pool", false, "replay on the pool that "+client.ConfigVariable+" names")
	cmd.Flags().StringVar(&r.group, "group", "", "with --pool, show the inputs only to this group (default: the job's, if you can see it there)")
	cmd.Flags().BoolVar(&r.everyone, "everyone", false, "with --pool, let any volunteer read the inputs")
	cmd.MarkFlagsMutuallyExclusive("group", "everyone")
	cmd.MarkFlagsMutuallyExclusive("part", "merge", "pool")
	cmd.MarkFlagsMutuallyExclusive("record", "merge", "pool")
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
		job, err = replayOnPool(cmd, export, r.local.timeout, r.group, r.everyone)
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
	part, err := replay.ParsePart(r.part)
	if err != nil {
		return err
	}
	if r.record == "" {
		return errors.New("--part needs --record FILE, which --merge reads later")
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
	path, record, err := r.openRecord(export.Seal.Contract)
	if err != nil && r.record == "" {
		cmd.PrintErrf("warning: this replay cannot be resumed, unless you give --record: %v\n", err)
		return replay.Shards(share), r.local.recompute(cmd, export, share, 0, nil)
	}
	if err != nil {
		return 0, err
	}
	left := record.Left(share)
	if r.local.files != "" {
		if left, err = replay.WithoutFiles(cmd.Context(), export, share, left, r.local.files); err != nil {
			return 0, errors.Join(err, record.Close())
		}
	}
	runs = replay.Shards(left)
	before := replay.Shards(share) - runs
	if before > 0 {
		cmd.PrintErrf("resuming: %s shards already matched, says %s\n", count(before), path)
	}
	err = r.local.recompute(cmd, export, left, before, record)
	err = cmp.Or(err, record.Close())
	if r.record == "" && (err == nil || errors.As(err, new(*replay.Mismatch))) {
		_ = os.Remove(path) // there is a verdict, so the next replay starts afresh
	}
	if err != nil && cmd.Context().Err() != nil {
		return 0, errors.New("stopped: the same command resumes the replay")
	}
	return runs, err
}

func (r *replayCommand) openRecord(contractHash contract.Hash) (path string, record *replay.Record, err error) {
	if path = r.record; path == "" {
		if path, err = replay.DefaultRecordPath(contractHash, r.local.engineForExport()); err != nil {
			return "", nil, err
		}
	}
	record, err = replay.OpenRecord(path, contractHash, r.local.engineForExport())
	return path, record, err
}
