package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func newFloodCommand() *cobra.Command {
	return parentCommand("flood", "From terrain, buildings and a gauge record to a flood report",
		newFloodInitCommand(), newFloodCheckCommand(), newFloodRunCommand(), newFloodJobsCommand(), newFloodSolveCommand(),
		newFloodExportCommand(), newFloodVerifyCommand())
}

func newFloodInitCommand() *cobra.Command {
	var town bool
	cmd := command("init DIR", "Write a starting study: the White River at Muncie, with its data",
		"tidepool flood init muncie\ntidepool flood init town --basin\ntidepool flood run muncie/study.toml --local",
		func(cmd *cobra.Command, args []string) error {
			write, path := muncie.Write, filepath.Join(args[0], muncie.StudyFile)
			if town {
				write, path = basin.Small().Write, filepath.Join(args[0], basin.StudyFile)
			}
			if err := write(args[0]); err != nil {
				return err
			}
			return cli.Printf(cmd, map[string]string{"study": path},
				"wrote the study and its data; next: tidepool flood run %s --local\n", cli.Line(study.ShellQuote(path)))
		})
	cmd.Flags().BoolVar(&town, "basin", false, "write a made-up town instead, whose years each draw a river, a sea, a storm and a levee's strength")
	return cmd
}

func newFloodCheckCommand() *cobra.Command {
	return command("check STUDY.toml", "Read a study's files, and say what they hold or what is wrong", "tidepool flood check muncie/study.toml",
		func(cmd *cobra.Command, args []string) error {
			s, err := study.Load(args[0], nil)
			if err != nil {
				return err
			}
			facts := report.Describe(s)
			return cli.Print(cmd, map[string]any{"name": s.Name, "facts": facts}, func(w io.Writer) {
				writeField(w, "Study", s.Name)
				for _, fact := range facts {
					writeField(w, fact.Topic, fact.Text)
				}
			})
		})
}

// A studyRun is a loaded study, and where to compute it and keep its results.
type studyRun struct {
	study  *study.Study
	dir    string
	runner *studyProgress
	pool   *flood.Pool // nil for a local run
}

func usualResultsDir(studyPath string) string {
	return strings.TrimSuffix(studyPath, filepath.Ext(studyPath)) + "-results"
}

// holdResults keeps other commands out of a results folder. A study reads back the jobs that it writes there, and would compute another's.
func holdResults(dir string) (release func(), err error) {
	release, err = atomicfile.HoldFolder(dir)
	if errors.Is(err, atomicfile.ErrHeld) {
		return nil, fmt.Errorf("cannot use the folder %s: %w; wait for that, or choose another folder with -o", dir, err)
	}
	return release, err
}

// studyCommand makes a command that computes some of a study.
func studyCommand(name, short, example string, action func(*cobra.Command, studyRun) error) *cobra.Command {
	var local bool
	var dir string
	var years int64
	cmd := command(name+" STUDY.toml", short, example, nil)
	cmd.Flags().BoolVar(&local, "local", false, "compute on this machine's cores, with no pool")
	cmd.Flags().StringVarP(&dir, "output", "o", "", "the results folder (default: STUDY-results)")
	cmd.Flags().Int64Var(&years, "years", 0, "simulate this many years (default: as the study says)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		run := studyRun{dir: syspath.Clean(cmp.Or(dir, usualResultsDir(args[0])))}
		if run.study, err = study.Load(args[0], study.WithYears(years)); err != nil {
			return err
		}
		progress := newStudyProgress(cmd.ErrOrStderr(), run.study)
		defer progress.close()
		if run.runner, progress.Runner = progress, (flood.Local{Progress: progress.set}); !local {
			pool, err := connect()
			if err != nil {
				return fmt.Errorf("%w; or add --local to compute on this machine", err)
			}
			defer pool.Close()
			run.pool = &flood.Pool{Client: pool, Progress: progress.set, Outlook: progress.Outlook, Name: run.study.Name, Twin: filepath.Join(run.dir, draftFolder)}
			progress.Runner = run.pool
		}
		release, err := holdResults(run.dir)
		if err != nil {
			return err
		}
		defer release()
		return action(cmd, run)
	}
	return cmd
}

func newFloodRunCommand() *cobra.Command {
	var draft bool
	cmd := studyCommand("run", "Run a study and its scenarios, and write the tables, maps and report",
		"tidepool flood run muncie/study.toml\ntidepool flood run muncie/study.toml --local --years 10000",
		func(cmd *cobra.Command, run studyRun) error {
			if draft {
				return run.draft(cmd)
			}
			results, err := run.compute(cmd)
			if err != nil {
				return err
			}
			page := filepath.Join(run.dir, report.PageFile)
			return cli.Print(cmd, struct {
				*flood.Results
				Report string `json:"report"`
				Set    string `json:"set,omitempty"`
			}{results, page, run.set()}, func(w io.Writer) {
				writeLosses(w, results)
				for _, job := range results.Jobs() {
					writeJobHash(w, job)
				}
				writeField(w, "study", run.set())
				writeField(w, "NOT SEALED", report.Caveat(results))
				writeField(w, "report", page)
			})
		})
	cmd.Flags().BoolVar(&draft, "draft", false, "only print a rough average loss, in about a tenth of the time")
	return cmd
}

const draftFolder = "draft"

// draft has a folder of its own, and so a set of its own on a pool. It replaces no job or result of the study's.
func (run studyRun) draft(cmd *cobra.Command) error {
	if run.pool != nil {
		run.pool.Name, run.pool.Twin = "Draft of "+run.pool.Name, run.dir
	}
	run.runner.ExpectDraft()
	draft, err := flood.RunDraft(cmd.Context(), run.study, filepath.Join(run.dir, draftFolder), run.runner)
	if err != nil {
		return err
	}
	run.complete(cmd)
	return cli.Print(cmd, draft, func(w io.Writer) { writeDraft(w, draft) })
}

// set returns the study's id on its pool, if it has one.
func (run studyRun) set() string {
	if run.pool == nil {
		return ""
	}
	return run.pool.Set()
}

// complete tells any pool that the study has no more jobs. The results are whole without that.
func (run studyRun) complete(cmd *cobra.Command) {
	if run.pool == nil {
		return
	}
	if err := run.pool.Complete(cmd.Context()); err != nil {
		cmd.PrintErrf("warning: the pool will show the study as running until it is run again: %s\n", cli.Line(err.Error()))
	}
}

// compute runs the study, and writes its results. On a pool, the study gets the whole report.
// Each scenario's job gets only its own page, so that it can be shared alone.
func (run studyRun) compute(cmd *cobra.Command) (*flood.Results, error) {
	if err := report.CheckFolder(run.dir, run.study); err != nil {
		return nil, err
	}
	if run.pool != nil {
		run.pool.Shards = run.study.Years / run.study.YearsPerShard * uint64(len(run.study.Scenarios))
	}
	results, err := flood.Run(cmd.Context(), run.study, run.dir, run.runner)
	if err != nil {
		return nil, err
	}
	defer run.complete(cmd) // last, so that whoever waits for the study finds its report
	if err := report.Write(run.dir, results); err != nil || run.pool == nil {
		return results, err
	}
	whole, err := os.ReadFile(filepath.Join(run.dir, report.PageFile))
	if err != nil {
		return nil, err
	}
	const uploadsAtOnce = 4
	var group errgroup.Group
	group.SetLimit(uploadsAtOnce)
	group.Go(func() error {
		_, err := run.pool.Client.AttachReport(cmd.Context(), run.set(), whole)
		return err
	})
	for i, scenario := range results.Scenarios {
		group.Go(func() error {
			var page bytes.Buffer
			err := report.WriteScenarioPage(&page, results, i)
			if err == nil {
				_, err = run.pool.Client.AttachReport(cmd.Context(), scenario.YearsJob().ID, page.Bytes())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil { // the results are whole without it
		cmd.PrintErrf("warning: the pool's web page will not show the report: %s\n", cli.Line(err.Error()))
	}
	return results, nil
}

func (run studyRun) prepare(cmd *cobra.Command) (*flood.Plan, error) {
	if run.pool != nil {
		if plan := run.pool.PrepareFromLastRun(cmd.Context(), run.study, run.dir); plan != nil {
			return plan, nil
		}
	}
	return flood.Prepare(cmd.Context(), run.study, run.dir, run.runner)
}

func newFloodJobsCommand() *cobra.Command {
	return studyCommand("jobs", "Write a study's years as plain job folders, solving only its floods",
		"tidepool flood jobs muncie/study.toml --local\ntidepool submit muncie/study-results/jobs/baseline-years/job.toml",
		func(cmd *cobra.Command, run studyRun) error {
			plan, err := run.prepare(cmd)
			if err != nil {
				return err
			}
			run.complete(cmd)
			paths := func(jobs []*flood.Job) []string {
				list := []string{}
				for _, job := range jobs {
					if !slices.Contains(list, job.Path) {
						list = append(list, job.Path)
					}
				}
				return list
			}
			earlier, last := plan.Trials, []*flood.Job(nil)
			for _, jobs := range plan.Scenarios {
				earlier, last = append(earlier, jobs.Solved()...), append(append(last, jobs.Begun...), jobs.Years)
			}
			solved, years := paths(earlier), paths(last)
			return cli.Print(cmd, map[string][]string{"flows_jobs": solved, "years_jobs": years}, func(w io.Writer) {
				for _, path := range solved {
					writeField(w, "solved", path)
				}
				for _, path := range years {
					writeField(w, "ready to run", path)
				}
			})
		})
}
