package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func newInitCommand() *cobra.Command {
	return planCommand(&cobra.Command{
		Use:   "init DIR",
		Short: "Make a new pool's keys, and a folder of settings for each host",
		Long: "Make a new pool's keys in DIR, and in it a folder to copy to each host.\n" +
			"A gateway with a coordinator's name runs inside that coordinator.",
		Example: "  tidepool init pool --gateway g1=pool.example.org:7400 \\\n" +
			"    --coordinator c1=10.0.0.1:7401,c2=10.0.0.2:7401,c3=10.0.0.3:7401",
	}, func(dir string, coordinators, gateways []node.Host) (*node.Plan, string, error) {
		plan, err := node.NewPlan(dir, coordinators, gateways)
		next := fmt.Sprintf("Start the nodes. The first command with TIDEPOOL_CONFIG=%s, such as `tidepool pool status`, then founds the pool.\nKeep %s safe and secret: it has the pool's keys, and a restore needs it.",
			filepath.Join(dir, node.OperatorFile), dir)
		return plan, next, err
	})
}

func newAddHostCommand() *cobra.Command {
	return planCommand(&cobra.Command{
		Use:     "add-host DIR",
		Short:   "Make the folder of settings for one more coordinator, gateway or keeper",
		Example: "  tidepool add-host pool --gateway g2=pool2.example.org:7400",
	}, func(dir string, coordinators, gateways []node.Host) (*node.Plan, string, error) {
		plan, err := node.LoadPlan(dir)
		if errors.Is(err, os.ErrNotExist) {
			return nil, "", fmt.Errorf("%s is not a folder from `tidepool init`: %w", dir, err)
		}
		if err != nil {
			return nil, "", err
		}
		next := "A gateway or a keeper works as soon as it starts."
		if len(coordinators) > 0 {
			next = "Once a coordinator runs, admit it with `tidepool pool add-coordinator`."
		}
		return plan, next, plan.Add(coordinators, gateways)
	})
}

// planCommand completes a command that takes hosts and makes their folders.
func planCommand(cmd *cobra.Command, change func(dir string, coordinators, gateways []node.Host) (plan *node.Plan, next string, err error)) *cobra.Command {
	var coordinators, gateways, keepers []node.Host
	hostsFlag(cmd, &coordinators, "coordinator", "as other nodes reach it")
	hostsFlag(cmd, &gateways, "gateway", "as agents and analysts reach it")
	hostsFlag(cmd, &keepers, "keeper", "as coordinators and gateways reach it")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		hosts := slices.Concat(coordinators, gateways, keepers)
		if len(hosts) == 0 {
			return errors.New("name a host with --coordinator, --gateway or --keeper")
		}
		plan, next, err := change(args[0], coordinators, gateways)
		if err == nil {
			err = plan.AddKeepers(keepers)
		}
		if err != nil {
			return err
		}
		folders := map[string]string{}
		for _, host := range hosts {
			folders[host.Name] = plan.Folder(host.Name)
		}
		return cli.Print(cmd, map[string]any{"folders": folders}, func(w io.Writer) {
			for _, host := range hosts {
				fmt.Fprintf(w, "%s: copy %s to %s on the host for %s\n", host.Name, folders[host.Name], defaultNodeConfig, host.Address)
			}
			fmt.Fprintln(w, next)
		})
	}
	return cmd
}

func hostsFlag(cmd *cobra.Command, hosts *[]node.Host, role, usage string) {
	cmd.Flags().Func(role, "`NAME=HOST:PORT`, "+usage, func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			host, err := node.ParseHost(text)
			if err != nil {
				return err
			}
			*hosts = append(*hosts, host)
		}
		return nil
	})
}

func newReplaceKeysCommand() *cobra.Command {
	var finish bool
	cmd := command("replace-keys DIR", "Give a pool a new CA key and signing key, while it runs", "tidepool replace-keys pool\ntidepool replace-keys pool --finish",
		func(cmd *cobra.Command, args []string) error {
			step := (*pki.Authority).Replace
			if finish {
				pool, err := node.CheckKeysArrived(args[0], func() (client.NodeKeysList, error) { return askNodeKeys(cmd.Context(), args[0]) })
				if err != nil {
					return err
				}
				step = node.RetireAsDatedBy(pool)
			}
			plan, err := node.ChangeKeys(args[0], step)
			if err != nil {
				return err
			}
			keys, replacing := plan.Keys()
			if replacing == finish {
				return fmt.Errorf("the last step had been cut short, and only that is now done: copy *.pem, *.key and %s from %s to each host, restart the nodes, and run this again", pki.HistoryFile, args[0])
			}
			return cli.Print(cmd, map[string]any{"keys": keys, "replacing": replacing}, func(w io.Writer) {
				fmt.Fprintf(w, "Copy *.pem, *.key and %s from each host's folder in %s into its %s, and restart the nodes one at a time.\n",
					pki.HistoryFile, args[0], defaultNodeConfig)
				if replacing {
					fmt.Fprintln(w, "The old keys still count. Once every node has restarted, run this again with --finish.")
				} else {
					fmt.Fprintf(w, "The old keys then open nothing, as `tidepool doctor` must confirm. Publish %s: it says which key signed when.\n", filepath.Join(args[0], pki.HistoryFile))
				}
			})
		})
	cmd.Long = "Give the pool whose folder from `tidepool init` is DIR a new CA key and signing key.\n" +
		"It takes two steps. After each, copy the hosts' keys again, and restart their\n" +
		"nodes one at a time. Agents and analysts need do nothing."
	cmd.Flags().BoolVar(&finish, "finish", false, "retire the old keys, if the pool says that every node has the new ones")
	return cmd
}

// askNodeKeys asks as the operator that the environment chooses, or else as the plan's first.
func askNodeKeys(ctx context.Context, dir string) (list client.NodeKeysList, err error) {
	config, err := client.LoadConfig(cmp.Or(os.Getenv(client.ConfigVariable), filepath.Join(dir, node.OperatorFile)))
	if err != nil {
		return list, err
	}
	pool, err := client.New(config)
	if err != nil {
		return list, err
	}
	defer pool.Close()
	return pool.NodeKeys(ctx)
}
