package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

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
