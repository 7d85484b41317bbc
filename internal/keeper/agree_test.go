package keeper

import (
	"encoding/binary"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// sumOf returns a task that adds up one sent number for each shard.
func sumOf(product Product, numbers ...float64) *Task {
	c := &contract.Contract{Shards: uint64(len(numbers)), Outputs: []contract.Output{{Name: "sum", Type: contract.F64, Length: 1, Reduce: contract.Sum}}}
	plan := Plan{Plan: ledger.Plan{Span: reduce.Largest(0, c.Shards, math.MaxUint8)}}
	for shard, number := range numbers {
		value := encoded(number)
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: reduce.Block{Start: uint64(shard)}, Hash: contract.HashOf(value)})
		plan.Sent = append(plan.Sent, Whole(wire.Pack(value), len(value)))
	}
	return &Task{Contract: c, Product: product, Plans: []Plan{plan}}
}

func encoded(number float64) []byte {
	return binary.LittleEndian.AppendUint64(nil, math.Float64bits(number))
}

// byName asks keepers whose names say how they behave.
func byName() Ask {
	asked := map[string]int{}
	return func(name string, task *Task) func() ([]Outcome, error) {
		asked[name]++
		first := asked[name] == 1
		return func() ([]Outcome, error) {
			switch {
			case name == "down":
				return nil, errors.New("no route")
			case name == "wrong", name == "wrong once" && first:
				task = sumOf(task.Product, 1, 2.5)
			case name == "overflows":
				task = sumOf(task.Product, math.MaxFloat64, math.MaxFloat64)
			}
			return Keeper{}.Do(task), nil
		}
	}
}

func TestAValueIsMadeOnlyIfTwoRunsAgree(t *testing.T) {
	for _, c := range []struct {
		names  []string
		twice  bool
		made   bool
		faulty string
	}{
		{names: []string{"a", "b"}, made: true},
		{names: []string{"a"}, twice: true, made: true},
		{names: []string{"a"}},
		{names: []string{"a", "down"}},
		{names: []string{"a", "wrong"}},
		{names: []string{"a", "overflows"}},
		{names: []string{"a", "down", "wrong"}},
		{names: []string{"a", "down", "b"}, made: true},
		{names: []string{"a", "wrong", "b"}, made: true, faulty: "wrong"},
		{names: []string{"a", "overflows", "b"}, made: true, faulty: "overflows"},
		{names: []string{"wrong once"}, twice: true, made: true, faulty: "wrong once"},
		{names: []string{"wrong once", "a"}, made: true, faulty: "wrong once"},
	} {
		for turn := range c.names {
			names := slices.Concat(c.names[turn:], c.names[:turn])
			v := Agree(sumOf(Page, 1, 2), Panel{Names: names, Twice: c.twice}, byName())
			plan := v.Plans[0]
			if made := plan.Err() == nil; made != c.made || made != (plan.Witness != nil) || made && !slices.Equal(plan.Value, encoded(3)) {
				t.Errorf("%q made %v, with the error %v", names, plan.Value, plan.Err())
			}
			if errors.Is(plan.Err(), reduce.ErrOverflow) {
				t.Errorf("%q took an overflow on one word", names)
			}
			asked := slices.Contains(names[:min(2, len(names))], c.faulty)
			if asked != (len(v.Faults) > 0) || slices.ContainsFunc(v.Faults, func(f Fault) bool { return f.Keeper != c.faulty }) {
				t.Errorf("%q blamed %v", names, v.Faults)
			}
		}
	}
}

func TestATaskGivesTheSameOverTheNetwork(t *testing.T) {
	server := httptest.NewServer(peer.Handler(func(_ *http.Request, task *Task) ([]Outcome, error) { return Keeper{}.Do(task), nil }))
	defer server.Close()
	sealed, spoiled := sumOf(Root, 1, 2, 3), sumOf(Page, 1, 2)
	sealed.Seal = &bundle.Seal{Job: "a job", SealedAt: time.Unix(1e9, 0), PoolKey: make([]byte, 32)}
	spoiled.Plans[0].Sent[1] = Whole(wire.Pack(encoded(4)), 8)
	for task, want := range map[*Task]error{sealed: nil, spoiled: ErrNotTheValue, sumOf(Trial, math.MaxFloat64, math.MaxFloat64): reduce.ErrOverflow} {
		var got []Outcome
		err := peer.NewClient(nil).Call(t.Context(), server.Listener.Addr().String(), task, &got)
		if err != nil || !reflect.DeepEqual(got, Keeper{}.Do(task)) || !errors.Is(got[0].Err(), want) {
			t.Errorf("got %+v and %v, want the error %v", got, err, want)
		}
	}
}
