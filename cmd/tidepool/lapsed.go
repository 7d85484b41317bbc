package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

// These commands grant again what a restore has ended.

func newAccountReissueCommand() *cobra.Command {
	cmd := poolCommand("reissue FOLDER", "After a restore, write a new config for each analyst or office whose token it ended", "tidepool account reissue configs",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			list, err := pool.Accounts(cmd.Context())
			if err != nil {
				return err
			}
			list.Accounts = slices.DeleteFunc(list.Accounts, func(a client.Account) bool { return !a.Lapsed || a.Role == client.Operator })
			if err := os.MkdirAll(args[0], 0o700); err != nil {
				return err
			}
			for i, account := range list.Accounts {
				if list.Accounts[i], err = reissue(cmd, pool, account.Name, filepath.Join(args[0], account.Name+".toml")); err != nil {
					return err
				}
			}
			return show(cmd, func(w io.Writer, list client.AccountList) {
				writeAccounts(w, list.Accounts...)
				fmt.Fprintf(w, "\nConfigs written to %s: %d. Give each analyst their own.\n", args[0], len(list.Accounts))
			})(list, nil)
		})
	cmd.Long = "Write FOLDER/NAME.toml for each analyst or office that `tidepool account list` shows as lapsed.\n" +
		"Revoke first whoever has left since the backup."
	return cmd
}

func reissue(cmd *cobra.Command, pool *client.Client, name, path string) (client.Account, error) {
	if err := checkReplaceable(cmd.Context(), pool.Config(), path, name); err != nil {
		return client.Account{}, err
	}
	account, err := pool.NewToken(cmd.Context(), name)
	if err == nil {
		config := pool.Config()
		config.Token, account.Token = account.Token, ""
		err = config.Save(path)
	}
	if err != nil {
		return account, fmt.Errorf("%w: run `tidepool account token %s -o FILE`, and then this command for the others", err, name)
	}
	return account, nil
}

func newWorkerConfirmCommand() *cobra.Command {
	var all bool
	cmd := poolCommand("confirm [ID]...", "After a restore, give workers their vouching, group or pardon back",
		"tidepool worker confirm\ntidepool worker confirm --all", func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if all && len(args) > 0 {
				return errors.New("name some workers or give --all, but not both")
			}
			page, err := unconfirmedAmong(cmd, pool, args)
			if err != nil {
				return err
			}
			if !all && len(args) == 0 || len(page.Workers) == 0 {
				return show(cmd, writeUnconfirmed)(page, nil)
			}
			for i, worker := range page.Workers {
				if page.Workers[i], err = pool.Confirm(cmd.Context(), worker.ID); err != nil {
					return fmt.Errorf("confirming worker %d: %w", worker.ID, err)
				}
			}
			return show(cmd, writeWorkers)(page, nil)
		})
	cmd.Long = "Give workers back what a restore or a rollback has suspended: your vouching, their\n" +
		"place in a group, or the lifting of their ban. With no ids, only list those that wait.\n" +
		"Ban or unvouch first any that you have banned or unvouched since the backup."
	cmd.Flags().BoolVar(&all, "all", false, "confirm every worker that waits")
	return cmd
}

// unconfirmedAmong returns all workers that wait, or those with some ids. It refuses an id of one that does not.
func unconfirmedAmong(cmd *cobra.Command, pool *client.Client, ids []string) (client.WorkerPage, error) {
	waiting, err := pool.UnconfirmedWorkers(cmd.Context())
	if err != nil || len(ids) == 0 {
		return waiting, err
	}
	var named client.WorkerPage
	for _, text := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		id, err := parseWorkerID(text)
		if err != nil {
			return named, err
		}
		at := slices.IndexFunc(waiting.Workers, func(w client.Worker) bool { return w.ID == id })
		if at < 0 {
			return named, fmt.Errorf("worker %d waits for no confirmation: `tidepool worker confirm` lists those that do", id)
		}
		named.Workers = append(named.Workers, waiting.Workers[at])
	}
	return named, nil
}

func writeUnconfirmed(w io.Writer, page client.WorkerPage) {
	if len(page.Workers) == 0 {
		fmt.Fprintln(w, "No worker waits for a confirmation.")
		return
	}
	writeRows(w, "ID OWNER NAME HAD", page.Workers, func(k client.Worker) []any { return []any{k.ID, k.Owner, k.Name, describeUnconfirmed(k.Unconfirmed)} })
	fmt.Fprintln(w, "\nNothing was changed. Name the workers that are to have this back, or add --all.")
}

func describeUnconfirmed(u *client.Unconfirmed) string {
	if u == nil {
		return ""
	}
	var rights []string
	if u.Vouched {
		rights = append(rights, "your vouching")
	}
	if u.Group != "" {
		rights = append(rights, "the group "+u.Group)
	}
	if u.Pardoned {
		rights = append(rights, "a lifted ban")
	}
	return strings.Join(rights, ", ")
}
