package fleet

import (
	"encoding/binary"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestLieIsWellFormedAndSurvivesEveryReduction(t *testing.T) {
	for _, kind := range []contract.Type{contract.I64, contract.F64} {
		for _, reducer := range []contract.Reducer{contract.Sum, contract.Min, contract.Max, contract.Top, contract.Concat} {
			output := contract.Output{Name: "x", Type: kind, Length: 1, Reduce: reducer}
			if reducer == contract.Top {
				output.Keep = 2
			}
			answers := map[string]bool{}
			for _, lie := range []twist{0, alwaysTwist, bugTwist, plotTwist, firstFlakyTwist + 1<<30} {
				answers[string(blockWithLie(t, output, lie))] = true
			}
			if len(answers) != 5 {
				t.Errorf("%s of %s: the truth and four lies give %d answers", reducer, kind, len(answers))
			}
		}
	}
}

func blockWithLie(t *testing.T, output contract.Output, lie twist) []byte {
	folder := reduce.NewFolder(&contract.Contract{Shards: 8, Outputs: []contract.Output{output}}, 0)
	for shard := range uint64(8) {
		file := binary.LittleEndian.AppendUint64(nil, (0x4000+shard)<<48)
		if shard == 3 && lie != 0 {
			file = falsify(output, file, lie)
		}
		if err := folder.AddShard([][]byte{file}); err != nil {
			t.Fatal(err)
		}
	}
	value, err := folder.Value()
	if err != nil {
		t.Fatal(err)
	}
	return value.Encode()
}

func TestPlottersGambleBackAndLieLow(t *testing.T) {
	all := newConspiracy()
	gambler, friend, other, dropper := all.recruit(), all.recruit(), all.recruit(), all.recruit()
	want := func(p *plotter, job, start uint64, wantLie bool, why string) {
		t.Helper()
		block := &wire.Block{Job: job, Start: start}
		p.watch(&wire.ToAgent{Leases: []*wire.Lease{{Block: block}}})
		if lie := p.lies(block.Key()); lie != wantLie {
			t.Fatalf("%s: lie is %v", why, lie)
		}
	}
	want(gambler, 1, 10, false, "a novice earns trust")
	for _, p := range []*plotter{gambler, friend, other} {
		p.watch(&wire.ToAgent{Welcome: &wire.Welcome{Standing: "trusted"}})
	}
	want(gambler, 1, 5, false, "an old block may be a confirmation")
	want(gambler, 1, 20, true, "a fresh block is worth a gamble")
	if dropped := dropper.watch(&wire.ToAgent{Leases: []*wire.Lease{{Block: &wire.Block{Job: 1, Start: 30}}}}); len(dropped) != 1 {
		t.Error("nobody fishes for the block")
	}
	want(friend, 1, 20, true, "a friend backs it")
	want(other, 1, 40, false, "one win is enough")
	gambler.watch(&wire.ToAgent{Welcome: &wire.Welcome{Standing: "caught"}})
	want(other, 1, 20, false, "a caught friend's block may be a fault search")
	want(other, 2, 0, true, "the next job is attacked afresh")
}
