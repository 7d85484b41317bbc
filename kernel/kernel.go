// Package kernel is what a model written in Go needs inside Tidepool's sandbox:
// its shard, its seeds, its inputs and its outputs.
//
// A kernel is an ordinary main package, built with
//
//	GOOS=wasip1 GOARCH=wasm go build -o model.wasm
//
// A shard has no way to recover from a missing input or a full /out, so these
// functions return no errors: they write one line to the shard's log and fail
// the shard.
package kernel

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
)

const (
	inputDir  = "/in/"
	outputDir = "/out/"
)

// Shard returns this shard's index, counted from 0.
func Shard() uint64 {
	shard, err := strconv.ParseUint(os.Getenv("TIDEPOOL_SHARD"), 10, 64)
	if err != nil {
		Fail("TIDEPOOL_SHARD is not set: start this kernel with `tidepool run`")
	}
	return shard
}

// JobSeed returns the seed that all shards of the job share.
func JobSeed() [32]byte { return seedFrom("TIDEPOOL_JOB_SEED") }

// Seed returns this shard's own seed. It depends only on the job's seed and the
// shard's index, so two scenarios with one job seed share their random numbers.
func Seed() [32]byte { return seedFrom("TIDEPOOL_SEED") }

// Rand returns a new ChaCha8 generator that starts from [Seed].
func Rand() *rand.Rand { return rand.New(rand.NewChaCha8(Seed())) }

// Input returns the whole of the job's input called name.
func Input(name string) []byte {
	data, err := os.ReadFile(inputDir + name)
	if err != nil {
		Fail(err.Error())
	}
	return data
}

// WriteI64 writes the whole of the i64 output called name, row after row.
// With no values it writes an empty output, as top and concat allow.
func WriteI64(name string, values ...int64) {
	data := make([]byte, 0, 8*len(values))
	for _, v := range values {
		data = binary.LittleEndian.AppendUint64(data, uint64(v))
	}
	write(name, data)
}

// WriteF64 is like [WriteI64] for an f64 output. Every value must be finite.
func WriteF64(name string, values ...float64) {
	data := make([]byte, 0, 8*len(values))
	for _, v := range values {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(v))
	}
	write(name, data)
}

// Fail writes message to the shard's log and fails the shard, and so the job.
func Fail(message string) {
	_, _ = os.Stderr.WriteString(message + "\n")
	os.Exit(1)
}

func write(name string, data []byte) {
	if err := os.WriteFile(outputDir+name, data, 0o644); err != nil {
		Fail(err.Error())
	}
}

// seedFrom does without encoding/hex, which would link fmt into every kernel.
func seedFrom(variable string) (seed [32]byte) {
	text := os.Getenv(variable)
	if len(text) != 2*len(seed) {
		Fail(variable + " is not set: start this kernel with `tidepool run`")
	}
	for i := range seed {
		b, err := strconv.ParseUint(text[2*i:2*i+2], 16, 8)
		if err != nil {
			Fail(variable + " is not hexadecimal")
		}
		seed[i] = byte(b)
	}
	return seed
}

// WriteFile writes the whole of an output that has reduce = "files".
func WriteFile(name string, data []byte) { write(name, data) }

// KeptFile returns the file that one of an earlier job's shards kept, from the input called name.
func KeptFile(name string, shard uint64) []byte {
	return Input(name + "/" + strconv.FormatUint(shard, 10))
}
