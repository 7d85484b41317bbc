package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// replayFlags say where an export's shards are run again. replay and flood verify share them.
type replayFlags struct {
	local       localFlags
	pin         poolKeyFlag
	part        string
	record      string
	merge, pool bool
	group       string
	everyone    bool
}

func (r *replayFlags) register(cmd *cobra.Command) {
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if r.merge {
			return cobra.MinimumNArgs(2)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	r.local.register(cmd)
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
}

func (r *replayFlags) parsePart() (replay.Part, error) {
	part, err := replay.ParsePart(r.part)
	if err == nil && r.record == "" {
		err = errors.New("--part needs --record FILE, which --merge reads later")
	}
	return part, err
}

var errStopped = errors.New("stopped: the same command resumes the replay")

// An openRecord is nil if there is nowhere to keep one.
type openRecord struct {
	*replay.Record
	path string
}

// recorded lends work the record that a hash names.
func (r *replayFlags) recorded(cmd *cobra.Command, named contract.Hash, work func(openRecord) error) error {
	record, err := r.openRecord(named)
	if err != nil && r.record == "" {
		cmd.PrintErrf("warning: this replay cannot be resumed, unless you give --record: %v\n", err)
		return work(openRecord{})
	}
	if err != nil {
		return err
	}
	err = work(record)
	err = cmp.Or(err, record.Close())
	if r.record == "" && (err == nil || errors.As(err, new(*replay.Mismatch))) {
		_ = os.Remove(record.path) // there is a verdict, so the next replay starts afresh
	}
	if err != nil && cmd.Context().Err() != nil {
		return errStopped
	}
	return err
}

func (r *replayFlags) openRecord(named contract.Hash) (record openRecord, err error) {
	if record.path = r.record; record.path == "" {
		if record.path, err = replay.DefaultRecordPath(named, sandbox.Engine(r.local.engine)); err != nil {
			return record, err
		}
	}
	record.Record, err = replay.OpenRecord(record.path, named, sandbox.Engine(r.local.engine))
	return record, err
}

// recomputeLeft recomputes those of some subtrees that the record lacks, and returns how many shards that took.
func (r *replayFlags) recomputeLeft(cmd *cobra.Command, export *bundle.Export, share []bundle.Subtree, record openRecord) (runs uint64, err error) {
	own := record.Of(export.Seal.Contract)
	left := own.Left(share)
	if r.local.files != "" {
		if left, err = replay.WithoutFiles(cmd.Context(), export, share, left, r.local.files); err != nil {
			return 0, err
		}
	}
	runs = replay.Shards(left)
	before := replay.Shards(share) - runs
	if before > 0 {
		cmd.PrintErrf("resuming: %s shards already matched, says %s\n", count(before), record.path)
	}
	return runs, r.local.recompute(cmd, export, left, before, own)
}
