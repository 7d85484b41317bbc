package quorum

import "testing"

// holdTrial has a pair's lie contradicted on wazero. The first few who are drawn for each engine back the lie, and all others are right.
func holdTrial(liars map[Engine]int) Finding {
	const lie, right = 0, 1
	trial := Trial{
		Votes: []Vote{{Owner: 1, Engine: Wasmtime, Index: 1}, {Owner: 2, Engine: Wasmtime, Index: 2, Drawn: 1}},
		Runs:  []Vote{{Answer: right, Owner: 3, Engine: Wazero, Index: 3}},
	}
	for index := uint64(4); ; index++ {
		f := trial.Try(lie)
		if f.Next == NoEngine {
			return f
		}
		run := Vote{Answer: right, Owner: uint32(index), Engine: f.Next, Index: index, Drawn: index - 1, Dominant: true}
		if liars[f.Next]--; liars[f.Next] >= 0 {
			run.Answer = lie
		}
		trial.Runs = append(trial.Runs, run)
	}
}

func TestColludersWhoAnswerFirstGetNoSoundEngineBlamed(t *testing.T) {
	const most = BlameLead - 1
	for onWasmtime := range most + 1 {
		for onWazero := range most + 1 {
			for _, onInterpreter := range []int{0, most} {
				if f := holdTrial(map[Engine]int{Wasmtime: onWasmtime, Wazero: onWazero, Interpreter: onInterpreter}); f.Faulty != 0 {
					t.Fatalf("%d, %d and %d liars gave %+v", onWasmtime, onWazero, onInterpreter, f.Faulty)
				}
			}
		}
	}
	if f := holdTrial(map[Engine]int{Wasmtime: BlameLead}); f.Faulty != EngineSet(0).With(Wasmtime) {
		t.Errorf("a fault on all of wasmtime's machines gave %+v", f)
	}
}
