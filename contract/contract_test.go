package contract_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

func sample() *contract.Contract {
	return &contract.Contract{
		Kernel: contract.HashOf([]byte("kernel")), Args: []string{"--years", "100"}, Seed: "16", Shards: 9,
		MemoryBytes: contract.DefaultMemoryBytes,
		Inputs:      []contract.Input{{Name: "A.csv", Size: 3}, {Name: "b"}},
		Outputs: []contract.Output{
			{Name: "loss", Type: contract.I64, Length: 682, Reduce: contract.Sum},
			{Name: "worst", Type: contract.F64, Length: 2, Reduce: contract.Top, Keep: 10},
		},
	}
}

func TestEveryFieldChangesTheHashAndShowsInTheDiff(t *testing.T) {
	for _, test := range []struct {
		field  string
		change func(*contract.Contract)
	}{
		{"kernel", func(c *contract.Contract) { c.Kernel[31]++ }},
		{"args", func(c *contract.Contract) { c.Args = []string{"--years1", "00"} }},
		{"args", func(c *contract.Contract) { c.Args = append(c.Args, "") }},
		{"seed", func(c *contract.Contract) { c.Seed = "016" }},
		{"shards", func(c *contract.Contract) { c.Shards++ }},
		{"limits.memory", func(c *contract.Contract) { c.MemoryBytes += contract.PageBytes }},
		{"inputs.A.csv", func(c *contract.Contract) { c.Inputs[0].Hash[0]++ }},
		{"inputs.A.csv", func(c *contract.Contract) { c.Inputs[0].Size++ }},
		{"inputs.b", func(c *contract.Contract) { c.Inputs = c.Inputs[:1] }},
		{"outputs.loss", func(c *contract.Contract) { c.Outputs[0].Type = contract.F64 }},
		{"outputs.loss", func(c *contract.Contract) { c.Outputs[0].Length++ }},
		{"outputs.loss", func(c *contract.Contract) { c.Outputs[0].Reduce = contract.Max }},
		{"outputs.worst", func(c *contract.Contract) { c.Outputs[1].Keep++ }},
	} {
		changed := sample()
		test.change(changed)
		if diff := contract.Diff(sample(), changed); changed.Hash() == sample().Hash() || len(diff) != 1 || diff[0].Field != test.field {
			t.Errorf("%s: the hash is %v and the diff is %v", test.field, changed.Hash(), diff)
		}
		if decoded, err := contract.Decode(changed.Encode()); err != nil || !reflect.DeepEqual(decoded, changed) {
			t.Errorf("%s: decoded %+v, %v", test.field, decoded, err)
		}
	}
}

func TestValidateNamesTheFault(t *testing.T) {
	for want, change := range map[string]func(*contract.Contract){
		"shards is 0":          func(c *contract.Contract) { c.Shards = 0 },
		"shards is 1073741825": func(c *contract.Contract) { c.Shards = contract.MaxShards + 1 },
		"seed":                 func(c *contract.Contract) { c.Seed = "\xff" },
		"memory is 4294967296": func(c *contract.Contract) { c.MemoryBytes = 4 << 30 },
		"memory is 100000":     func(c *contract.Contract) { c.MemoryBytes = 100_000 },
		"argument 2":           func(c *contract.Contract) { c.Args[1] = "a\x00b" },
		"put data in an input": func(c *contract.Contract) { c.Args[0] = strings.Repeat("x", contract.MaxArgBytes) },
		`input "../x"`:         func(c *contract.Contract) { c.Inputs[0].Name = "../x" },
		`input "a\n"`:          func(c *contract.Contract) { c.Inputs[0].Name = "a\n" },
		"distinct and sorted":  func(c *contract.Contract) { c.Inputs[1].Name = "A.csv" },
		"limit of 4 GiB":       func(c *contract.Contract) { c.Inputs[1].Size = 1<<64 - 2 },
		"0 outputs":            func(c *contract.Contract) { c.Outputs = nil },
		`type is "f32"`:        func(c *contract.Contract) { c.Outputs[0].Type = "f32" },
		`reduce is "mean"`:     func(c *contract.Contract) { c.Outputs[0].Reduce = "mean" },
		"length must":          func(c *contract.Contract) { c.Outputs[0].Length = 0 },
		"keep must":            func(c *contract.Contract) { c.Outputs[1].Keep = 0 },
		"keep applies":         func(c *contract.Contract) { c.Outputs[0].Keep = 1 },
		"8388608 values":       func(c *contract.Contract) { c.Outputs[1].Keep = 1 << 31 },
	} {
		c := sample()
		change(c)
		_, decodeErr := contract.Decode(c.Encode())
		if err := c.Validate(); err == nil || decodeErr == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v and %v, want %q", err, decodeErr, want)
		}
	}
}

// The digits are from sha256sum.
func TestSeeds(t *testing.T) {
	if got := contract.Hash(sample().JobSeed()).String(); got != "814e1f9592f1a4279ab6cceafbd406f0a4a9e2f26497a959d421b687b62f78e8" {
		t.Errorf("the job seed is %s", got)
	}
	if got := contract.Hash(sample().ShardSeed(258)).String(); got != "d22e9b84064e138a5d1ae41f2f67b5f2a1f182e6a30678290a9c76936ca60aa0" {
		t.Errorf("shard 258's seed is %s", got)
	}
}

func TestJSONKeepsTheHash(t *testing.T) {
	text, err := json.Marshal(sample())
	var c contract.Contract
	if err != nil || json.Unmarshal(text, &c) != nil || c.Hash() != sample().Hash() {
		t.Errorf("%s reads back as %+v (%v)", text, c, err)
	}
	if _, err := contract.ParseHash(strings.ToUpper(c.Hash().String())); err == nil {
		t.Error("an upper-case hash was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	encoded := sample().Encode()
	for size := range encoded {
		f.Add(encoded[:size])
	}
	f.Add(encoded)
	f.Add(chained().Encode())
	f.Add(lenient().Encode())
	f.Add(append(bytes.Clone(encoded), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := contract.Decode(data); err == nil && (c.Validate() != nil || !bytes.Equal(c.Encode(), data)) {
			t.Errorf("accepted %+v", c)
		}
	})
}

// lenient has the clauses of version 5 too.
func lenient() *contract.Contract {
	c := chained()
	c.UseShardClocks()
	c.MayFail, c.Stdout, c.Shards, c.OnlyShards = 3, "printed", 2, []uint64{4, 7}
	return c
}

func TestEveryClauseOfVersion5ChangesTheHashAndShowsInTheDiff(t *testing.T) {
	for i, change := range []func(*contract.Contract){
		func(c *contract.Contract) { c.MayFail++ },
		func(c *contract.Contract) { c.Stdout = "" },
		func(c *contract.Contract) { c.OnlyShards[1]++ },
	} {
		changed := lenient()
		change(changed)
		if diff := contract.Diff(lenient(), changed); changed.Hash() == lenient().Hash() || len(diff) != 1 {
			t.Errorf("change %d: the diff is %v", i, diff)
		}
		if decoded, err := contract.Decode(changed.Encode()); err != nil || !reflect.DeepEqual(decoded, changed) {
			t.Errorf("change %d: decoded %+v, %v", i, decoded, err)
		}
		if changed.OnlyShards[1] = changed.Table.Rows; changed.Validate() == nil {
			t.Error("a listed shard has no row")
		}
	}
}

// chained has every kind of clause of version 3.
func chained() *contract.Contract {
	c := sample()
	c.Inputs[1] = contract.Input{Name: "b", Size: 1 << 40, Kind: contract.Kept, Source: contract.Source{Output: "wet", Shards: 2_000_000}}
	c.Outputs[1] = contract.Output{Name: "worst", Reduce: contract.Files, MaxBytes: 100}
	c.Inputs = []contract.Input{{Name: contract.TableInput}, c.Inputs[1], {Name: "c", Template: true}}
	c.Table, c.ScratchBytes = &contract.Table{Rows: 9, Columns: []string{"rain"}}, 1
	return c
}

func TestEveryClauseChangesTheHashAndShowsInTheDiff(t *testing.T) {
	for i, change := range []func(*contract.Contract){
		func(c *contract.Contract) { c.Inputs[1].Source.Contract[0]++ },
		func(c *contract.Contract) { c.Inputs[1].Source.Output = "dry" },
		func(c *contract.Contract) { c.Inputs[1].Source.Shards++ },
		func(c *contract.Contract) { c.Outputs[1].MaxBytes++ },
		func(c *contract.Contract) { c.Inputs[2].Template = false },
		func(c *contract.Contract) { c.Table.Rows++ },
		func(c *contract.Contract) { c.Table.Columns[0] = "snow" },
		func(c *contract.Contract) { c.ScratchBytes++ },
	} {
		changed := chained()
		change(changed)
		if diff := contract.Diff(chained(), changed); changed.Hash() == chained().Hash() || len(diff) != 1 || changed.Version() != 3 {
			t.Errorf("change %d: the diff is %v", i, diff)
		}
		if decoded, err := contract.Decode(changed.Encode()); err != nil || !reflect.DeepEqual(decoded, changed) {
			t.Errorf("change %d: decoded %+v, %v", i, decoded, err)
		}
	}
}

func TestAClauseOfALaterReleaseIsRefusedByName(t *testing.T) {
	encoded := bytes.Replace(chained().Encode(), []byte("source/b"), []byte("tide-mix"), 1)
	if _, err := contract.Decode(encoded); err == nil || !strings.Contains(err.Error(), `"tide-mix"`) {
		t.Errorf("got %v", err)
	}
}
