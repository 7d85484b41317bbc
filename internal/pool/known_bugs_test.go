//go:build knownbugs

package pool

import (
	"strings"
	"testing"
)

// The pool cannot tell one person's machines from strangers', once its operator has said that each is an owner.
func TestKnownBug_few_owners_make_a_quorum(t *testing.T) {
	const oneInvitation = `rule GambleLimit 0
trusted eve@lab#1 mal@lab#2 moe@lab#3 max@lab#4 ann bob cy
lead
attach eve mal moe max ann bob cy
start
submit 1
work eve=wrong mal=wrong moe=wrong max=wrong
`
	if got := play(t, oneInvitation, false); strings.Contains(got, "settled on wrong") {
		t.Errorf("the holder of one invitation has settled a block:\n%s", got)
	}
}
