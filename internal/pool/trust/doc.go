// Package trust is the leader's part in the trust rules. It alone decides who may be given a
// block, draws those who confirm a vote, counts what each draw risks, and stamps every vote with
// what the ledger cannot know. Package quorum then counts the votes.
//
// A scheduler wants the idle and the fast, and colluders can be both. So it gets no say in who is drawn:
//
//   - No agent can answer without a ticket, and a ticket is issued only for a [Grant].
//   - A grant that can confirm a vote comes only from [Draw.Sample] or [Draw.Search].
//     Any other is for a machine of the scheduler's choice, and confirms nothing.
//   - A seat on a panel comes only from [Block.DrawPanel], which is for one try at each shard. Package panel bounds its risk.
//   - Every candidate that a draw finds is charged to its block, whether the scheduler takes it,
//     passes it over or vetoes it. Its ticket carries the charge so far, and the log index of the draw.
//   - [Referee.Stamp] copies those two from the ticket to the vote.
//
// A choosy scheduler therefore buys third votes, and cannot raise a job's risk.
//
// The caller keeps one [Referee] for as long as it leads, one [Machine] for each worker that has
// connected, one [Job] for each job that needs runs, and one [Block] for each block that does. It
// tells the referee of every change in a machine's connection or offer, and of every command that
// the ledger applies. It calls [Block.Recount] whenever the ledger has counted a block again.
package trust
