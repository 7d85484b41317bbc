package quorum

import (
	"fmt"
	"slices"
)

// An Engine is a way to run a kernel. Its number is the same in the agents' protocol and in the log.
type Engine uint8

// The engines. In a vote, NoEngine says that nobody knows which ran it. In a lease it leaves the choice to the agent.
const (
	NoEngine Engine = iota
	Wasmtime
	Wazero
	// Interpreter is wazero's. It compiles nothing, so it decides when compilers disagree.
	Interpreter
)

var engines = [...]struct {
	name     string
	slowness float64
}{NoEngine: {"an unknown engine", 1}, Wasmtime: {"wasmtime", 1}, Wazero: {"wazero", 4}, Interpreter: {"interpreter", 200}}

// Engines returns all that this release knows, fastest first.
func Engines() []Engine { return []Engine{Wasmtime, Wazero, Interpreter} }

func (e Engine) String() string {
	if int(e) >= len(engines) {
		return fmt.Sprintf("engine %d", e)
	}
	return engines[e].name
}

// SlowerThan returns about how many times as long a kernel takes on the engine as on another, and at least 1.
func (e Engine) SlowerThan(other Engine) float64 {
	return max(1, engines[e].slowness/engines[other].slowness)
}

// An EngineSet has a bit for each engine's number.
type EngineSet uint32

// Has reports whether the engine is in the set.
func (s EngineSet) Has(e Engine) bool { return s>>e&1 != 0 }

// With returns the set with one more engine.
func (s EngineSet) With(e Engine) EngineSet { return s | 1<<e }

// Repeats is how many newly drawn owners must give one answer on an engine, for it to be that engine's.
const Repeats = 2

// RepeatsToBlame takes its place before an engine is found faulty, which slows a kernel for a month.
// Colluders who are a share f of the fleet are drawn so often, before as many sound machines, with a chance of about 126 f⁵.
const RepeatsToBlame = 5

// A Trial finds out whether a difference between a block's answers is the fault of an engine, or of some machines.
//
// A miscompile makes honest machines agree on a wrong answer, and would have those caught who are right. So an
// answer cannot win while it is contradicted on an engine that none of its backers ran. Instead:
//
//  1. Newly drawn owners run the block on the dissenter's engine. If they give the leading answer, the dissent is an ordinary one.
//  2. If not, the leading answer's engine is asked in the same way. If it sides with the dissent, its voters were wrong by themselves.
//  3. If the engines differ, a whole fresh quorum runs the block on the [Interpreter]. An engine that contradicts it is faulty.
//
// An engine may also begin to miscompile after a seal, and contradict its own votes. So an answer that challenges
// a seal on one compiler is tried as if the other compiler had dissented.
//
// The runs of a trial back no answer, since only some machines can be drawn for them, and colluders can claim to be
// those. A trial only takes votes away, and an ordinary quorum must then settle the block. So whoever wins a
// trial by lying costs the pool time, and decides no result.
type Trial struct {
	// Votes are the block's ordinary ones, and Runs those on assigned engines. Each list is in the order of the log.
	Votes, Runs []Vote
	// Dismissed is the log index up to which no dissent is tried, since the fleet lacked the means.
	Dismissed uint64
	// Closed has for each engine the log index at which nobody was left to run the block on it.
	Closed [len(engines)]uint64
	// Terms are those of the interpreter's quorum.
	Terms Terms
	// Sealed is one more than the sealed answer, or zero. TriesChallenges says that a challenge to that must be tried.
	Sealed          uint32
	TriesChallenges bool
	// SlowToBlame asks for [RepeatsToBlame].
	SlowToBlame bool
	// TriesLoneDissent has a dissent go on to step 2 if nobody can repeat or deny it.
	TriesLoneDissent bool
	// DifferedAt, if set, is the log index since which the leading answer may contradict another job's seal.
	DifferedAt uint64
}

// A Finding is how far a trial has come. The zero value says that there is nothing to try.
type Finding struct {
	// Next is the engine that must run the block now, unless the trial is over. Heard are the votes that count on it, and Tally their count.
	Next  Engine
	Heard []Vote
	Tally Tally
	// Objected says that both compilers contradict a vouched vote.
	Objected bool
	// Decided says that all engines, or else the interpreter, have given Answer. Faulty is complete once the trial is over.
	Decided bool
	Answer  uint32
	Faulty  EngineSet
}

// Try holds the trial for the answer that leads among the ordinary votes.
func (t *Trial) Try(leading uint32) Finding {
	switch f := t.tryDissent(leading); {
	case f.Next != NoEngine || f.Decided:
		return f
	case t.TriesChallenges:
		return t.tryChallenge()
	case t.DifferedAt > t.Dismissed:
		return t.askOtherCompiler(leading)
	}
	return Finding{}
}

// askOtherCompiler is for an answer that contradicts one which is not known. Any run that differs is then tried as a dissent.
func (t *Trial) askOtherCompiler(leading uint32) (f Finding) {
	first := t.Votes[slices.IndexFunc(t.Votes, func(v Vote) bool { return !v.Void && v.Answer == leading })]
	if other, isCompiled := otherCompiler[first.Engine]; isCompiled {
		first.Engine, first.Index = other, t.DifferedAt
		t.ask(&first, Repeats, &f)
	}
	return f
}

func (t *Trial) tryChallenge() (f Finding) {
	for _, first := range t.Votes {
		other, isCompiled := otherCompiler[first.Engine]
		agrees := func(v Vote) bool { return !v.Void && v.Answer == first.Answer }
		isShared := slices.ContainsFunc(t.Votes, func(v Vote) bool { return agrees(v) && v.Owner != first.Owner })
		if first.Void || first.Answer+1 == t.Sealed || first.Index <= t.Dismissed || !isCompiled || !isShared || t.isRepeatedOn(other, &first) {
			continue
		}
		seal := first
		seal.Answer, seal.Engine = t.Sealed-1, other
		answer, has := t.ask(&seal, Repeats, &f)
		if has && answer == seal.Answer { // two friends of those who sealed a lie must not be enough
			answer, has = t.ask(&seal, RepeatsToBlame, &f)
		}
		if has && answer == seal.Answer {
			return t.decide(first.Answer, answer)
		}
		if f.Next != NoEngine {
			return f
		}
	}
	return f
}

// isRepeatedOn reports whether a challenge has been given on the other compiler too. A miscompile never shows on both, so that leaves
// the quarrel to the votes. One owner may be a liar. Its word will do only if nobody is left to ask, and no full quorum has denied it.
func (t *Trial) isRepeatedOn(other Engine, challenge *Vote) bool {
	repeats := t.ownersFor(challenge.Answer, other)
	return repeats >= Repeats || repeats > 0 && t.Closed[other] > challenge.Index && t.ownersFor(t.Sealed-1, other) < Full
}

// ownersFor counts those whose standing votes or runs give an answer on an engine.
func (t *Trial) ownersFor(answer uint32, e Engine) int {
	var owners []uint32
	for _, v := range slices.Concat(t.Votes, t.Runs) {
		if !v.Void && v.Engine == e && v.Answer == answer {
			owners = append(owners, v.Owner)
		}
	}
	return distinct(owners)
}

var otherCompiler = map[Engine]Engine{Wasmtime: Wazero, Wazero: Wasmtime}

func (t *Trial) tryDissent(leading uint32) (f Finding) {
	// No run for the sealed answer opens a trial. Two who sealed a lie could win that in a small pool, by answering first.
	openers := Trial{Votes: t.Votes, Runs: slices.DeleteFunc(slices.Clone(t.Runs), func(v Vote) bool { return v.Answer+1 == t.Sealed })}
	rival := leading
	for _, e := range Engines() {
		dissent := openers.firstAgainst(leading, e, t.Dismissed)
		if dissent == nil || openers.isOrdinary(leading, e) {
			continue
		}
		answer, has := t.ask(dissent, Repeats, &f)
		if f.Next != NoEngine {
			return f
		}
		// Nobody else has that engine. To take their silence for a denial would have its only machines caught for a miscompile of the other.
		isUnanswered := !has && t.TriesLoneDissent && t.ownersFor(leading, e) == 0
		if has && answer != leading || isUnanswered {
			rival = answer
		}
	}
	if rival == leading {
		return Finding{}
	}
	return t.decide(leading, rival)
}

// decide is for an engine that has given a rival answer.
func (t *Trial) decide(leading, rival uint32) (f Finding) {
	// Two colluders who claim another engine come this far. They must not make a job wait for the interpreter.
	agreed, differing := t.askDoubters(rival, Repeats, &f)
	if f.Next != NoEngine {
		return f
	}
	backs := func(v Vote) bool { return !v.Void && v.Answer == leading }
	isRefuted := !slices.ContainsFunc(t.Votes, func(v Vote) bool { return backs(v) && !agreed.Has(v.Engine) })
	if isRefuted && differing == 0 && !t.Terms.Vouched {
		return Finding{Decided: true, Answer: rival}
	}

	f.Objected = isRefuted && differing == 0
	f.Heard = slices.DeleteFunc(slices.Clone(t.Runs), func(v Vote) bool { return v.Engine != Interpreter })
	if f.Tally = Count(f.Heard, t.Terms); !f.Tally.Reached() {
		f.Next = Interpreter
		return f
	}
	f.Decided, f.Answer = true, f.Heard[f.Tally.First].Answer
	if _, f.Faulty = t.askDoubters(f.Answer, Repeats, &f); f.Faulty != 0 && t.SlowToBlame {
		_, f.Faulty = t.askDoubters(f.Answer, RepeatsToBlame, &f)
	}
	return f
}

// askDoubters asks each engine on which somebody has given another answer. It returns those that give this one, and those that do not.
func (t *Trial) askDoubters(answer uint32, repeats int, f *Finding) (agreed, differing EngineSet) {
	for _, e := range Engines() {
		doubter := t.firstAgainst(answer, e, 0)
		if doubter == nil {
			continue
		}
		switch given, has := t.ask(doubter, repeats, f); {
		case f.Next != NoEngine:
			return 0, 0
		case has && given == answer:
			agreed = agreed.With(e)
		case has:
			differing = differing.With(e)
		}
	}
	return agreed, differing
}

// firstAgainst returns a standing vote or run on a compiler, from after a log index, that differs from an answer. It may be nil.
func (t *Trial) firstAgainst(answer uint32, e Engine, after uint64) *Vote {
	differs := func(v Vote) bool { return !v.Void && v.Engine == e && v.Answer != answer && v.Index > after }
	for _, list := range [][]Vote{t.Votes, t.Runs} {
		if at := slices.IndexFunc(list, differs); at >= 0 && e != Interpreter {
			return &list[at]
		}
	}
	return nil
}

// isOrdinary reports whether only ordinary votes differ on an engine, and that engine has backed the answer too.
func (t *Trial) isOrdinary(leading uint32, e Engine) bool {
	return slices.ContainsFunc(t.Votes, func(v Vote) bool { return !v.Void && v.Engine == e && v.Answer == leading }) &&
		!slices.ContainsFunc(t.Runs, func(v Vote) bool { return !v.Void && v.Engine == e && v.Answer != leading })
}

// ask returns the answer that newly drawn owners give on a suspect's engine. If more must be drawn, it says so in f.
// Once nobody is left, the most owners' word will do, and that of one if it repeats the suspect's answer.
func (t *Trial) ask(suspect *Vote, repeats int, f *Finding) (answer uint32, has bool) {
	heard, owners, most := []Vote{*suspect}, map[uint32]int{}, 0
	for _, v := range t.Runs {
		if v.Engine != suspect.Engine || v.Drawn == 0 {
			continue
		}
		hasSpoken := slices.ContainsFunc(heard[1:], func(earlier Vote) bool { return !earlier.Void && earlier.Owner == v.Owner })
		if heard = append(heard, v); v.Void || hasSpoken {
			continue
		}
		owners[v.Answer]++
		if most = max(most, owners[v.Answer]); most == repeats {
			return v.Answer, true
		}
	}
	if t.Closed[suspect.Engine] > suspect.Index {
		if most < Repeats || owners[suspect.Answer] == most {
			return suspect.Answer, owners[suspect.Answer] > 0
		}
		return heard[slices.IndexFunc(heard, func(v Vote) bool { return owners[v.Answer] == most })].Answer, true
	}
	f.Next, f.Heard = suspect.Engine, heard
	f.Tally = Tally{Backers: 1, Dissenters: 1, Missing: repeats - most, MissingOwners: repeats - most}
	return 0, false
}

// RoleOf returns the role of the vote at a place in Heard.
func (f *Finding) RoleOf(place int) Role {
	switch {
	case f.Next == Interpreter:
		return f.Tally.RoleOf(f.Heard, place)
	case f.Heard[place].Void:
		return Voided
	}
	return Counted
}
