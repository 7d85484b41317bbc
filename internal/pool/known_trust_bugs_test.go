//go:build knownbugs

package pool

import (
	"strings"
	"testing"
)

func TestKnownBug_few_owners_make_a_quorum(t *testing.T) {
	const shrunk = `rule GambleLimit 0
trusted eve mal ann bob cy dee
lead
attach eve mal ann bob cy dee
start
detach ann bob cy dee
wait 601
submit 1
work eve=wrong mal=wrong
`
	if got := play(t, shrunk, false); strings.Contains(got, "settled on wrong") {
		t.Errorf("two owners of six have settled a block:\n%s", got)
	}
}
