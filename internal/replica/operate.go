package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// AddMember is [Node.AddMember], on the leader. Start the new coordinator with
// an empty folder, and with any members as its Peers.
func (h *Host) AddMember(ctx context.Context, name, address string) error {
	add := func(done func(error)) { h.node.AddMember(name, address, done) }
	err := await(ctx, add)
	// One that has just stopped still passes for running.
	if errors.Is(err, errRunning) && wait.For(ctx, time.Duration(absentTicks+helloTicks)*TickInterval) {
		err = await(ctx, add)
	}
	return err
}

// RemoveMember is [Node.RemoveMember], on the leader, which may remove itself.
func (h *Host) RemoveMember(ctx context.Context, name string) error {
	return await(ctx, func(done func(error)) { h.node.RemoveMember(name, done) })
}

func await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TransferLeadership returns once this member does not lead, so that it can be
// stopped without a pause.
func (h *Host) TransferLeadership(ctx context.Context) error {
	if !h.node.HandOver() && h.Status().Role == Leader {
		return fmt.Errorf("%w: no other coordinator is ready to lead", ErrRefused)
	}
	for status := h.Status(); status.Role == Leader; status = h.Status() {
		// It serves again if Raft has given up on the successor, who ignores the call while it has a change of roster to apply.
		if !status.Idle {
			h.node.HandOver()
		}
		if !wait.For(ctx, TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Backup writes everything that was committed before the call, on the leader,
// which goes on working meanwhile. It leaves out what a damaged store cannot give, and counts those gaps.
func (h *Host) Backup(ctx context.Context, w io.Writer) (gaps int, err error) {
	taken := make(chan *Snapshot)
	failed := make(chan error, 1)
	h.node.Backup(func(s *Snapshot, err error) {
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
		flaws, err := s.salvage(w)
		s.Finish(cmp.Or(append(flaws, err)...))
		return len(flaws), err
	case err := <-failed:
		return 0, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
