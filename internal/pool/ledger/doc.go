// Package ledger is the replicated state of a pool: its jobs, votes, track records
// and accounts. It alone decides what is accepted and who is caught.
//
// Every coordinator has a [Ledger], and changes it only by [Ledger.Apply], which takes
// the commands of the log in order. So all of them hold the same. The records are
// private: others read them through [Job], [Worker], [Page] and [Block], and learn what
// has changed from each command's [Outcome].
//
// # The caller's duties
//
// The caller gets a ledger from [Load], applies each committed command, and now and then calls [Ledger.Checkpoint]. Ended jobs
// and departed workers live only in the store, so any view may read from there, and may be cut short: use them within [Reading].
// Once [Ledger.Err] is set, the ledger must be loaded afresh.
//
// # Changing a rule
//
// A coordinator applies old entries again after a restart, and during an upgrade it applies new ones beside the last release.
// So what a command did under a released version of the rules must never change. Put the new behaviour under a test
// of [Ledger.RulesVersion]. Nor may a rule depend on what is in memory, since coordinators differ in that.
//
// # The files
//
// Begin with commands.go, which hands each command to its part. The comment on [Ledger] lists those parts.
//
//   - A job's life: submit.go, control.go, stop.go, ending.go, deletion.go. Studies and sweeps: sets.go, setcontrol.go, setstop.go.
//   - Its blocks and their votes: page.go, block.go, votes.go, tally.go, closing.go.
//   - Who is believed: workers.go, owners.go, trust.go, noise.go, alarm.go. Which engine is: engines.go, trial.go.
//   - After a catch or a seal: recount.go, recall.go, checks.go, dispute.go.
//   - Values and their sums: values.go, batches.go, merging.go, folding.go, attestation.go, crates.go.
//   - Jobs that rest on others: sources.go, readings.go, inheritance.go, keptinputs.go.
//   - Analysts' files: blobs.go, packs.go, trimming.go, quota.go, objects.go.
//   - The store: keys.go, checkpoint.go, index.go, pagestore.go, archive.go, and the three files that end in cache.go.
//   - The pool itself: accounts.go, requests.go, epoch.go, version.go, cells.go, digest.go.
package ledger
