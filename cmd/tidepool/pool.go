package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newPoolCommand() *cobra.Command {
	return parentCommand("pool", "Add, remove and drain coordinators, and change the pool's settings",
		poolCommand("status", "Show the coordinators, the settings and the pool's key", "tidepool pool status", ask((*client.Client).Pool, writePool)),
		poolCommand("add-coordinator NAME ADDRESS", "Admit a coordinator, which votes once it has caught up",
			"tidepool pool add-coordinator c4 10.0.0.4:7401",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				return show(cmd, writePool)(pool.AddCoordinator(cmd.Context(), client.NewCoordinator{Name: args[0], Address: args[1]}))
			}),
		poolCommand("replace-coordinator OLD NEW ADDRESS", "Admit a coordinator, and drop an old one once it has caught up",
			"tidepool pool replace-coordinator c2 c4 10.0.0.4:7401",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				cmd.PrintErrf("%s leaves once %s has started and caught up\n", args[0], args[1])
				return show(cmd, writePool)(pool.ReplaceCoordinator(cmd.Context(), args[0], client.NewCoordinator{Name: args[1], Address: args[2]}))
			}),
		newRemoveCoordinatorCommand(),
		poolCommand("drain NAME", "Move leadership off a coordinator, before stopping it", "tidepool pool drain c1",
			askAbout((*client.Client).Drain, writePool)),
		poolCommand("revoke-gateway NAME", "Shut a gateway or a keeper out for good, as when its key is stolen", "tidepool pool revoke-gateway g2",
			askAbout((*client.Client).RevokeGateway, writePool)),
		poolCommand("jobs", "List every analyst's running and paused jobs", "tidepool pool jobs", ask((*client.Client).Loads, writeLoads)),
		poolCommand("cancel JOB", "Stop any analyst's job for good, and list those that are left", "tidepool pool cancel 5f0c2a9be1d4773a",
			askAbout((*client.Client).CancelAny, writeLoads)),
		poolCommand("heartbeat INTERVAL", "Set how often agents show that they are alive", "tidepool pool heartbeat 10s",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				every, err := time.ParseDuration(args[0])
				if err != nil {
					return fmt.Errorf("the interval is %.40q, but must be a time such as 10s", args[0])
				}
				return show(cmd, writePool)(pool.SetHeartbeat(cmd.Context(), every))
			}),
		poolCommand("oldest-agent VERSION", "Give no work to older agents; the word any undoes it", "tidepool pool oldest-agent v0.3.0",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				version := "v" + strings.TrimPrefix(args[0], "v")
				if args[0] == "any" {
					version = ""
				}
				return show(cmd, writePool)(pool.SetOldestAgent(cmd.Context(), version))
			}),
		poolCommand("found", "Start a new pool whose permit from `tidepool init` is missing", "tidepool pool found", ask((*client.Client).Found, writePool)),
		poolCommand("idle-checks on|off", "Say whether machines check sealed jobs, which can slow a busy pool", "tidepool pool idle-checks off",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				if args[0] != "on" && args[0] != "off" {
					return fmt.Errorf("say on or off, not %.40q", args[0])
				}
				return show(cmd, writePool)(pool.SetIdleChecks(cmd.Context(), args[0] == "on"))
			}),
		poolCommand("new-epoch", "Accept a rollback: end the halt, and void all receipts", "tidepool pool new-epoch", ask((*client.Client).NewEpoch, writePool)),
	)
}

func newRemoveCoordinatorCommand() *cobra.Command {
	var acceptLoss bool
	cmd := poolCommand("remove-coordinator NAME", "Take a coordinator out of the pool", "tidepool pool remove-coordinator c2",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if acceptLoss {
				return show(cmd, writePool)(pool.RemoveCoordinatorAcceptingLoss(cmd.Context(), args[0]))
			}
			return show(cmd, writePool)(pool.RemoveCoordinator(cmd.Context(), args[0]))
		})
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "if it is down, give up the objects that only its disk has")
	return cmd
}

func writePool(w io.Writer, pool client.Pool) {
	writeField(w, "HALTED", pool.Halted)
	writeField(w, "key", pool.Key)
	writeField(w, "epoch", fmt.Sprint(pool.Epoch))
	writeField(w, "rules", fmt.Sprint("version ", pool.Rules))
	writeField(w, "heartbeat", fmt.Sprintf("%gs", pool.HeartbeatSeconds))
	if pool.OldestAgent != "" {
		writeField(w, "agents", pool.OldestAgent+" or later")
	}
	if !pool.IdleChecks {
		writeField(w, "idle checks", "off, so a wrong seal may never be found")
	}
	writeField(w, "keepers", strings.Join(pool.Keepers, ", "))
	writeField(w, "revoked", strings.Join(pool.RevokedGateways, ", "))
	writeField(w, "jobs", tally(pool.Jobs))
	fmt.Fprintln(w)
	writeRows(w, "COORDINATOR ADDRESS ROLE REACHABLE OBJECTS FREE", pool.Coordinators, func(c client.Coordinator) []any {
		objects, free := "-", "-"
		if c.Disk != nil {
			objects, free = humanize.IBytes(c.Disk.ObjectBytes), humanize.IBytes(c.Disk.FreeBytes)
		}
		return []any{c.Name, c.Address, c.Role, c.Reachable, objects, free}
	})
}

func writeLoads(w io.Writer, list client.LoadList) {
	writeRows(w, "JOB ANALYST STATE DONE SHARDS RUNS SUBMITTED", list.Jobs, func(j client.Load) []any {
		return []any{j.ID, j.Analyst, j.State, count(j.Screened), count(j.Shards), count(j.Runs), when(j.Submitted)}
	})
}

func newAuditLogCommand() *cobra.Command {
	var limit int
	cmd := poolCommand("audit-log", "Print who did what, oldest first", "tidepool audit-log --last 10000 | grep banned",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			return show(cmd, func(w io.Writer, log client.AuditLog) {
				writeRows(w, "TIME ACTOR ACTION", log.Entries, func(e client.AuditEntry) []any {
					return []any{e.Time.Format(time.RFC3339), e.Actor, e.Action}
				})
			})(pool.AuditLog(cmd.Context(), limit))
		})
	cmd.Flags().IntVar(&limit, "last", 100, "how many of the latest entries")
	return cmd
}

func newDoctorCommand() *cobra.Command {
	return poolCommand("doctor", "Check the pool, and say what to do about each fault", "tidepool doctor",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			diagnosis, err := pool.Diagnose(cmd.Context())
			if err := show(cmd, writeDiagnosis)(diagnosis, err); err != nil {
				return err
			}
			for _, finding := range diagnosis.Findings {
				if finding.Severity == client.Problem {
					return cli.AfterResult(fmt.Errorf("the pool has a problem: %s", finding.Subject))
				}
			}
			return nil
		})
}

func writeDiagnosis(w io.Writer, diagnosis client.Diagnosis) {
	writeRows(w, "STATE CHECK FINDING", diagnosis.Findings, func(f client.Finding) []any { return []any{f.Severity, f.Subject, f.Message} })
}
