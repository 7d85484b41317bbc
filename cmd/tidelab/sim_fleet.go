package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// simRunFlags choose a simulated fleet and its job.
type simRunFlags struct {
	profile                             string
	agents, jobs                        int
	shards                              uint64
	seed                                int64
	speedUp                             float64
	shardTime, pauseEvery               time.Duration
	pareto, rise                        float64
	noCaches, fastGateways, threeOwners bool
}

func simRunNames() (names []string) {
	for _, day := range fleet.Runs() {
		names = append(names, day.Name)
	}
	return names
}

func (f *simRunFlags) add(cmd *cobra.Command) {
	cmd.Args, cmd.ValidArgs = cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs), simRunNames()
	cmd.Use += " " + strings.Join(cmd.ValidArgs, "|")
	f.addFlags(cmd)
}

func (f *simRunFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.profile, "profile", "", "a fleet file, in place of the run's own fleet; it is not sped up")
	flags.IntVar(&f.agents, "agents", 0, "the fleet's size; the job's and the gateways' change with it")
	flags.Uint64Var(&f.shards, "shards", 0, "the job's shards, in place of the run's own")
	flags.Int64Var(&f.seed, "seed", 1, "the first seed")
	flags.Float64Var(&f.speedUp, "speed-up", 0, "how many times faster than a real day (default: the run's own)")
	flags.DurationVar(&f.shardTime, "shard-time", 0, "a shard's mean time on a real day")
	flags.DurationVar(&f.pauseEvery, "pause-every", 0, "the mean time between a machine's pauses on a real day")
	flags.BoolVar(&f.threeOwners, "three-owners", false, "give 70, 20 and 10% of the machines to three owners")
	flags.BoolVar(&f.noCaches, "no-caches", false, "take the caches out of the offices")
	flags.BoolVar(&f.fastGateways, "fast-gateways", false, "lift the limit on what the gateways send")
	flags.Float64Var(&f.pareto, "cost-pareto", 0, "give costs a Pareto distribution with this index")
	flags.Float64Var(&f.rise, "cost-rise", 0, "make costs rise this many times from the first shard to the last")
}

func (f *simRunFlags) run(name string) (run fleetsim.Run, err error) {
	day := fleet.Runs()[slices.Index(simRunNames(), name)]
	p := &day.Fleet
	if f.agents > 0 {
		p.Links.GatewaysMbit *= float64(f.agents) / float64(p.Agents)
		day.Shards, p.Agents = day.Shards*uint64(f.agents)/uint64(p.Agents), f.agents
	}
	if f.pauseEvery > 0 {
		p.PausePerHour, p.PauseFor = 1/f.pauseEvery.Hours(), fleet.InOffices().Fleet.PauseFor
	}
	if f.threeOwners {
		p.Offices = fleet.Offices{Count: 3, Share: 1, Largest: 0.7}
	}
	if p.Links.OfficeCaches = p.Links.OfficeCaches && !f.noCaches; f.fastGateways {
		p.Links.GatewaysMbit = 0
	}
	if f.pareto != 0 {
		p.CostPareto, p.CostSigma = f.pareto, 0
	}
	p.ShardTime.Duration, p.CostRise = cmp.Or(f.shardTime, p.ShardTime.Duration), f.rise
	day.Shards, day.SpeedUp, day.Jobs = cmp.Or(f.shards, day.Shards), cmp.Or(f.speedUp, day.SpeedUp), cmp.Or(max(f.jobs, 0), day.Jobs)
	if run = fleetsim.RunOf(day); f.profile != "" {
		if run.Fleet, err = fleet.Load(f.profile); err != nil {
			return run, err
		}
	}
	return run, run.Validate()
}

func addVoteTime(cmd *cobra.Command, voteTime *time.Duration) {
	cmd.Flags().DurationVar(voteTime, "vote-time", 0, "the leader's time for each vote, such as 25us (default: its time is free)")
}

func addVotesPerSecond(cmd *cobra.Command, tuning *dispatch.Tuning) {
	cmd.Flags().Float64Var(&tuning.VotesPerSecond, "votes-per-second", tuning.VotesPerSecond, "the rate that blocks are sized for; less gives a small fleet the blocks of a large one")
}

func oneOf[T ~string](flag, value string, choices ...T) (T, error) {
	if !slices.Contains(choices, T(value)) {
		return "", fmt.Errorf("--%s is %q, but must be one of %q", flag, value, choices)
	}
	return T(value), nil
}

func newSimStretchCommand() *cobra.Command {
	var flags simRunFlags
	var policy, upset string
	var seeds int
	var diskGiB float64
	race := fleetsim.Race{Tuning: dispatch.DefaultTuning(), AwaitChecks: true}
	cmd := &cobra.Command{
		Use:     "stretch",
		Short:   "Measure stretch on a simulated fleet, cold and warm",
		Example: "  tidelab sim stretch quick --seeds 20\n  tidelab sim stretch field --upset fail-over",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if race.Run, err = flags.run(args[0]); err != nil {
				return err
			}
			race.Tuning.SpeedUp = race.Fleet.SpeedUp
			if race.Policy, err = oneOf("policy", policy, fleetsim.Policies()...); err != nil {
				return err
			}
			if race.Upset, err = oneOf("upset", upset, "", fleetsim.LeaderDies, fleetsim.ManyVanish, fleetsim.LongStalls); err != nil {
				return err
			}
			go heap.KeepInHugePages(cmd.Context()) // as a coordinator does
			race.MapDiskBytes = uint64(max(diskGiB, 0) * (1 << 30))
			race.OnJob = func(seed int64, name string, stretch, runs float64) {
				cmd.PrintErrf("seed %d, %s: stretch %.3f at %.3f runs a shard\n", seed, name, stretch, runs)
			}
			laps, err := race.Repeat(cmd.Context(), flags.seed, seeds)
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]any{"jobs": laps}, func(w io.Writer) { printLaps(w, laps) })
		},
	}
	flags.add(cmd)
	cmd.Flags().IntVar(&seeds, "seeds", 5, "how many fleets to try")
	addVoteTime(cmd, &race.VoteTime)
	addVotesPerSecond(cmd, &race.Tuning)
	cmd.Flags().StringVar(&policy, "policy", "standard", "an assurance, or a rival's rule: fixed-2, fixed-3 or boinc")
	cmd.Flags().StringVar(&upset, "upset", "", "a fault in each warm job: fail-over, follower-dies, exodus or long-stalls")
	cmd.Flags().IntVar(&flags.jobs, "jobs", 0, "how many jobs each fleet runs, in place of the run's own")
	cmd.Flags().IntVar(&race.AtOnce, "at-once", 1, "split each job among this many analysts, each with an input of its own")
	cmd.Flags().Float64Var(&race.MapsPerSecond, "map-rate", 0, "with --maps, how many a second the servers can take in (default: their time is free)")
	cmd.Flags().Float64Var(&diskGiB, "maps", 0, "have each shard write a flood map, on coordinators with disks of so many `GiB`")
	cmd.Flags().BoolVar(&race.Screening, "screening", false, "end with one more job, at screening")
	return cmd
}

func printLaps(w io.Writer, laps []fleetsim.Lap) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "job\tseconds\t99% to end\tprovisional\truns a shard\twith checks\tchecked by\tmessages\tat peak\texpired\tlate\tGB in\tGiB stored\twrong\tbound\tstretch: median\tmean\tworst")
	for _, l := range laps {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.3f\t%.3f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%d\t%.2f\t%.3f\t%.3f\t%.3f\n", l.Job, l.Seconds.Mean, l.TailSeconds.Mean, l.Provisional.Median,
			l.RunsPerShard.Mean, l.RunsWithChecks.Mean, l.CheckedSeconds.Mean, l.Messages.Mean, l.PeakMessages.Mean, l.ExpiredShards.Mean, l.LateAnswers.Mean, l.DownloadBytes.Mean/1e9, l.DiskBytes.Worst/(1<<30), l.Wrong, l.Bound.Median,
			l.Stretch.Median, l.Stretch.Mean, l.Stretch.Worst)
	}
	table.Flush()
}

func newSimShareCommand() *cobra.Command {
	var flags simRunFlags
	crowd := fleetsim.Crowd{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "share",
		Short:   "Measure fair shares, and small jobs' times, on a busy simulated pool",
		Example: "  tidelab sim share full",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if crowd.Run, err = flags.run(args[0]); err != nil {
				return err
			}
			crowd.Tuning.SpeedUp = crowd.Fleet.SpeedUp
			s, err := crowd.Watch(cmd.Context(), flags.seed)
			if err != nil {
				return err
			}
			return cli.Print(cmd, s, func(w io.Writer) {
				fmt.Fprintf(w, "%d analysts got from %.3f to %.3f of an equal share, and the fleet was %.1f%% busy\n", crowd.Analysts, s.Least, s.Most, 100*s.Busy)
				fmt.Fprintf(w, "in the fleet's time they got from %.3f to %.3f, and each accepted shard took %.3f runs' worth of it\n", s.LeastTime, s.MostTime, s.OfferedPerShard)
				fmt.Fprintf(w, "%d small jobs took %.2f runs a shard, and %.1f median shard times (%.1f at p99)\n", s.SmallJobs, s.SmallRuns, s.SmallMedian, s.SmallP99)
			})
		},
	}
	flags.add(cmd)
	addVoteTime(cmd, &crowd.VoteTime)
	addVotesPerSecond(cmd, &crowd.Tuning)
	cmd.Flags().IntVar(&crowd.Analysts, "analysts", 60, "how many keep work waiting")
	cmd.Flags().Uint64Var(&crowd.SmallShards, "small", 1000, "the shards of a small job; two come in each shard time")
	cmd.Flags().IntVar(&crowd.ShardTimes, "for", 50, "how long to watch, in shard times")
	return cmd
}
