package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/reduce"
)

type shardReport struct {
	Shard        uint64         `json:"shard"`
	ContractHash contract.Hash  `json:"contract_hash"`
	JobSeed      contract.Hash  `json:"job_seed"`
	Seed         contract.Hash  `json:"seed"`
	Failure      string         `json:"failure,omitempty"`
	Log          string         `json:"log"`
	Outputs      reduce.Outputs `json:"outputs,omitempty"`
}

func newShardCommand() *cobra.Command {
	var local localFlags
	cmd := command("shard FILE INDEX", "Run one shard, and show its seed, log and outputs", "tidepool shard job.toml 88123\ntidepool shard study.zip 17 --json",
		func(cmd *cobra.Command, args []string) error {
			shard, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return fmt.Errorf("%.40q is not a shard's index, such as 17", args[1])
			}
			source, err := openJobSource(cmd, args[0], poolKeyFlag{})
			if err != nil {
				return err
			}
			defer source.close()
			runner, err := local.load(source)
			if err != nil {
				return err
			}
			defer runner.Close()
			return runShard(cmd, runner, shard)
		})
	cmd.Long = "Shard runs one shard of a job file (*.toml) or an export, exactly as any agent would. Shards count from 0."
	local.register(cmd)
	_ = cmd.Flags().MarkHidden("cores")
	return cmd
}

func runShard(cmd *cobra.Command, runner *compute.Runner, shard uint64) error {
	c := runner.Contract
	leaf, log, runErr := compute.ShardWithLog(cmd.Context(), runner.Program, c, shard, runner.Timeout)
	report := shardReport{Shard: shard, ContractHash: c.Hash(), JobSeed: c.JobSeed(), Seed: c.ShardSeed(shard), Log: string(log)}
	switch {
	case runErr == nil:
		report.Outputs = leaf.Outputs()
	case isJobsFault(runErr):
		report.Failure = runErr.Error()
	default:
		return runErr
	}
	if err := cli.Print(cmd, report, func(w io.Writer) { report.write(w, c) }); err != nil {
		return err
	}
	return cli.AfterResult(runErr)
}

func (r shardReport) write(w io.Writer, c *contract.Contract) {
	writeField(w, "shard", fmt.Sprint(r.Shard))
	writeField(w, "contract hash", r.ContractHash.String())
	writeField(w, "job seed", r.JobSeed.String())
	writeField(w, "seed", r.Seed.String())
	if r.Failure == "" {
		for _, output := range c.Outputs {
			writeTable(w, output.Name, r.Outputs[output.Name])
		}
	}
	if log := strings.TrimRight(r.Log, "\n"); log != "" {
		fmt.Fprintf(w, "\nLog:\n  | %s\n", strings.ReplaceAll(cli.Lines(log), "\n", "\n  | "))
	}
}
