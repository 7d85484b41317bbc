package vectors

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
)

func clockVectors() []contractVector {
	c := plainContract(1, contract.I64, 1, contract.Sum)
	c.UseShardClocks()
	return []contractVector{
		{Why: "version 5, with no clause", Contract: c.Encode(), Fields: c, Hash: c.Hash()},
		{Why: "version 6", Contract: bytes.Replace(c.Encode(), []byte("/5/"), []byte("/6/"), 1), Refuse: true},
	}
}

func clockExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	spec := kernelSpec("all", 37)
	spec.ShardClocks = new(true)
	job := runSpec(t, spec)
	save("shard-clocks", job.Export(t, exporttest.Key), exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})
}
