package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func newSimTrustCommand() *cobra.Command {
	var policy, tactics, day string
	var jobs int
	var seed int64
	var asIf uint64
	trial := fleetsim.Trial{Rules: ledger.DefaultRules(), Tuning: dispatch.DefaultTuning()}
	repertoire := fleetsim.Repertoire()
	var names []string
	for _, t := range repertoire {
		names = append(names, t.Name)
	}
	var kinds, days []string
	for _, kind := range fleetsim.Kinds() {
		kinds = append(kinds, string(kind))
	}
	for _, run := range fleet.Runs() {
		days = append(days, run.Name)
	}
	cmd := &cobra.Command{
		Use:       "trust KIND",
		Short:     "Count the simulated jobs that liars spoil",
		Long:      "Count the simulated jobs that liars spoil. KIND is one of: " + strings.Join(kinds, ", ") + ".",
		Example:   "  tidelab sim trust always --policy fixed-2 --jobs 20\n  tidelab sim trust plotter --tactics tail --agents 4000 --share 0.02",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: kinds,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if trial.Policy, err = oneOf("policy", policy, fleetsim.Policies()...); err != nil {
				return err
			}
			if _, err = oneOf("tactics", tactics, names...); err != nil {
				return err
			}
			if _, err = oneOf("fleet", day, days...); err != nil {
				return err
			}
			trial.Day = fleet.Runs()[slices.Index(days, day)]
			trial.Kind, trial.Tactics = fleet.Kind(args[0]), repertoire[slices.Index(names, tactics)]
			trial.Rules.Budget = uint32(draw.Budget(asIf, trial.Agents, 0))
			bar := cli.NewProgress(cmd.ErrOrStderr(), "jobs")
			risk, err := trial.Repeat(cmd.Context(), seed, jobs, func(r fleetsim.Risk) { bar.Set(uint64(r.Jobs), uint64(jobs), "") })
			bar.Close()
			if risk.Jobs == 0 {
				return err
			}
			// An interrupted run still prints what it has.
			if printErr := cli.Print(cmd, risk, func(w io.Writer) { printRisk(w, risk) }); err == nil {
				return printErr
			}
			return cli.AfterResult(err)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&policy, "policy", "standard", "an assurance, or a rival's rule: fixed-2, fixed-3 or boinc")
	flags.StringVar(&tactics, "tactics", "fast", fmt.Sprint("the plotters' tactics: one of ", names))
	flags.IntVar(&jobs, "jobs", 100, "how many jobs, each on a new pool")
	flags.IntVar(&trial.Agents, "agents", 40_000, "the fleet's size")
	flags.Uint64Var(&trial.Shards, "shards", 100_000, "each job's size")
	flags.Uint64Var(&trial.MaxBlock, "max-block", 1, "the most shards in a block")
	addVotesPerSecond(cmd, &trial.Tuning)
	flags.Float64Var(&trial.Share, "share", 0.002, "the share of the agents that lie")
	flags.IntVar(&trial.Rules.GambleLimit, "gamble-limit", 0, "give every job so many looks at a quorum of two, in place of its allowance")
	flags.Uint64Var(&asIf, "as-if-shards", 0, "give every job the risk budget of one with so many shards")
	flags.StringVar(&day, "fleet", "full", fmt.Sprint("whose machines to simulate: one of ", days))
	flags.Float64Var(&trial.Noise, "noise", 0, "the share of their shards that all other machines get wrong")
	flags.BoolVar(&trial.NoiseIsNew, "new-noise", false, "start before the pool has noticed that noise")
	flags.IntVar(&trial.BadShards, "bad-shards", 3, "how many shards a class's bug or a miscompile spoils")
	flags.StringVar((*string)(&trial.Engine), "engine", "", "the engine that miscompiles (default wasmtime), or that blamers blame (default wazero)")
	flags.Float64Var(&trial.WithoutCgo, "without-cgo", 0, "the share of the agents that have only wazero and its interpreter")
	flags.Float64Var(&trial.Older, "older", 0, "the share of the agents that can be assigned no engine")
	flags.BoolVar(&trial.LiarsWithoutCgo, "liars-without-cgo", false, "have the liars claim that wazero is their own engine")
	flags.Float64SliceVar(&trial.Classes, "classes", nil, "the sizes of the classes of machine, such as 95,5")
	flags.Float64SliceVar(&trial.Makers, "makers", nil, "the shares of the makers of processors, such as 65,35")
	flags.IntSliceVar(&trial.Claims, "claim", nil, "the classes, from 0, that the plotters' gamblers and backers claim")
	flags.Float64Var(&trial.Vouched, "vouched", 0, "the share of the agents that the operator vouches for")
	flags.BoolVar(&trial.FullFleet, "full-fleet", false, "have another analyst's job keep every machine busy")
	flags.BoolVar(&trial.EveryBlock, "every-block", false, "ask for a vouched vote on every block")
	flags.BoolVar(&trial.SealLater, "seal-later", false, "seal each job that ends as screened")
	flags.Float64Var(&trial.Tuning.SearchShare, "hunt-share", trial.Tuning.SearchShare, "the share of the fleet's time that fault searches may take")
	addVoteTime(cmd, &trial.VoteTime)
	flags.Int64Var(&seed, "seed", 1, "the first seed")
	return cmd
}

func printRisk(w io.Writer, r fleetsim.Risk) {
	fmt.Fprintf(w, "%d of %d jobs were wrong and %d stuck, at %.3f runs a shard", r.Wrong, r.Jobs, r.Stuck, r.RunsPerShard)
	if r.Wrong > 0 {
		fmt.Fprintf(w, "; %d wrong results stayed undisputed, of which a pair won %d", r.Undisputed, r.UndisputedByTwo)
	}
	if r.Slandered > 0 {
		fmt.Fprintf(w, "; %d right seals were disputed", r.Slandered)
	}
	for _, engine := range slices.Sorted(maps.Keys(r.Blamed)) {
		fmt.Fprintf(w, "; %d jobs found %s faulty", r.Blamed[engine], engine)
	}
	if r.Lied > 0 {
		fmt.Fprintf(w, "; %d of %d liars were caught, and %d honest agents were marked", r.Caught, r.Lied, r.Framed)
	}
	if r.ExpectedByTwo > 0 {
		fmt.Fprintf(w, "; plotters won %d with a quorum of two, and had the odds to win %.2f", r.WrongByTwo, r.ExpectedByTwo)
	}
	if r.ExpectedByThree > 0 {
		fmt.Fprintf(w, "; their odds of a quorum of three came to at most %.2f", r.ExpectedByThree)
	}
	fmt.Fprintln(w)
}
