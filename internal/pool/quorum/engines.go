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

// BlameLead is how many more owners than any other an engine's answer needs, before an engine can be found faulty. That slows a kernel for
// a month, and the runs are of one block. Colluders who get a fifth of the draws have a chance of one in 4 to the power of this lead.
const BlameLead = 12

// A Trial finds out whether a difference between a block's answers is the fault of an engine, or of some machines.
//
// A miscompile makes honest machines agree on a wrong answer, and would have those caught who are right. So an
// answer cannot win while it is contradicted on an engine that none of its backers ran. Instead:
//
//  1. Newly drawn owners run the block on the dissenter's engine. If they give the leading answer, the dissent is an ordinary one.
//  2. If not, the leading answer's engine is asked in the same way. If it sides with the dissent, its voters were wrong by themselves.
//  3. If the engines seem to differ, both are asked on, until an answer has the [BlameLead] on each.
//  4. If they still differ, a whole fresh quorum runs the block on the [Interpreter]. An engine that contradicts it is faulty.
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
}

// A Finding is how far a trial has come. The zero value says that there is nothing to try.
type Finding struct {
	// Next is the engine that must run the block now, unless the trial is over. Heard are the votes that count on it, and Tally their count.
	Next  Engine
	Heard []Vote
	Tally Tally
	// Objected says that both compilers contradict a vouched vote, while the trial waits for the interpreter.
	Objected bool
	// Decided says that all engines, or else the interpreter, have given Answer.
	Decided bool
	Answer  uint32
	Faulty  EngineSet
}

// Try holds the trial for the answer that leads among the ordinary votes.
func (t *Trial) Try(leading uint32) (f Finding) {
	rival := leading
	for _, e := range Engines() {
		dissent := t.firstAgainst(leading, e, t.Dismissed)
		if dissent == nil || t.isOrdinary(leading, e) {
			continue
		}
		answer, has := t.ask(dissent, &f)
		if f.Next != NoEngine {
			return f
		}
		if has && answer != leading {
			rival = answer
		}
	}
	if rival == leading {
		return Finding{}
	}

	// Two colluders who claim another engine come this far. They must not make a job wait for the interpreter.
	agreed, differing := t.askDoubters(rival, &f)
	if f.Next != NoEngine {
		return f
	}
	backs := func(v Vote) bool { return !v.Void && v.Answer == leading }
	isRefuted := !slices.ContainsFunc(t.Votes, func(v Vote) bool { return backs(v) && !agreed.Has(v.Engine) })
	if isRefuted && differing == 0 && !t.Terms.Vouched {
		return Finding{Decided: true, Answer: rival}
	}

	answers := t.pollCompilers(&f)
	unanimous := len(answers) > 1 && answers[Wasmtime] == answers[Wazero]
	switch {
	case f.Next != NoEngine:
		return f
	case unanimous && answers[Wasmtime] == leading:
		return Finding{}
	case unanimous && !t.Terms.Vouched:
		return Finding{Decided: true, Answer: answers[Wasmtime]}
	}

	f.Heard = slices.DeleteFunc(slices.Clone(t.Runs), func(v Vote) bool { return v.Engine != Interpreter })
	if f.Tally = Count(f.Heard, t.Terms); !f.Tally.Reached() {
		f.Next, f.Objected = Interpreter, unanimous
		return f
	}
	f.Decided, f.Answer = true, f.Heard[f.Tally.First].Answer
	for e, answer := range answers {
		if answer != f.Answer && !unanimous { // two compilers are likelier to be right than one vouched machine
			f.Faulty = f.Faulty.With(e)
		}
	}
	return f
}

// pollCompilers returns the answer of each compiler that has one. If more owners must be drawn, it says so in f.
func (t *Trial) pollCompilers(f *Finding) map[Engine]uint32 {
	answers := map[Engine]uint32{}
	for _, e := range []Engine{Wasmtime, Wazero} {
		opener := t.first(func(v Vote) bool { return v.Engine == e })
		if opener == nil {
			opener = t.first(func(Vote) bool { return true })
		}
		p := t.poll(e, opener, func(p *poll) bool { return p.lead() >= BlameLead })
		switch {
		case p.lead() >= BlameLead:
		case t.Closed[e] <= opener.Index:
			p.askMore(f, BlameLead-p.lead())
			return nil
		case opener.Engine == e:
			p.count(opener.Answer)
		}
		if p.most >= Repeats && p.lead() > 0 {
			answers[e] = p.leading
		}
	}
	return answers
}

// askDoubters asks each engine on which somebody has given another answer. It returns those that give this one, and those that do not.
func (t *Trial) askDoubters(answer uint32, f *Finding) (agreed, differing EngineSet) {
	for _, e := range Engines() {
		doubter := t.firstAgainst(answer, e, 0)
		if doubter == nil {
			continue
		}
		switch given, has := t.ask(doubter, f); {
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
	return t.first(func(v Vote) bool { return v.Engine == e && e != Interpreter && v.Answer != answer && v.Index > after })
}

// first returns the earliest standing vote that matches, or else run. It may be nil.
func (t *Trial) first(matches func(Vote) bool) *Vote {
	for _, list := range [][]Vote{t.Votes, t.Runs} {
		if at := slices.IndexFunc(list, func(v Vote) bool { return !v.Void && matches(v) }); at >= 0 {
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
// Once nobody is left, one owner's word will do, if it repeats the suspect's answer.
func (t *Trial) ask(suspect *Vote, f *Finding) (answer uint32, has bool) {
	p := t.poll(suspect.Engine, suspect, func(p *poll) bool { return p.most == Repeats })
	switch {
	case p.most == Repeats:
		return p.leading, true
	case t.Closed[suspect.Engine] > suspect.Index:
		return suspect.Answer, p.owners[suspect.Answer] > 0
	}
	p.askMore(f, Repeats-p.most)
	return 0, false
}

// A poll counts what newly drawn owners have given on one engine.
type poll struct {
	engine Engine
	// heard starts with the vote that opened it, which is not counted.
	heard  []Vote
	owners map[uint32]int
	// The leading answer has most owners, and the next one has second.
	leading      uint32
	most, second int
}

// poll counts runs in the order of the log until they are enough, so that later ones change nothing.
func (t *Trial) poll(e Engine, opener *Vote, enough func(*poll) bool) *poll {
	p := &poll{engine: e, heard: []Vote{*opener}, owners: map[uint32]int{}}
	for _, v := range t.Runs {
		if v.Engine != e || v.Drawn == 0 || enough(p) {
			continue
		}
		hasSpoken := slices.ContainsFunc(p.heard[1:], func(earlier Vote) bool { return !earlier.Void && earlier.Owner == v.Owner })
		if p.heard = append(p.heard, v); !v.Void && !hasSpoken {
			p.count(v.Answer)
		}
	}
	return p
}

func (p *poll) count(answer uint32) {
	if p.owners[answer]++; p.owners[answer] > p.most {
		p.leading, p.most = answer, p.owners[answer]
	} else {
		p.second = max(p.second, p.owners[answer])
	}
}

func (p *poll) lead() int { return p.most - p.second }

func (p *poll) askMore(f *Finding, owners int) {
	f.Next, f.Heard = p.engine, p.heard
	f.Tally = Tally{Backers: 1, Dissenters: 1, Missing: owners, MissingOwners: owners}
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
