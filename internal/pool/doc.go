// Package pool is the home of a pool's rules. They have no I/O, clocks, goroutines
// or global randomness, so a simulator can run them as they are.
//
// The rules come in five packages. Read them in this order:
//
//   - quorum counts the votes of one block.
//   - ledger is what must never be lost: jobs, votes and track records. Every
//     coordinator has one, and changes it only by applying the commands of the
//     replicated log. It alone decides what is accepted and who is caught.
//   - draw picks at random who will check a vote, and charges for each candidate.
//   - trust says who may be given a block, makes the draws, and stamps each vote.
//   - dispatch decides when blocks run, and which candidates get them. Only the leader
//     has a dispatcher. It can waste time, but cannot change an answer or raise its risk.
//
// The leader tells its dispatcher what agents do, proposes the votes that it
// gets back, applies each committed command to the ledger, and shows the
// dispatcher the outcome. None of them is safe for concurrent use.
//
// This package itself holds only the tests that drive all five together.
package pool
