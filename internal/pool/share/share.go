// Package share divides a fleet fairly between those who have work for it.
//
// Each party has an [Account] of what it has been served. Whoever has been served least gets the next fresh work.
// A charge is divided by the party's fraction of the fleet, so one with twice the weight is served twice as much
// for the same account. The caller:
//
//  1. has a party [Table.Join] while it has work of any kind, and [Table.Leave] afterwards;
//  2. calls [Table.Weigh] often, and whenever one joins;
//  3. offers fresh work in the order of [Table.InOrder], and notes who took it with [Account.NoteTurn];
//  4. calls [Account.Charge] for all work, and again whenever it learns better what that costs.
//
// Times are in seconds on any monotonic clock, and work is in any one unit.
package share

import "slices"

// An Account is one party's. Its zero value has been served nothing, and it outlasts its time in a table.
type Account[Party any] struct {
	Party Party

	served, lastTurn float64
	weight, fraction float64
	competes         bool
}

// Fraction returns the part of the fleet that the party can count on, or could if it had fresh work.
func (a *Account[Party]) Fraction() float64 { return a.fraction }

// Served returns its place in the order.
func (a *Account[Party]) Served() float64 { return a.served }

// Charge adds some work, or takes it off. fraction is the party's as of when that work was given out,
// so that what it began on an idle pool is not held against it once others have come.
func (a *Account[Party]) Charge(work, fraction float64) { a.served += work / fraction }

// NoteTurn says that the party has taken fresh work.
func (a *Account[Party]) NoteTurn(now float64) { a.lastTurn = now }

// A Table has the accounts of the parties that have work.
type Table[Party any] struct {
	accounts []*Account[Party]
	// clock is how far those who get fresh work have been served.
	clock float64
	// recent is room for the clock's use.
	recent []float64
}

// Join is for an account that is not in the table.
func (t *Table[Party]) Join(a *Account[Party]) { t.accounts = append(t.accounts, a) }

// Leave keeps the account as it stands, so a party cannot shed a debt by leaving.
func (t *Table[Party]) Leave(a *Account[Party]) {
	t.accounts = slices.DeleteFunc(t.accounts, func(other *Account[Party]) bool { return other == a })
}

// All returns the accounts in no certain order. The slice is the table's own.
func (t *Table[Party]) All() []*Account[Party] { return t.accounts }

// InOrder returns them least served first. It is an insertion sort, since at most a few have moved since the last.
func (t *Table[Party]) InOrder() []*Account[Party] {
	all := t.accounts
	for i := 1; i < len(all); i++ {
		for k := i; k > 0 && all[k].served < all[k-1].served; k-- {
			all[k], all[k-1] = all[k-1], all[k]
		}
	}
	return all
}

// Terms are what [Table.Weigh] needs to know of the pool.
type Terms struct {
	// Those who have had a turn after Lately set the pace for the others.
	Lately float64
	// Burst is how much work a party that has had none may be served ahead of the others, so that a small job starts all at once.
	Burst float64
}

// Weigh works out each one's fraction, against those that compete for fresh work. ask returns a party's weight, which must be over zero.
func (t *Table[Party]) Weigh(terms Terms, ask func(Party) (weight float64, competes bool)) {
	total := 0.0
	t.recent = t.recent[:0]
	for _, a := range t.InOrder() {
		if a.weight, a.competes = ask(a.Party); !a.competes {
			continue
		}
		if total += a.weight; a.lastTurn > max(terms.Lately, 0) {
			t.recent = append(t.recent, a.served)
		}
	}
	// The middle one: neither a party whom few agents can serve, nor one that is in debt, can drag the clock along.
	if len(t.recent) > 0 {
		t.clock = max(t.clock, t.recent[(len(t.recent)-1)/2])
	}
	for _, a := range t.accounts {
		if a.fraction = a.weight / (total + a.weight); a.competes {
			a.fraction = a.weight / total
		}
		a.served = max(a.served, t.clock-terms.Burst/a.fraction) // time without work earns no more than one burst
	}
}
