package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func newAccountCommand() *cobra.Command {
	return parentCommand("account", "Add analysts, operators and offices, and manage their tokens, shares and quotas",
		newAccountAddCommand(),
		poolCommand("list", "List all accounts", "tidepool account list",
			ask((*client.Client).Accounts, func(w io.Writer, list client.AccountList) { writeAccounts(w, list.Accounts...) })),
		tokenCommand("token NAME", "Give an account a new token, and end its old one", "tidepool account token hydrology -o hydrology.toml",
			(*client.Client).NewToken),
		newAccountReissueCommand(),
		poolCommand("revoke NAME", "End an account's token; its jobs stay", "tidepool account revoke hydrology",
			askAbout((*client.Client).RevokeToken, writeAccount)),
		poolCommand("share NAME WEIGHT", "Set an analyst's share of a busy fleet; the default is 1", "tidepool account share hydrology 3",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				share, err := strconv.ParseFloat(args[1], 64)
				if err != nil {
					return fmt.Errorf("the weight is %.40q, but must be a number such as 2.5", args[1])
				}
				return show(cmd, writeAccount)(pool.SetShare(cmd.Context(), args[0], share))
			}),
		poolCommand("quota NAME SIZE", "Set the most that an analyst may store; the default is 256 GiB", "tidepool account quota hydrology 2TiB",
			func(cmd *cobra.Command, pool *client.Client, args []string) error {
				// The library drops commas, and would read "1,5 TiB" as 15.
				bytes, err := humanize.ParseBytes(args[1])
				if err != nil || bytes == 0 || strings.Contains(args[1], ",") {
					return fmt.Errorf("the size is %.40q, but must be one such as 500GiB or 1.5TB", args[1])
				}
				return show(cmd, writeAccount)(pool.SetQuota(cmd.Context(), args[0], bytes))
			}),
	)
}

func newAccountAddCommand() *cobra.Command {
	var account client.NewAccount
	cmd := tokenCommand("add NAME", "Add an account, and give out its token", "tidepool account add hydrology -o hydrology.toml",
		func(pool *client.Client, ctx context.Context, name string) (client.Account, error) {
			account.Name = name
			return pool.AddAccount(ctx, account)
		})
	cmd.Flags().StringVar((*string)(&account.Role), "role", string(client.Analyst), "analyst, operator or office")
	cmd.Flags().StringVar(&account.Owner, "owner", "", "the owner in an office's invitations, if that is not NAME")
	cmd.Flags().Float64Var(&account.Share, "share", 1, "an analyst's weight in the fair share")
	return cmd
}

// tokenCommand makes a command that gets a token, and prints it or saves it in a config file.
func tokenCommand(use, short, example string, issue func(*client.Client, context.Context, string) (client.Account, error)) *cobra.Command {
	var path string
	cmd := poolCommand(use, short, example, func(cmd *cobra.Command, pool *client.Client, args []string) error {
		if err := checkReplaceable(cmd.Context(), pool.Config(), path, args[0]); err != nil {
			return err
		}
		account, err := issue(pool, cmd.Context(), args[0])
		if err == nil && path != "" {
			config := pool.Config()
			config.Token = account.Token
			// The token exists nowhere else, so it is printed unless it was saved.
			if err := config.Save(path); err != nil {
				cmd.PrintErrf("warning: cannot write %s: %v\n", path, err)
			} else {
				account.Token = ""
				cmd.PrintErrf("wrote %s: its holder sets %s to it\n", path, client.ConfigVariable)
			}
		}
		return show(cmd, writeAccount)(account, err)
	})
	cmd.Flags().StringVarP(&path, "output", "o", "", "write a config file with the token, instead of printing it")
	return cmd
}

// checkReplaceable keeps a slip of the hand from overwriting the only copy of another account's token.
func checkReplaceable(ctx context.Context, ours client.Config, path, name string) error {
	if _, err := os.Stat(path); err != nil {
		return nil // there is nothing to overwrite
	}
	config, err := client.LoadConfig(path)
	if err != nil {
		return fmt.Errorf("%s exists, and is not a config file: choose another", path)
	}
	if config.CAPin != ours.CAPin && !slices.Equal(config.Gateways, ours.Gateways) {
		return fmt.Errorf("%s may hold another pool's token: choose another file", path)
	}
	holder, err := client.New(config)
	if err != nil {
		return err
	}
	defer holder.Close()
	me, err := holder.Me(ctx)
	if refused, ok := errors.AsType[*client.Error](err); ok && refused.Status == http.StatusUnauthorized || me.Name == name {
		return nil
	}
	return fmt.Errorf("%s may hold another account's token: choose another file", path)
}

func writeAccount(w io.Writer, account client.Account) {
	writeAccounts(w, account)
	if account.Token != "" {
		fmt.Fprintf(w, "\nIts token, which cannot be shown again:\n%s\n", account.Token)
	}
}

func writeAccounts(w io.Writer, accounts ...client.Account) {
	writeRows(w, "NAME ROLE SHARE TOKEN CREATED STORED QUOTA", accounts, func(a client.Account) []any {
		share, token, stored, quota := "-", "valid", "-", "-"
		if a.Role == client.Analyst {
			share, quota = fmt.Sprint(a.Share), humanize.IBytes(a.QuotaBytes)
		}
		if a.Role == client.Analyst || a.StoredBytes > 0 {
			stored = humanize.IBytes(a.StoredBytes)
		}
		if a.Lapsed {
			token = "lapsed"
		} else if a.Revoked {
			token = "revoked"
		}
		return []any{a.Name, a.Role, share, token, when(a.Created), stored, quota}
	})
}
