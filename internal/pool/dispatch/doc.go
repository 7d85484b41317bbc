// Package dispatch decides who runs what. Only the leader has a [Dispatcher], and loses it with
// the lead. It reads the ledger's views and proposes commands, and package trust draws every
// agent that checks a vote. So a mistake here can waste time, but cannot change an answer.
//
// # The records
//
// A job that needs runs is a work. Its shards are uncut until they are cut into a block, and a block
// that needs runs is a task. A lease is one agent's part in one task. It is owed to the agent from
// when it is drawn, held once it is sent, and uncounted from its answer until the ledger has that (leasestate.go).
// Leases are sent only at the end of a call (fill.go), so that nothing which follows from one can upset a loop.
//
// # The life of a block
//
//  1. An agent has room, and is owed nothing (fill.go, feed.go). The analyst who has been served
//     least gets it (package share), and a block is cut to suit it (blocksize.go, hint.go, uncut.go).
//  2. The agent answers (answer.go). Its time tells the job's cost, and its own speed (timing.go, costs.go).
//  3. The ledger counts the vote, and says what the block still lacks (task.go).
//  4. Confirmers are drawn, and the first that would be in time is owed the block (supply.go).
//     Steps 2 to 4 repeat until it has a quorum.
//
// # Late work
//
// No lease has a time limit of its own. Each time that it is tended, a job gets a horizon, which is how long it still
// needs, and from that a deadline (outlook.go, earlylook.go). A straggler check goes round its leases (stragglers.go),
// and forecasts when each will end (forecast.go). One that would miss the deadline is
// moved or copied (rescue.go). So a pause or a lost connection costs nothing until a job needs that work.
//
// # The other files
//
// Each of these can be read alone, and an ordinary job on a sound pool hardly meets it.
//
//   - Many jobs: queue.go has those that wait, turns.go says which are cut from, and agenda.go which a tick tends.
//     express.go lets small ones go ahead, panels.go hastens them on an idle fleet, reclaim.go takes slots back, and retire.go and stopping.go end jobs early.
//   - Machines that have gone: departed.go.
//   - A new leader: adopt.go takes over leases, and backlog.go the blocks that have none. reopening.go bounds their share.
//   - Wrong answers: faultsearch.go, probation.go, recall.go and recount.go. Shards that nobody can finish: trouble.go.
//   - Sealed jobs: checks.go has blocks run once more, checkturns.go and rounds.go say which, and checkshare.go finds them time on a busy pool.
//   - Few owners: closing.go and pairing.go.
//   - Large inputs: crew.go and loading.go.
//   - A leader that is short of CPU: pace.go and prefetch.go.
//
// # Changing a rule
//
// `tidelab sim stretch` runs this code against a simulated fleet. Single jobs differ by 0.1, so compare
// twenty or more, on at least 10,000 agents. A rule that makes draws choosier also needs the trials of
// docs/trust.md. journal/what-each-rule-is-worth.md says what each rule gains.
package dispatch
