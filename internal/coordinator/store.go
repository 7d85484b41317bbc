package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// ErrNotStored means that too few coordinators could take an object just now.
var ErrNotStored = errors.New("the pool cannot store this now")

// OpenShelves returns the folder of a coordinator whose data folder is locked, and its bucket if it has one.
func (config Config) OpenShelves() (folder *objects.Folder, bucket *objects.Bucket, err error) {
	if config.Bucket != nil {
		if bucket, err = objects.OpenBucket(*config.Bucket); err != nil {
			return nil, nil, err
		}
	}
	folder, err = objects.OpenFolder(cmp.Or(config.Replica.FS, vfs.Default), config.Replica.Dir)
	return folder, bucket, err
}

func (c *Coordinator) openObjects(config Config, inventory *objects.Inventory) error {
	folder, bucket, err := config.OpenShelves()
	if err != nil {
		return err
	}
	c.objects, err = objects.Open(context.Background(), objects.Config{
		Name: config.Replica.Name, Folder: folder, Bucket: bucket, Inventory: inventory,
		Group: c.group, Date: c.Date, CheckLedger: c.host.CheckDisk, TLS: config.Replica.TLS, Logger: config.Logger,
		Address: bucketAddress{c}, GroupID: func() uint64 { return c.host.Holding().Group },
		Lead: func(ctx context.Context) error {
			return c.Read(ctx, func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil })
		},
	})
	return err
}

// A bucketAddress is an [objects.Address] in the ledger.
type bucketAddress struct{ c *Coordinator }

func (a bucketAddress) Noted() (bucket string, mayChange bool) {
	_ = a.c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		bucket, mayChange = l.Pool().Bucket, l.Pool().Halted == ""
		return nil
	})
	return bucket, mayChange
}

func (a bucketAddress) Note(ctx context.Context, bucket string) error {
	_, err := a.c.Do(ctx, &schema.Command{Op: &schema.Command_NoteBucket{NoteBucket: bucket}})
	return err
}

func (a bucketAddress) NoteErased(ctx context.Context, bucket string, names []objects.Name) error {
	var keepsNames bool
	err := a.c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		keepsNames = l.KeepsDropped() && l.Pool().Bucket == bucket
		return nil
	})
	if err != nil || !keepsNames {
		return err
	}
	erased := &schema.Erased{}
	for _, name := range names {
		erased.Objects = append(erased.Objects, objectOf(name))
	}
	_, err = a.c.Do(ctx, &schema.Command{Op: &schema.Command_Erased{Erased: erased}})
	return err
}

// group has one member for each name, though a coordinator is two while it changes disks.
// A seat that no disk has filled holds nothing, so nobody waits to hear whether it has an object.
func (c *Coordinator) group() objects.Group {
	status := c.host.Status()
	group := objects.Group{Leading: status.Role == replica.Leader, FromCopies: status.FromCopies}
	if status.Role == replica.Learner {
		group.Teacher, group.Cramped = status.Leader, status.Cramped
	}
	for _, member := range status.Members {
		if member.ID != 0 && !slices.ContainsFunc(group.Members, func(m objects.Member) bool { return m.Name == member.Name }) {
			group.Members = append(group.Members, objects.Member{Name: member.Name, Address: member.Address, Voter: member.Voter})
		}
	}
	return group
}

// AddMember makes a seat for a coordinator, and tells the gateways at once. It may vote within
// milliseconds, and a gateway that knew only the leader would lose the pool with that leader.
func (c *Coordinator) AddMember(ctx context.Context, name, address string) error {
	defer c.locked(func() { c.core.tellMembers(c.host.Status()) })
	return c.host.AddMember(ctx, name, address)
}

// RemoveMember takes a coordinator out of the pool, once the rest hold its objects.
// With acceptLoss, one that is down is taken to hold none.
func (c *Coordinator) RemoveMember(ctx context.Context, name string, acceptLoss bool) error {
	c.removing.Lock()
	defer c.removing.Unlock()
	members := c.host.Status().Members
	// The last one, or an unknown one, is refused below for a better reason.
	if at := slices.IndexFunc(members, func(m replica.Member) bool { return m.Name == name }); at >= 0 && len(members) > 1 {
		up := slices.ContainsFunc(members, func(m replica.Member) bool { return m.Name == name && m.Reachable })
		err := c.awaitFence(ctx)
		if err == nil {
			err = c.objects.CheckLeaving(ctx, objects.Leaver{Name: name, Disk: members[at].ID, Up: up, AcceptLoss: acceptLoss})
		}
		if err != nil && (ctx.Err() != nil || errors.Is(err, replica.ErrNotLeader)) {
			return cmp.Or(ctx.Err(), err) // no refusal, so another try of this request may succeed
		} else if err != nil {
			return fmt.Errorf("%w: %s cannot leave yet: %w", replica.ErrRefused, name, err)
		}
	}
	return c.host.RemoveMember(ctx, name)
}

// awaitFence lets the ledger name the objects that are on their way to it. They may have been put on
// a majority of fewer voters than there are now, which need not be one once a coordinator has left.
func (c *Coordinator) awaitFence(ctx context.Context) error {
	ctx, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	var fence uint64
	var leads, passed bool
	c.locked(func() { fence, leads = c.core.Fence() })
	for leads && !passed {
		if !wait.For(ctx, TickInterval) {
			return errors.New("objects are still being stored: try again later")
		}
		c.locked(func() { leads, passed = c.core.reign != nil, c.core.ledger.Pool().ObjectFloor >= fence })
	}
	if !leads {
		return replica.ErrNotLeader
	}
	return nil
}

// Objects returns the coordinator's store of bulk data.
func (c *Coordinator) Objects() *objects.Store { return c.objects }

// reports is the store as the core sees it, which is made first.
type reports struct{ c *Coordinator }

func (r reports) Reports() []objects.Report { return r.c.objects.Reports() }

// PutObject puts data on a majority of disks, or in the bucket, and then does the command that
// refers to it. The error may also be [objects.ErrFull]. If the command is not done, the object is deleted, though from a bucket only after 30 days.
func (c *Coordinator) PutObject(ctx context.Context, data []byte, command func(*schema.Object) *schema.Command) (ledger.Outcome, error) {
	return c.putAndName(ctx, data, c.objects.Put, command)
}

// ReplaceObject is [Coordinator.PutObject] for data that an earlier state of the pool would look for in another object.
func (c *Coordinator) ReplaceObject(ctx context.Context, former objects.Name, data []byte, command func(*schema.Object) *schema.Command) (ledger.Outcome, error) {
	put := func(ctx context.Context, name objects.Name, data []byte) error {
		return c.objects.PutSuccessor(ctx, former, name, data)
	}
	return c.putAndName(ctx, data, put, command)
}

func (c *Coordinator) putAndName(ctx context.Context, data []byte, put func(context.Context, objects.Name, []byte) error, command func(*schema.Object) *schema.Command) (ledger.Outcome, error) {
	var r *reign
	var p permit
	err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		if halted := l.Pool().Halted; halted != "" { // it would refuse the command, and delete nothing
			return fmt.Errorf("%w: %s", ledger.ErrHalted, halted)
		}
		r = c.core.reign
		p = r.takePermit()
		return nil
	})
	if err != nil {
		return ledger.Outcome{}, err
	}

	name := objects.NameOf(p.stamp, data)
	err = put(ctx, name, data)

	done, naming := make(chan ledger.Outcome, 1), command(objectOf(name))
	c.locked(func() {
		switch safe := r.returnPermit(p); {
		case r.over() || !safe:
			done <- ledger.Outcome{Err: replica.ErrNotLeader} // so that the client tries again
		case err != nil:
			done <- ledger.Outcome{Err: fmt.Errorf("%w: %w", ErrNotStored, err)}
		default:
			r.Propose(naming, func(outcome ledger.Outcome) { done <- outcome })
		}
	})
	return awaitOutcome(ctx, done)
}
