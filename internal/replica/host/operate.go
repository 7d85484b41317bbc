package host

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// Found is [replica.Node.Found].
func (h *Host) Found() error { return h.node.Found() }

// AwaitsFounding is [replica.Node.AwaitsFounding].
func (h *Host) AwaitsFounding() bool { return h.node.AwaitsFounding() }

// Holding is [replica.Node.Holding].
func (h *Host) Holding() replica.Holding { return h.node.Holding() }

// Confirm is [replica.Node.Confirm], and waits until that is done.
func (h *Host) Confirm(ctx context.Context, first []byte) error {
	for h.node.Confirm(first) != nil {
		if !wait.For(ctx, replica.TickInterval) {
			return fmt.Errorf("%w: %s", ctx.Err(), h.Status().Why)
		}
	}
	return nil
}

// AddMember is [replica.Node.AddMember], on the leader. Start the new coordinator with
// an empty folder, and with any members as its Peers.
func (h *Host) AddMember(ctx context.Context, name, address string) error {
	add := func(done func(error)) { h.node.AddMember(name, address, done) }
	err := wait.ForCallback(ctx, add)
	// One that has just stopped still passes for running.
	if errors.Is(err, replica.ErrRunning) && wait.For(ctx, replica.AbsenceTime) {
		err = wait.ForCallback(ctx, add)
	}
	return err
}

// RemoveMember is [replica.Node.RemoveMember], on the leader, which may remove itself.
func (h *Host) RemoveMember(ctx context.Context, name string) error {
	return wait.ForCallback(ctx, func(done func(error)) { h.node.RemoveMember(name, done) })
}

// TransferLeadership returns once this member does not lead, so that it can be
// stopped without a pause.
func (h *Host) TransferLeadership(ctx context.Context) error {
	if !h.node.HandOver() && h.Status().Role == replica.Leader {
		return fmt.Errorf("%w: no other coordinator is ready to lead", replica.ErrRefused)
	}
	for status := h.Status(); status.Role == replica.Leader; status = h.Status() {
		// It serves again if Raft has given up on the successor, who ignores the call while it has a change of roster to apply.
		if !status.Idle {
			h.node.HandOver()
		}
		if !wait.For(ctx, replica.TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Backup writes everything that was committed before the call, on the leader,
// which goes on working meanwhile.
func (h *Host) Backup(ctx context.Context, w io.Writer) error {
	taken := make(chan *replica.Snapshot)
	failed := make(chan error, 1)
	h.node.Backup(func(s *replica.Snapshot, err error) {
		if err != nil {
			failed <- err
			return
		}
		go func() {
			select {
			case taken <- s:
			case <-ctx.Done():
				s.Finish(nil)
			}
		}()
	})
	select {
	case s := <-taken:
		err := s.Stream(w)
		s.Finish(err)
		return err
	case err := <-failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
