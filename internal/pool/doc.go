// Package pool holds the rules of a pool, with no I/O, clocks, goroutines or
// global randomness, so that a simulator can run them as they are.
//
// The rules come in two layers:
//
//   - A [Ledger] is what must never be lost: jobs, votes and track records.
//     Every coordinator has one, and changes it only by applying the commands of
//     the replicated log. It alone decides what is accepted and who is caught.
//   - A [Dispatcher] decides who runs what. Only the leader has one, and loses
//     it with its leadership. It can waste time, but cannot change an answer.
//
// The leader tells its dispatcher what agents do, proposes the votes that it
// gets back, applies each committed command to the ledger, and shows the
// dispatcher the [Outcome]. Neither type is safe for concurrent use.
package pool
