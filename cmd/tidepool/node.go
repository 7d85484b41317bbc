package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/node"
)

const defaultNodeConfig = "/etc/tidepool"

// How much garbage may gather between collections. With 40,000 agents of several slots, this keeps a
// coordinator near 3 GiB, and a gateway near 64 KiB a connection. See journal/lighter-votes.md.
var (
	coordinatorGarbage = heap.Allowance{LeastBytes: 256 << 20, MostBytes: 1024 << 20, LeastPercent: 25}
	gatewayGarbage     = heap.Allowance{LeastBytes: 64 << 20, MostBytes: 512 << 20, LeastPercent: 50}
)

func newCoordinatorCommand() *cobra.Command {
	return serverCommand("coordinator", "Run a coordinator, and its gateway if it has one",
		func(config *node.Config) bool { return config.Coordinator != nil })
}

func newGatewayCommand() *cobra.Command {
	return serverCommand("gateway", "Run a gateway",
		func(config *node.Config) bool { return config.Gateway != nil && config.Coordinator == nil })
}

func newKeeperCommand() *cobra.Command {
	return serverCommand("keeper", "Run a keeper, which helps the coordinators to add up large values",
		func(config *node.Config) bool { return config.Keeper != nil })
}

func serverCommand(role, short string, fits func(*node.Config) bool) *cobra.Command {
	cmd := command(role, short, "tidepool "+role+" --config "+defaultNodeConfig, nil)
	cmd.Long = short + ", until interrupted.\nIt logs to standard error, one JSON object a line."
	loadConfig := nodeFlags(cmd)
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the lowest `level` to log: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		if !fits(config) {
			return fmt.Errorf("%s is not set up as a %s", config.Name, role)
		}
		logger := slog.New(slog.NewJSONHandler(node.NewLogWriter(cmd.ErrOrStderr()), &slog.HandlerOptions{Level: level}))
		if config.Gateway == nil || config.Coordinator != nil {
			heap.Allow(coordinatorGarbage)
			go heap.KeepInHugePages(cmd.Context())
		} else {
			heap.Allow(gatewayGarbage)
		}
		if err := node.Run(cmd.Context(), config, logger); err != nil {
			return err
		}
		return cli.Printf(cmd, map[string]string{"state": "stopped"}, "")
	}
	return cmd
}

// nodeFlags adds the flags that choose a node, and returns a function that reads its settings.
func nodeFlags(cmd *cobra.Command) func() (*node.Config, error) {
	dir := cmd.Flags().String("config", defaultNodeConfig, "the node's `folder` from tidepool init")
	data := cmd.Flags().String("data", "", "the data `folder`, if not that in the node's settings")
	return func() (*node.Config, error) {
		config, err := node.LoadConfig(*dir)
		if err == nil && *data != "" {
			config.Data = *data
		}
		return config, err
	}
}
