package api

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func askForChecks(id uint64) *schema.Command {
	return &schema.Command{Op: &schema.Command_AskChecks{AskChecks: id}}
}

// startChecks is not for a reader: the command reaches all of a set's jobs, even those that are not shared.
func (s *server) startChecks(c *call, job snapshot) (any, error) {
	return s.command(c, job.id, askForChecks(job.id))
}

// startChecksOfExport never fails the export, which a pool must give even when it can log nothing. The job's status shows whether it worked.
func (s *server) startChecksOfExport(c *call, id uint64) {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	wanted := false
	err := s.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		wanted = l.MayAskForChecks() && len(l.ChecksToAskFor(id)) > 0
		return nil
	})
	if command := askForChecks(id); err == nil && wanted {
		command.Actor = c.account.Name
		_, _ = s.node.Do(ctx, command)
	}
}

func viewChecks(l *ledger.Ledger, j *ledger.Job) *client.Checks {
	if p, known := l.CheckProgress(j); known {
		return &client.Checks{Done: p.Done, Left: p.Left, Asked: p.Asked}
	}
	return nil
}
