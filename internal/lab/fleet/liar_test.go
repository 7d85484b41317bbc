package fleet

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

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
	synctest.Test(t, func(t *testing.T) {
		plot := newPlot(Profile{})
		gambler, friend, novice := plot.recruit(), plot.recruit(), plot.recruit()
		for _, p := range []*plotter{gambler, friend} {
			p.watch(&wire.ToAgent{Welcome: &wire.Welcome{Standing: "trusted"}})
		}
		want := func(p *plotter, job, start uint64, wantLie, wantHurry bool, why string) {
			t.Helper()
			block := &wire.Block{Job: job, Start: start}
			p.watch(&wire.ToAgent{Leases: []*wire.Lease{{Block: block}}})
			if lie, hurry := p.play(block.Key(), true); lie != wantLie || hurry != wantHurry {
				t.Fatalf("%s: lie is %v, and hurry is %v", why, lie, hurry)
			}
			p.watch(&wire.ToAgent{Acks: []*wire.Ack{{Block: block}}})
		}
		want(novice, 1, 10, false, false, "a novice earns trust")
		want(gambler, 1, 5, false, false, "an old block may be a confirmation")
		want(gambler, 1, 20, true, true, "a fresh block is worth a gamble")
		want(friend, 1, 30, false, true, "a friend makes room for it")
		want(friend, 1, 20, true, true, "and backs it")
		time.Sleep(2 * shortestGamble)
		want(novice, 1, 20, false, false, "a late lease may be a hunt")
		want(friend, 1, 40, false, false, "one win is enough")
		want(friend, 2, 0, true, true, "until the next job")
	})
}
