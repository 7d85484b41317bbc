package pool

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A planted fault replaces some sound code in a file. One test, in a package, must then fail.
type plantedFault struct{ name, file, sound, broken, in, test string }

// The bound on colluders' risk rests on the draw, and on what it charges. A group's secrecy rests on who is given
// its work. A fault in either changes no honest job's result, so each is planted here to show that some test fails.
func TestPlantedFaultsAreCaught(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the rules again")
	}
	t.Parallel()
	bugs, folders := mutant.Bugs{}, map[string]bool{}
	for _, f := range plantedFaults {
		bugs[f.name], folders[f.in] = []mutant.Edit{{File: f.file, Sound: f.sound, Broken: f.broken}}, true
	}
	tests := bugs.BuildTests(t, ".", slices.Collect(maps.Keys(folders))...)
	for _, f := range plantedFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			if output := tests.Run(t, f.name, f.in, f.test); !bytes.Contains(output, []byte("--- FAIL: "+f.test)) {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}

var plantedFaults = []plantedFault{
	{"the urn charges nothing", "draw/draw.go", "s.candidates+1, s.total+u.Price", "s.candidates+1, u.Price", "./draw", "TestEveryAgentShownIsCharged"},
	{
		"the urn favours the first agents", "draw/draw.go", "u.Random.IntN(len(u.Agents))", "u.Random.IntN(1+u.Random.IntN(len(u.Agents)))",
		"./draw", "TestChancesFollowWeightsUpToAFullOne",
	},
	{"a claimed class is free", "draw/odds.go", "weight -= o.pairs[pair].classWeights[first.Class]", "weight -= 0", "./draw", "TestColludersGainNoMoreThanCandidatesCost"},
	{"a large owner is drawn in full", "draw/odds.go", "= limit / weight", "= 1", "./draw", "TestALargeOwnerIsDrawnLess"},
	{"the count takes any candidate", "quorum/quorum.go", "v.Spent <= first.Budget", "first.Budget > 0", "./quorum", "TestWhatTheLeadingAnswerLacks"},
	{"a lost gamble costs one candidate", "ledger/budget.go", "j.spentOn(honest))", "min(1, j.spentOn(honest)))", ".", "TestTranscripts"},

	{"a dissent is never tried", "quorum/engines.go", "if rival == leading {", "if true {", ".", "TestTranscripts"},
	{"a faulty engine keeps its votes", "ledger/tally.go", " || j.discounts(b, v)", "", ".", "TestTranscripts"},
	{"a few new agents hold a trial", "trust/engines.go", "2*s.interpreters >= s.machines", "true", ".", "TestTranscripts"},

	{"draws charge no block", "trust/candidates.go", "u.Spent = &b.spent", "u.Spent = nil", ".", "TestAVoteCarriesEveryCandidateOfItsBlock"},
	{"votes carry no charge", "trust/grant.go", "uint32(p.purpose.Spent)", "0", ".", "TestAVoteCarriesEveryCandidateOfItsBlock"},
	{"a veto is free", "trust/candidates.go", "freeVetoes: b.job.HasFewOwners()", "freeVetoes: true", ".", "TestAVoteCarriesEveryCandidateOfItsBlock"},
	{"a search is free", "trust/candidates.go", "for m, spent := range u.Search() {", "for m, spent := range u.Search() {\nspent = 1", ".", "TestAVoteCarriesEveryCandidateOfItsBlock"},
	{"an adopted lease is free", "trust/grant.go", "Grant{p.machine, b, p.purpose}", "Grant{p.machine, b, draw.ToConfirm(p.purpose.Drawn, 1)}", ".", "TestANewLeaderGivesNoBlockItsBudgetAgain"},
	{"a new leader counts afresh", "trust/block.go", "b.spent.LoseCount()", "", ".", "TestANewLeaderGivesNoBlockItsBudgetAgain"},
	{"old candidates answer a dissent", "trust/block.go", "c.FirstIndex != b.firstIndex || c.Contested()", "false", ".", "TestADissentNeedsAFreshDraw"},
	{"a claimed maker is free", "draw/odds.go", "weight -= o.pairs[pair].modelWeights[first]", "weight -= 0", ".", "TestAnotherMakerConfirmsAndIsPaidFor"},
	{"a crew's order is public", "trust/crew.go", `[]byte("crew"), secret)`, `[]byte("crew"))`, ".", "TestACrewGrowsInASecretOrder"},
	{"anyone may claim a cache", "trust/crew.go", " && j.referee.owned[m.owner] >= minOffice", "", ".", "TestOnlyAnOfficesCacheSkipsACrewsLine"},
	{"a pair checks itself", "trust/check.go", " && isOutsider(m)", " && (isOutsider(m) || true)", ".", "TestEachPairGetsOneRunByAThirdOwner"},
	{"a large owner checks a large pool", "dispatch/pairing.go", " && w.trust.HasFewOwners()", "", ".", "TestALargeOwnerConfirmsOnlyItsShare"},

	{"a group's inputs have the public secret", "../coordinator/link.go", "cacheSecret(r.ledger.GroupOf(j))", `cacheSecret("")`, "../coordinator", "TestAGroupsJobHasItsOwnCacheSecret"},
	{"probation shows a group's work", "dispatch/probation.go", " || !d.mayTake(a, w)", "", ".", "TestNobodyOutsideAGroupIsGivenItsWork"},
	{"a draw shows a group's work", "trust/candidates.go", "b.job.Admits(m) && m.MayVote()", "m.open && m.MayVote()", ".", "TestNobodyOutsideAGroupIsGivenItsWork"},
}
