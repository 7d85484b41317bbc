// Package quorum counts the votes of one block. It knows nothing of jobs or
// workers: the caller says what was true of each vote when it was committed.
//
// An answer's backers are the owner of its first vote, and the owners of the votes
// that were drawn after that one and agree. It wins when three things hold.
//
// It has enough backers:
//
//   - [Full] backers are enough from anyone.
//   - [Trusted] backers are enough if one is vouched for, or if both are trusted and the
//     second was found within the risk budget that the job had left. See [Vote.Budget].
//     Either way their classes must differ. See [Vote.MixedPairs].
//   - An answer whose first vote is [Vote.Doubted] needs one more than [Full].
//   - A [Vote.Panel] that agrees counts as [Full] backers. Until then, an answer that a seat gave first needs two more.
//   - Each owner who gave another answer adds one to the number.
//   - An answer that contradicts a seal needs a [DisputeLead].
//   - A small pool may not have so many. See [Closing].
//
// Its votes are not all from one class of machine. See [Vote.Class].
//
// The machines that the operator vouches for are not against it. See [Vote.Vouched].
//
// An answer that is contradicted on another engine must also stand a [Trial].
package quorum
