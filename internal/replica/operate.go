package replica

import (
	"context"
	"fmt"
	"io"
	"time"
)

// AddMember is [Node.AddMember], on the leader. Start the new coordinator with
// an empty folder, and with any members as its Peers.
func (h *Host) AddMember(ctx context.Context, name, address string) error {
	return await(ctx, func(done func(error)) { h.node.AddMember(name, address, done) })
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
	for h.Status().Role == Leader {
		select {
		case <-time.After(TickInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Backup writes everything that was committed before the call, on the leader,
// which goes on working meanwhile.
func (h *Host) Backup(ctx context.Context, w io.Writer) error {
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
		err := s.Stream(w)
		s.Finish(err)
		return err
	case err := <-failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scrub reads the whole store now and then, so that damage to data which nobody
// reads is mended while the peers' copies are still good.
func (h *Host) scrub() {
	const (
		firstAfter = time.Minute
		interval   = 24 * time.Hour
		// About 20 MB/s, which the log does not notice.
		stepBytes, stepPause = 2 << 20, 100 * time.Millisecond
	)
	sleep := func(d time.Duration) error {
		select {
		case <-time.After(d):
			return nil
		case <-h.ctx.Done():
			return errStopped
		}
	}
	for wait := firstAfter; sleep(wait) == nil; wait = interval {
		bytes := 0
		// The reader itself reports damage to the node.
		_ = h.Store().Scan(nil, func(key, value []byte) error {
			if bytes += len(key) + len(value); bytes < stepBytes {
				return nil
			}
			bytes = 0
			return sleep(stepPause)
		})
	}
}
