// Package coordinator puts disks, sockets and time around the rules of package pool.
//
// A [Core] is a coordinator's whole logic, without goroutines, clocks or
// sockets, so that a simulator can step it. It is the state machine of a
// replicated log, and while it leads it turns gateways' frames into proposals,
// and committed votes into acknowledgements. A [Coordinator] runs a Core for real.
//
// # Driving a core
//
// The caller takes one step at a time:
//
//  1. The log calls [Core.Load], [Core.Apply], [Core.Checkpoint], [Core.Lead] and [Core.Follow].
//  2. Each gateway has a [Link] for each cell. Its frames go to [Core.Receive], but wait while [Core.Congested].
//  3. [Core.Tick] is due every [TickInterval].
//  4. After a tick, [Core.Chores] returns the slow work for the keepers. The caller runs that elsewhere, and reports to [Core.FinishChore].
//
// A core never changes its ledger itself. It proposes a command, and acts only once the log has brought that back.
// So all that it knows beyond the ledger may be lost with the lead, and its successor rebuilds it from the ledger and from
// what the gateways report. The comment on the type cellRunner lists the parts of that knowledge.
//
// # The files
//
//   - The log's side: core.go, applying.go, proposing.go, entry.go, upgrade.go, compare.go.
//   - Gateways and agents: link.go, session.go, admission.go.
//   - From an answer to a vote: checks.go, ballot.go.
//   - From a value to the disks: batches.go for small ones; holders.go, gather.go, uploads.go and storing.go for large ones; crates.go for kept files.
//   - From values to a seal: sealer.go, sealerturns.go, folds.go, keepers.go, chore.go.
//   - The disks and the pool's health: objects.go, room.go, health.go.
//   - Several cells: cells.go, layout.go, placing.go, relay.go, guests.go, survey.go, threads.go.
//   - The real coordinator: coordinator.go, stepper.go, machine.go, gateways.go, tasks.go, store.go, relaying.go.
//   - What the API reads: walk.go, results.go, keptfiles.go, lastday.go.
package coordinator
