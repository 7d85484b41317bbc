package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// What other packages may read of a worker. They change none of it: only a command can.

// ID returns the worker's id.
func (w *Worker) ID() WorkerID { return w.id }

// Name returns what the worker called itself when it joined.
func (w *Worker) Name() string { return w.record.Name }

// Owner returns the number of whoever answers for the worker. Owners are numbered from 0.
func (w *Worker) Owner() uint32 { return w.record.Owner }

// Group returns the group whose confidential jobs the worker may run, if any.
func (w *Worker) Group() string { return w.record.Group }

// Joined returns when the worker joined, in Unix seconds.
func (w *Worker) Joined() int64 { return w.record.Joined }

// Banned reports whether an operator has banned the worker.
func (w *Worker) Banned() bool { return w.record.Banned }

// BannedAt returns the log index of the worker's last ban, even if that was lifted, or zero.
func (w *Worker) BannedAt() uint64 { return w.record.BannedAt }

// Verdicts returns the blocks on which the worker was outvoted, oldest first.
func (w *Worker) Verdicts() []*schema.Verdict { return w.record.Verdicts }

// Probation returns how many known answers the worker must still get right before it votes again.
func (w *Worker) Probation() uint64 { return w.record.Probation }

// ConfirmedShards returns how many of the worker's shards a quorum has agreed with.
func (w *Worker) ConfirmedShards() uint64 { return w.record.ConfirmedShards }

// DroppedLeases returns how many leases the worker gave back or could not finish.
func (w *Worker) DroppedLeases() uint64 { return w.record.DroppedLeases }

// TimedBlocks returns how many blocks the worker's speed rests on, up to a few.
func (w *Worker) TimedBlocks() uint32 { return w.record.TimedBlocks }

// Vouched reports whether the operator vouches for the worker.
func (w *Worker) Vouched() bool { return w.record.Vouched }
