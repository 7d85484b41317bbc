package api

import (
	"context"
	"errors"
	"io"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A request may last for hours, and its rights may end meanwhile. They end only by a command of this
// leader, which cuts off every call that has lost them before it answers. A deposed leader's calls are ended by their gateways.

func mayEndRights(command *schema.Command) bool {
	switch command.Op.(type) {
	case *schema.Command_PutAccount, *schema.Command_SignOut, *schema.Command_NewEpoch, *schema.Command_Configure, *schema.Command_Delete, *schema.Command_DeleteRuns:
		return true
	}
	return false
}

// endRevoked ends the calls, other than the one that asks, whose token or session is void, or whose job is now hidden from them.
func (s *server) endRevoked(asker *call) {
	_ = s.check(func(l *ledger.Ledger) error { // it fails only on a deposed leader
		for key := range s.calls.Range {
			c := key.(*call)
			switch account, job := c.credentials.account(l, s.node.Date()), c.sharedJob.Load(); {
			case c == asker:
			case account == nil:
				c.end(errBadToken)
			case job != 0 && !mayReadID(l, account.Name, job):
				c.end(noSuchJob(ledger.JobName(job)))
			}
		}
		return nil
	})
}

// revoked returns why the call has lost its rights, or nil.
func (c *call) revoked() error {
	if refusal, ok := errors.AsType[*client.Error](context.Cause(c.Context())); ok {
		return refusal
	}
	return nil
}

// A guardedWriter sends nothing more once its call has lost its rights.
type guardedWriter struct {
	to   io.Writer
	call *call
}

func (w guardedWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err := w.call.revoked(); err != nil {
			return written, err
		}
		var n int
		n, err = w.to.Write(p[written:min(len(p), written+downloadBuffer)])
		written += n
	}
	return written, err
}
