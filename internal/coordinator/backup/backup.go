// Package backup writes all that a pool has stored into one file, and makes a coordinator's data folder from that.
package backup

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A backup is backupLine, a snapshot in blocks with parity, and an archive of objects.
// Format 2 has no blocks, and format 1 is the snapshot alone.
const backupLine = "tidepool backup 3\n"

// Write writes everything that was committed before the call, on the leader, which goes on working meanwhile.
func Write(ctx context.Context, c *coordinator.Coordinator, w io.Writer) error {
	defer c.Replica().BeginTransfer()()
	term := c.Replica().Status().Term
	pinnedOnOthers, release := c.Objects().PinOnOthers(ctx)
	defer release()
	interim, err := interimObjects(c)
	if err != nil {
		return err
	}
	// The snapshot is taken between now and its first byte, so the pin has all its objects.
	pin := c.Objects().Inventory.PinAll()
	defer pin.Release()
	var names []objects.Name
	blocks := &parityWriter{w: w}
	gaps, err := c.Replica().Backup(ctx, prefacedWriter{blocks, sync.OnceValue(func() error {
		names = pin.Names()
		_, err := io.WriteString(w, backupLine)
		return err
	})})
	if err == nil {
		err = blocks.Close()
	}
	if err != nil {
		return err
	}
	if interim, err = stillInterim(c, interim); err != nil {
		return err
	}
	// A later leader deletes from a bucket, and knows of no pin.
	pinned := func() bool { return pinnedOnOthers() && c.Replica().Status().Term == term }
	return c.Objects().WriteArchive(ctx, w, names, interim, pinned, gaps)
}

func interimObjects(c *coordinator.Coordinator) (interim []objects.Name, err error) {
	err = c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for _, name := range l.InterimObjects() {
			interim = append(interim, objects.Name(name))
		}
		return nil
	})
	return interim, err
}

// stillInterim leaves out the objects of jobs that have been sealed since, perhaps before the snapshot.
func stillInterim(c *coordinator.Coordinator, interim []objects.Name) ([]objects.Name, error) {
	lasting := map[objects.Name]bool{}
	err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for name := range l.Objects() {
			lasting[objects.Name(name)] = true
		}
		for _, name := range l.InterimObjects() {
			delete(lasting, objects.Name(name))
		}
		return nil
	})
	return slices.DeleteFunc(interim, func(name objects.Name) bool { return lasting[name] }), err
}

type prefacedWriter struct {
	w       io.Writer
	preface func() error
}

func (p prefacedWriter) Write(data []byte) (int, error) {
	if err := p.preface(); err != nil {
		return 0, err
	}
	return p.w.Write(data)
}
