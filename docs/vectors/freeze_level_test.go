package vectors

import (
	"archive/zip"
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
)

// levelExportVectors are those of version 2, whose seals have a least level.
func levelExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	fine := runJob(t, "all", 37)
	match := exportVector{Expect: "match", ResultHash: fine.Seal(t).Result, PoolKey: exporttest.PoolKey.String()}
	save("least-level", fine.At(t, 3).Export(t, exporttest.Key), match)
	save("least-level-above-the-job", fine.At(t, 10).Export(t, exporttest.Key), match)

	forged := runJob(t, "one", 37).At(t, 3)
	forged.Values[2][0]++
	save("forged-large-subtree", forged.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: new(uint64(16))})

	small := emptyModuleJob(t).At(t, 1)
	signed, unsigned := exporttest.Unpack(t, small.Export(t, exporttest.Key)), exporttest.Unpack(t, small.Export(t, nil))
	spoil := func(name, refused string, entries exporttest.Entries, part, from, to string) {
		spoilt := entries.With(part, bytes.Replace(entries.Get(part), []byte(from), []byte(to), 1))
		save(name, spoilt.Pack(t, zip.Store), exportVector{Expect: "refuse", Part: refused})
	}
	spoil("altered-least-level", "seal.sig", signed, "seal.txt", "level: 1", "level: 2")
	spoil("least-level-in-version-1", "seal.txt", unsigned, "seal.txt", "/2/", "/1/")
	spoil("least-level-0", "seal.txt", unsigned, "seal.txt", "level: 1", "level: 0")
	spoil("least-level-01", "seal.txt", unsigned, "seal.txt", "level: 1", "level: 01")
	spoil("least-level-11", "seal.txt", unsigned, "seal.txt", "level: 1", "level: 11")
	spoil("seal-version-3", "seal.txt", unsigned, "seal.txt", "/2/", "/3/")
	spoil("readme-of-version-1", "README.txt", signed, "README.txt", "version 2", "version 1")

	seal := small.Seal(t)
	small.LeastLevel, small.Values = 0, emptyModuleJob(t).Values
	seal.Subtrees = small.Seal(t).Subtrees
	ofSingleShards := exporttest.Unpack(t, small.Export(t, nil)).Get("subtrees.bin")
	save("signed-subtrees-below-the-level", signed.With("subtrees.bin", ofSingleShards).Resealed(seal).Pack(t, zip.Store), exportVector{Expect: "refuse", Part: "subtrees.bin"})
}
