// Package vectors checks this release against the frozen vectors of docs/spec.md.
package vectors

import (
	"archive/zip"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

type index struct {
	Version   int              `json:"version"`
	Seeds     []seedVector     `json:"seeds"`
	Contracts []contractVector `json:"contracts"`
	Indexes   []indexVector    `json:"indexes"`
	Kept      []keptVector     `json:"kept"`
	Trees     []treeVector     `json:"trees"`
	Values    []valueVector    `json:"values"`
	Exports   []exportVector   `json:"exports"`
}

type seedVector struct {
	Seed      string        `json:"seed"`
	Shard     uint64        `json:"shard"`
	JobSeed   contract.Hash `json:"job_seed"`
	ShardSeed contract.Hash `json:"shard_seed"`
}

type contractVector struct {
	Why      string             `json:"why"`
	Contract hexBytes           `json:"contract"`
	Fields   *contract.Contract `json:"fields,omitempty"`
	Hash     contract.Hash      `json:"hash,omitzero"`
	Refuse   bool               `json:"refuse,omitempty"`
}

type keptVector struct {
	Shards     uint64            `json:"shards"`
	Width      uint32            `json:"width"`
	LeastLevel reduce.LeastLevel `json:"least_level,omitempty"`
	Count      int               `json:"count"`
	Level      uint8             `json:"level"`
	LastLevel  uint8             `json:"last_level"`
}

type treeVector struct {
	Why      string       `json:"why"`
	Contract hexBytes     `json:"contract"`
	Files    [][]hexBytes `json:"files"`
	treeAnswer
}

type treeAnswer struct {
	Root        string        `json:"root,omitempty"`
	OutputsJSON string        `json:"outputs_json,omitempty"`
	ResultHash  contract.Hash `json:"result_hash,omitzero"`
	FailedShard *int          `json:"failed_shard,omitempty"`
	Overflow    bool          `json:"overflow,omitempty"`
}

type indexVector struct {
	Why    string         `json:"why"`
	Input  contract.Input `json:"input"`
	Index  hexBytes       `json:"index"`
	Refuse bool           `json:"refuse"`
}

type valueVector struct {
	Why      string   `json:"why"`
	Contract hexBytes `json:"contract"`
	Root     hexBytes `json:"root"`
	Refuse   bool     `json:"refuse"`
}

type exportVector struct {
	File       string        `json:"file"`
	Expect     string        `json:"expect"`
	ResultHash contract.Hash `json:"result_hash,omitzero"`
	PoolKey    string        `json:"pool_key,omitempty"`
	Part       string        `json:"part,omitempty"`
	FirstShard *uint64       `json:"first_shard,omitempty"`
}

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// must panics on an error, which can only mean a broken checkout or vector.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readIndex(t *testing.T) (vectors index) {
	if err := json.Unmarshal(must(os.ReadFile("index.json")), &vectors); err != nil {
		t.Fatal(err)
	}
	return vectors
}

func computeSeeds(seed string, shard uint64) seedVector {
	c := contract.Contract{Seed: seed}
	return seedVector{seed, shard, c.JobSeed(), c.ShardSeed(shard)}
}

func computeKept(shards uint64, width uint32, least reduce.LeastLevel) keptVector {
	kept := least.Kept(&contract.Contract{Shards: shards, Outputs: []contract.Output{{Length: width}}})
	return keptVector{shards, width, least, len(kept), kept[0].Level, kept[len(kept)-1].Level}
}

func computeTree(v treeVector) treeAnswer {
	c := must(contract.Decode(v.Contract))
	folder := reduce.NewFolder(c, 0)
	for shard, files := range v.Files {
		var outputs [][]byte
		for _, file := range files {
			outputs = append(outputs, file)
		}
		if err := folder.AddShard(outputs); err != nil && !errors.Is(err, reduce.ErrOverflow) && folder.AddFailure() != nil {
			return treeAnswer{FailedShard: &shard}
		}
	}
	root, err := folder.Root()
	if excess, tooMany := errors.AsType[*reduce.TooManyFailures](err); tooMany {
		return treeAnswer{FailedShard: new(int(excess.Shard))}
	} else if err != nil {
		return treeAnswer{Overflow: errors.Is(err, reduce.ErrOverflow)}
	}
	return treeAnswer{
		Root: hex.EncodeToString(root.Encode()), OutputsJSON: string(must(json.Marshal(root.OutputsAndFailures()))) + "\n", ResultHash: reduce.ResultHash(c, root),
	}
}

func TestIndex(t *testing.T) {
	vectors := readIndex(t)
	same := func(what string, got, want any) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", what, got, want)
		}
	}
	for _, v := range vectors.Seeds {
		same("seeds", computeSeeds(v.Seed, v.Shard), v)
	}
	for _, v := range vectors.Contracts {
		c, err := contract.Decode(v.Contract)
		if same(v.Why, err != nil, v.Refuse); err == nil {
			same(v.Why, []any{c, c.Hash()}, []any{v.Fields, v.Hash})
		}
	}
	for _, v := range vectors.Indexes {
		_, err := inputs.LoadIndexes([]contract.Input{v.Input}, func(contract.Input) ([]byte, error) { return v.Index, nil })
		same(v.Why, err != nil, v.Refuse)
	}
	for _, v := range vectors.Kept {
		same("kept", computeKept(v.Shards, v.Width, v.LeastLevel), v)
	}
	for _, v := range vectors.Trees {
		same(v.Why, computeTree(v), v.treeAnswer)
	}
	for _, v := range vectors.Values {
		_, err := reduce.DecodeRoot(must(contract.Decode(v.Contract)), v.Root)
		same(v.Why, err != nil, v.Refuse)
	}
	same("exports in the index", len(vectors.Exports), len(must(filepath.Glob("*/*.zip"))))
}

func TestExports(t *testing.T) {
	tier.Long(t)
	for _, v := range readIndex(t).Exports {
		for _, engine := range sandbox.AllEngines() {
			hash, err := replay.File(t.Context(), v.File, engine, nil)
			refusal, _ := errors.AsType[*bundle.PartError](err)
			mismatch, _ := errors.AsType[*replay.Mismatch](err)
			switch {
			case v.Expect == "match" && err == nil && hash == v.ResultHash:
			case v.Expect == "refuse" && refusal != nil && refusal.Part == v.Part:
			case v.Expect == "mismatch" && mismatch != nil && mismatch.Subtree.Start == *v.FirstShard:
			default:
				t.Errorf("%s on %s: got %v, %v", v.File, engine, hash, err)
			}
		}
	}
}

// A pool stores seals for years, and must still write the parts that they signed.
func TestWritingGivesTheFrozenParts(t *testing.T) {
	const path = "match/every-reducer.zip"
	export := must(bundle.Open(path, exporttest.PoolKey))
	defer export.Close()
	job := exporttest.Job{
		Contract: export.Contract, Submitted: must(export.SubmittedKernel()), Admitted: must(export.Kernel()), Inputs: must(export.Inputs()),
	}
	runner := must(replay.Load(export, sandbox.DefaultEngine))
	defer runner.Close()
	job.Values = keptValues(t, runner)
	repack := func(archive []byte) []byte { return exporttest.Unpack(t, archive).Pack(t, zip.Store) }
	if !bytes.Equal(repack(job.Export(t, exporttest.Key)), repack(must(os.ReadFile(path)))) {
		t.Error("the export differs")
	}
}

func TestTheSpecNamesTheReadme(t *testing.T) {
	readme := exporttest.Unpack(t, must(os.ReadFile("match/one-shard.zip"))).Get("README.txt")
	if !strings.Contains(string(must(os.ReadFile("../spec.md"))), contract.HashOf(readme).String()) {
		t.Error("docs/spec.md lacks the hash of README.txt")
	}
}
