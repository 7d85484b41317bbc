package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// A new pool runs each shard three times, and the replay once more. At this
	// size that is quick on two cores.
	demoYears, demoSizes = 100_000, 12
	// A new pool needs three owners. More than twelve would add only start-up time.
	fewestDemoAgents, mostDemoAgents = 3, 12
)

// demoResult has the hashes of the years job, whose contract names the other jobs' results.
type demoResult struct {
	*flood.Results
	Note       string        `json:"note"`
	Processes  int           `json:"processes"`
	ResultHash contract.Hash `json:"result_hash"`
	ReplayHash contract.Hash `json:"replay_hash"`
	Report     string        `json:"report,omitempty"`
}

func newDemoCommand() *cobra.Command {
	var keep string
	cmd := command("demo", "Start a pool on this machine, run a flood study on it, and replay the result", "tidepool demo\ntidepool demo -o muncie",
		func(cmd *cobra.Command, _ []string) error {
			scratch, err := os.MkdirTemp("", "tidepool-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			d := &demo{cmd: cmd, began: time.Now(), poolDir: filepath.Join(scratch, "pool"), dir: cmp.Or(keep, scratch)}
			if err := d.run(); err != nil {
				return err
			}
			if keep != "" {
				d.result.Report = filepath.Join(d.resultsDir(), report.PageFile)
			}
			return cli.Print(cmd, d.result, d.result.write)
		})
	cmd.Flags().StringVarP(&keep, "output", "o", "", "keep the study, its report and its exports in this folder")
	return cmd
}

type demo struct {
	cmd          *cobra.Command
	began        time.Time
	poolDir, dir string
	result       demoResult
}

func (d *demo) resultsDir() string { return filepath.Join(d.dir, "demo-results") }

func (d *demo) exportPath(job flood.JobRecord) string {
	return filepath.Join(d.resultsDir(), job.Label+".zip")
}

func (d *demo) say(format string, args ...any) {
	d.cmd.PrintErrf("%5.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) run() error {
	if err := muncie.Write(d.dir); err != nil {
		return err
	}
	var fullYears int
	s, err := study.Load(filepath.Join(d.dir, muncie.StudyFile), func(f *study.File) {
		fullYears = int(f.Years)
		f.Years, f.Flows.Sizes = demoYears, demoSizes
	})
	if err != nil {
		return err
	}
	if err := d.runOnPool(s); err != nil {
		return err
	}
	d.result.Note = fmt.Sprintf("The demo solves %d flood sizes and simulates %s years; the full study has more floods, and %s years. "+
		"Its data is a teaching example, not Muncie's real risk.", len(d.result.Scenarios[0].Floods), count(demoYears), count(fullYears))
	return d.replay(d.result.Jobs())
}

func (d *demo) replay(jobs []flood.JobRecord) error {
	d.say("replaying all %d jobs from their exports, with the pool stopped", len(jobs))
	var shares []replay.Share
	for _, job := range jobs {
		export, err := bundle.Open(d.exportPath(job), nil)
		if err != nil {
			return fmt.Errorf("replaying %s: %w", job.Label, err)
		}
		defer export.Close()
		if export.Seal.Result != job.ResultHash {
			return fmt.Errorf("the pool sealed %s as %v, but its export has %v", job.Label, job.ResultHash, export.Seal.Result)
		}
		shares = append(shares, replay.Share{Export: export, Subtrees: export.Subtrees})
		d.result.ResultHash, d.result.ReplayHash = job.ResultHash, export.Seal.Result // if every subtree matches
	}
	local := localFlags{engine: string(sandbox.DefaultEngine), hasChosen: true} // the kernel is no stranger's
	if failed, err := local.recomputeTogether(d.cmd, shares); err != nil {
		return fmt.Errorf("replaying %s: %w", jobs[failed].Label, err)
	}
	d.say("every job replays to the hash that the pool sealed")
	return nil
}

// runOnPool starts a pool, runs the study, exports its jobs and stops the pool.
func (d *demo) runOnPool(s *study.Study) (err error) {
	// Nothing restarts a node here, so without this the demo could wait for ever.
	ctx, abandon := context.WithCancelCause(d.cmd.Context())
	defer abandon(nil)
	defer func() { err = cmp.Or(context.Cause(d.cmd.Context()), context.Cause(ctx), err) }()

	agents := min(max(runtime.GOMAXPROCS(0), fewestDemoAgents), mostDemoAgents)
	d.say("starting 3 coordinators, a gateway and %d agents, each its own process", agents)
	nodes, err := launch.Start(ctx, launch.Options{
		Dir: d.poolDir, Coordinators: 3, Gateways: 1, Agents: agents,
		OnExit: func(node launch.Node, err error) {
			abandon(fmt.Errorf("%s %s ended early: %w", node.Role, node.Name, err))
		},
	})
	if err != nil {
		return err
	}
	defer nodes.Stop()
	d.result.Processes = len(nodes.Nodes)
	pool, err := client.New(nodes.Analyst)
	if err != nil {
		return err
	}
	defer pool.Close()

	d.say("running the study: its jobs solve the floods, check them on smaller cells, and simulate the years")
	progress := newStudyProgress(d.cmd.ErrOrStderr(), s)
	defer progress.close()
	progress.Runner = &flood.Pool{Client: pool, Progress: progress.set, Name: s.Name}
	if d.result.Results, err = flood.Run(ctx, s, d.resultsDir(), progress); err != nil {
		return err
	}
	for _, job := range d.result.Jobs() {
		d.say("exporting %s: %s shards, sealed", job.Label, count(job.Shards))
		if _, err := atomicfile.Stream(d.exportPath(job), 0o644, func(w io.Writer) error { return pool.Export(ctx, job.ID, w) }); err != nil {
			return err
		}
	}
	return report.Write(d.resultsDir(), d.result.Results)
}

func (r demoResult) write(w io.Writer) {
	fmt.Fprintln(w)
	writeLosses(w, r.Results)
	writeField(w, "result hash", r.ResultHash.String())
	writeField(w, "replay hash", r.ReplayHash.String())
	writeField(w, "report", r.Report)
	fmt.Fprintf(w, "\n%s\nNext: tidepool flood init muncie\n", r.Note)
}
