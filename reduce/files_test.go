package reduce_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func keeping(shards uint64) *contract.Contract {
	return &contract.Contract{Shards: shards, Outputs: []contract.Output{{Name: "wet", Reduce: contract.Files, MaxBytes: 9}}}
}

func TestFilesHaveOneDigestHoweverTheJobIsCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shards := uint64(1); shards < 70; shards++ {
		c := keeping(shards)
		var digests []contract.Digest
		job := reduce.NewFolder(c, 0)
		for job.Next() < shards {
			block := reduce.Largest(job.Next(), shards, uint8(random.IntN(5)))
			part := reduce.NewFolder(c, block.Start)
			for range block.Size() {
				file := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(10))
				digests = append(digests, contract.DigestOf(file))
				if err := part.AddShard([][]byte{file}); err != nil {
					t.Fatal(err)
				}
			}
			encoded, _ := part.Encode()
			if err := job.AddEncoded(block, encoded); err != nil || len(encoded) > reduce.MaxEncodedBytes(c, block) {
				t.Fatalf("%v has %d bytes: %v", block, len(encoded), err)
			}
		}
		root, _ := job.Value()
		text, _ := json.MarshalIndent(root.Outputs(), "", " ")
		var read reduce.Outputs
		err := json.Unmarshal(text, &read)
		if got, _ := read["wet"].Digest(); err != nil || got != contract.JoinAll(digests) || got != root.Digest(0) {
			t.Fatalf("%d shards gave %s (%v), want %v", shards, text, err, contract.JoinAll(digests))
		}
	}
}

func TestAFilePastItsBoundFailsItsShard(t *testing.T) {
	if _, err := reduce.Leaf(keeping(1), 0, [][]byte{make([]byte, 10)}); err == nil || !strings.Contains(err.Error(), "wet has 10 bytes, over its max_size of 9") {
		t.Errorf("got %v", err)
	}
}

func FuzzDecodeDigest(f *testing.F) {
	f.Add(append(make([]byte, 32), 36))
	f.Add(append(make([]byte, 32), 38))
	f.Add(make([]byte, 31))
	f.Fuzz(func(t *testing.T, data []byte) {
		if v, err := reduce.DecodeRoot(keeping(2), data); err == nil && (!bytes.Equal(v.Encode(), data) || v.Digest(0).Size > 18) {
			t.Errorf("accepted %x", data)
		}
	})
}
