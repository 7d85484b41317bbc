package main

import (
	"encoding/json"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestOneRareLossShowsThatShardsDiffer(t *testing.T) {
	c := &contract.Contract{Shards: 1000, Outputs: []contract.Output{{Name: "sum", Reduce: contract.Sum}, {Name: "top", Reduce: contract.Top}}}
	outputs := func(text string) (read reduce.Outputs) {
		if err := json.Unmarshal([]byte(text), &read); err != nil {
			t.Fatal(err)
		}
		return read
	}
	for job, want := range map[string]bool{
		`{"sum": [[0, 99.9999999999]], "top": []}`: true,
		`{"sum": [[7, 100]], "top": []}`:           false,
		`{"sum": [[0, 100]], "top": [[7]]}`:        false,
	} {
		if couldRepeat(c, outputs(`{"sum": [[0, 0.1]], "top": []}`), outputs(job)) != want {
			t.Errorf("%s should give %v", job, want)
		}
	}
}
