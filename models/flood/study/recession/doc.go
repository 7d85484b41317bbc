// Package recession continues a storm's series beyond their last row.
//
// Water may still be spreading behind a bank when the series end, so the solver
// has to run on. That is sound only if the storm is over by then. Ask
// [StormHasPassed] first, and if it has, let [Extend] add the falling limbs.
package recession
