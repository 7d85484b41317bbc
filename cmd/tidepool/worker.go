package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func newWorkerCommand() *cobra.Command {
	return parentCommand("worker", "List, explain, ban and vouch for workers",
		newWorkerListCommand(),
		workerCommand("explain", "Say why a worker is trusted or caught", (*client.Client).Worker, nil),
		workerCommand("ban", "Shut a worker out, and void its votes", (*client.Client).Ban, (*client.Client).BanKey),
		workerCommand("unban", "Let a banned worker back in", (*client.Client).Unban, (*client.Client).UnbanKey),
		workerCommand("vouch", "Answer for a worker yourself, so that it settles disputes", (*client.Client).Vouch, nil),
		workerCommand("unvouch", "Make a worker an ordinary volunteer again", (*client.Client).Unvouch, nil),
		newWorkerConfirmCommand(),
	)
}

type workerCall[Name any] func(*client.Client, context.Context, Name) (client.Worker, error)

// workerCommand also takes a worker's key, unless byKey is nil.
func workerCommand(name, short string, call workerCall[uint32], byKey workerCall[string]) *cobra.Command {
	use := name + " ID"
	if byKey != nil {
		use += "|KEY"
	}
	return poolCommand(use, short, "tidepool worker "+name+" 1207", func(cmd *cobra.Command, pool *client.Client, args []string) error {
		if byKey != nil && len(args[0]) == 2*ed25519.PublicKeySize {
			return show(cmd, writeWorker)(byKey(pool, cmd.Context(), args[0]))
		}
		id, err := parseWorkerID(args[0])
		if err != nil {
			return err
		}
		return show(cmd, writeWorker)(call(pool, cmd.Context(), id))
	})
}

func parseWorkerID(text string) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a worker's id: `tidepool worker list` shows them", text)
	}
	return uint32(id), nil
}

func writeWorker(w io.Writer, worker client.Worker) {
	if worker.ID != 0 {
		writeField(w, "worker", fmt.Sprintf("%d %s", worker.ID, worker.Name))
	}
	writeField(w, "key", worker.Key)
	writeField(w, "owner", worker.Owner)
	writeField(w, "group", worker.Group)
	writeField(w, "standing", fmt.Sprintf("%s: %s", describeStanding(worker), worker.Why))
	writeField(w, "to confirm", describeUnconfirmed(worker.Unconfirmed))
	writeField(w, "joined", when(worker.Joined))
	writeField(w, "agent", describeAgent(worker))
	writeField(w, "work", fmt.Sprintf("%s shards confirmed at speed %.2f, %s leases dropped", count(worker.ConfirmedShards), worker.Speed, count(worker.DroppedLeases)))
	for _, v := range worker.Verdicts {
		writeField(w, "outvoted", fmt.Sprintf("%s, on shards %d to %d of job %s", when(v.Time), v.FirstShard, v.FirstShard+v.Shards-1, v.Job))
	}
}

func describeStanding(worker client.Worker) string {
	if worker.Vouched {
		return string(worker.Standing) + ", vouched"
	}
	return string(worker.Standing)
}

func describeAgent(worker client.Worker) string {
	if !worker.Connected {
		return "not connected"
	}
	return fmt.Sprintf("%s on %s, slots: %d", worker.Version, worker.Platform, worker.Slots)
}

func writeWorkers(w io.Writer, page client.WorkerPage) {
	writeRows(w, "ID STANDING SHARDS OWNER GROUP NAME AGENT", page.Workers, func(k client.Worker) []any {
		return []any{k.ID, describeStanding(k), count(k.ConfirmedShards), k.Owner, k.Group, k.Name, describeAgent(k)}
	})
	writeMore(w, page.Next)
}

func newWorkerListCommand() *cobra.Command {
	var filter client.WorkerFilter
	cmd := poolCommand("list", "List workers in the order in which they joined", "tidepool worker list --standing caught",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			return show(cmd, writeWorkers)(pool.Workers(cmd.Context(), filter))
		})
	flags := cmd.Flags()
	flags.StringVar((*string)(&filter.Standing), "standing", "", "only novice, trusted, caught or banned workers")
	flags.StringVar(&filter.Owner, "owner", "", "only this owner's workers")
	flags.IntVar(&filter.Limit, "limit", 50, "the most workers on a page")
	flags.StringVar(&filter.After, "after", "", "go on where an earlier page ended")
	return cmd
}

func newFleetCommand() *cobra.Command {
	return poolCommand("fleet", "Show the fleet's size, standing, platforms and agent versions", "tidepool fleet",
		ask((*client.Client).Fleet, func(w io.Writer, fleet client.Fleet) {
			writeField(w, "workers", fmt.Sprintf("%s of %s connected, from %s owners", count(fleet.Connected), count(fleet.Enrolled), count(fleet.Owners)))
			writeField(w, "slots", fmt.Sprintf("%s of %s busy", count(fleet.Busy), count(fleet.Slots)))
			writeField(w, "standing", tally(fleet.Standings))
			writeField(w, "versions", tally(fleet.Versions))
			writeField(w, "platforms", tally(fleet.Platforms))
		}))
}
