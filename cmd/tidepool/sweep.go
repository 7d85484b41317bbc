package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func newSweepCommand() *cobra.Command {
	return parentCommand("sweep", "Run variants of a job on the same random numbers, and compare them",
		newSweepRunCommand(), newSweepSubmitCommand(), newSweepTableCommand(), newSweepStopCommand(), newSweepCancelCommand())
}

// A sweepJobs is what a command that changes a sweep prints.
type sweepJobs struct {
	ID       string           `json:"sweep"`
	Variants []client.Variant `json:"variants"`
}

func newSweepSubmitCommand() *cobra.Command {
	var options client.SubmitOptions
	var id string
	cmd := poolCommand("submit SWEEP.toml", "Give all variants to the pool", "tidepool sweep submit sweep.toml --id levees",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			files, err := loader(cmd).LoadSweep(args[0])
			if err == nil {
				err = declareSizes(cmd.Context(), files[0].Job, &options)
			}
			if err != nil {
				return err
			}
			id = cmp.Or(id, strings.ToLower(rand.Text()[:12]))
			variants, err := pool.SubmitSweep(cmd.Context(), id, files, options)
			if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
				return fmt.Errorf("contact with the pool was lost: the same command with --id %s makes only the variants that are missing, if any are", id)
			} else if err != nil && len(variants) == 0 {
				return err
			} else if err != nil {
				return fmt.Errorf("%d of %d variants are submitted, and the same command with --id %s makes only the rest: %w", len(variants), len(files), id, err)
			}
			return cli.Print(cmd, sweepJobs{id, variants}, func(w io.Writer) {
				writeField(w, "sweep", id)
				writeField(w, "set", variants[0].Set)
				writeField(w, "variants", describeLengths(files))
				writeField(w, "next", "tidepool sweep table "+id+" --wait")
			})
		})
	flags := cmd.Flags()
	flags.StringVar(&id, "id", "", "what to call it; submissions with one id make one sweep (default: random)")
	flags.StringArrayVar(&options.Labels, "label", nil, "a label for each variant's job (repeatable)")
	flags.Int32Var(&options.Priority, "priority", 0, "of your own jobs, the highest runs first")
	return cmd
}

func describeLengths(files []jobfile.Variant) string {
	first := files[0].Contract.Shards
	if slices.ContainsFunc(files, func(v jobfile.Variant) bool { return v.Contract.Shards != first }) {
		return fmt.Sprintf("%d, with %s shards in all", len(files), count(shardsUpTo(files, contract.MaxShards)))
	}
	return fmt.Sprintf("%d of %s shards each", len(files), count(first))
}

func newSweepTableCommand() *cobra.Command {
	var table sweepTable
	var wait bool
	cmd := poolCommand("table SWEEP", "Compare the variants, provisionally while they run", "tidepool sweep table levees --wait -o levees.csv",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			var variants []client.Variant
			var total int
			err := throughOutages(cmd, wait, func() (err error) { variants, total, err = pool.Sweep(cmd.Context(), args[0]); return err })
			if err == nil && wait {
				variants, err = waitForSweep(cmd, pool, args[0], variants)
			}
			if err != nil {
				return err
			}
			if len(variants) < total {
				cmd.PrintErrf("warning: the pool shows you only %d of this sweep's %d variants\n", len(variants), total)
			}
			var terms *contract.Contract
			err = throughOutages(cmd, wait, func() (err error) { terms, err = pool.Contract(cmd.Context(), variants[0].ID); return err })
			if err == nil {
				err = table.check(terms)
			}
			if err == nil && !wait {
				err = fetchEach(cmd.Context(), variants, func(ctx context.Context, job client.Job) (client.Job, error) {
					if job.Runs == 0 && job.Progress() == 0 { // as most of a large sweep's are at first
						return job, nil
					}
					return pool.PartialOutputs(ctx, job.ID)
				})
			}
			if err != nil {
				return err
			}
			return table.print(cmd, args[0], terms, variants)
		})
	table.register(cmd)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until every variant has ended")
	return cmd
}

// throughOutages repeats a call that only reads, if the command waits, for as long as the pool is unavailable or halted.
func throughOutages(cmd *cobra.Command, waits bool, call func() error) error {
	for told := false; ; told = true {
		err := call()
		refused, _ := errors.AsType[*client.Error](err)
		if passes := errors.Is(err, client.ErrUnavailable) || refused != nil && refused.Status == http.StatusLocked; !waits || !passes {
			return err
		}
		if !told {
			cmd.PrintErrf("%v; still trying\n", err)
		}
		select {
		case <-cmd.Context().Done():
			return cmd.Context().Err()
		case <-time.After(time.Second / 2):
		}
	}
}

// fetchEach replaces the job of each variant with what fetch gives for it.
func fetchEach(parent context.Context, variants []client.Variant, fetch func(context.Context, client.Job) (client.Job, error)) error {
	const atOnce = 8 // which hides the way to the pool, and leaves other analysts their turns
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(atOnce)
	for i := 0; i < len(variants) && ctx.Err() == nil; i++ {
		group.Go(func() (err error) { variants[i].Job, err = fetch(ctx, variants[i].Job); return err })
	}
	return cmp.Or(group.Wait(), parent.Err())
}

// waitForSweep returns the variants with their outputs. It goes on with the jobs that a stop puts in their places meanwhile.
func waitForSweep(cmd *cobra.Command, pool *client.Client, id string, variants []client.Variant) (_ []client.Variant, err error) {
	for {
		if err := waitWhileVariantsRun(cmd, pool, variants[0].Set); err != nil {
			return nil, err
		}
		err = throughOutages(cmd, true, func() (err error) { variants, _, err = pool.Sweep(cmd.Context(), id); return err })
		if err != nil {
			return nil, err
		}
		listed := slices.Clone(variants)
		err = fetchEach(cmd.Context(), variants, func(ctx context.Context, job client.Job) (client.Job, error) { return pool.Wait(ctx, job.ID, nil) })
		if err != nil || slices.EqualFunc(listed, variants, func(a, b client.Variant) bool { return a.State == b.State }) {
			return variants, err
		}
	}
}

// waitWhileVariantsRun does not wait for the set's own end, since it may still lack variants, or run jobs that are not current.
func waitWhileVariantsRun(cmd *cobra.Command, pool *client.Client, set string) error {
	bar := cli.NewProgress(cmd.ErrOrStderr(), "shards")
	defer bar.Close()
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	_, err := pool.Wait(ctx, set, func(job client.Job) {
		if bar.Set(job.Progress(), job.Shards, cli.Line(job.Waiting)); job.Members != nil && job.Members.Ended == job.Members.Count {
			stop()
		}
	})
	if ctx.Err() != nil {
		return cmd.Context().Err()
	}
	return err
}

func newSweepStopCommand() *cobra.Command {
	var shards uint64
	cmd := poolCommand("stop SWEEP", "Cut every variant to the same first shards, and seal those", "tidepool sweep stop levees",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			variants, kept, err := pool.StopSweep(cmd.Context(), args[0], shards)
			if err != nil {
				return err
			}
			return cli.Print(cmd, sweepJobs{args[0], variants}, func(w io.Writer) {
				writeField(w, "stopped", fmt.Sprintf("each variant keeps its first %s shards", count(kept)))
				writeField(w, "next", "tidepool sweep table "+args[0]+" --wait")
			})
		})
	cmd.Flags().Uint64Var(&shards, "shards", 0, "how many to keep (default: as many as the slowest variant has done)")
	return cmd
}

func newSweepCancelCommand() *cobra.Command {
	return poolCommand("cancel SWEEP", "Stop every unfinished variant for good", "tidepool sweep cancel levees",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			variants, cancelled, err := pool.CancelSweep(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return cli.Printf(cmd, sweepJobs{args[0], variants}, "cancelled %d of %d variants\n", cancelled, len(variants))
		})
}
