// This kernel uses what a real one might, and writes down all that it sees.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/kernel"
)

func main() {
	if len(os.Args) > 1 {
		misbehave(os.Args[1])
	}
	out, _ := os.Create("/out/draft")
	say := func(values ...any) { fmt.Fprintln(out, values...) }

	say(os.Args, os.Environ())
	say(kernel.Shard(), kernel.JobSeed()[0], kernel.Seed()[0], string(kernel.Input("data")))
	kernel.WriteI64("i", -2)
	kernel.WriteF64("f", 1.5, 2)
	kernel.WriteF64("e")
	files, _ := os.ReadDir("/out")
	for _, file := range files {
		info, _ := file.Info()
		if data, _ := os.ReadFile("/out/" + file.Name()); file.Name() != "draft" {
			say(file.Name(), info.ModTime().Unix(), data)
		}
	}
	for _, path := range []string{"/etc/passwd", "/in/../etc/passwd", "/in/data", "/in/new"} {
		say(os.WriteFile(path, nil, 0o644))
	}

	start := time.Now()
	time.Sleep(24 * time.Hour)
	say(time.Since(start).Round(time.Second))
	var random [4]byte
	rand.Read(random[:])
	say(random)

	zero := float64(len(os.Args) - 1)
	say(math.Float64bits(zero/zero), math.Copysign(1, zero/zero), math.Float32bits(float32(math.Sqrt(zero-1))))
	say(simulate())
	os.Rename("/out/draft", "/out/a")
}

// simulate mixes floats, remainders, goroutines, deep calls and the collector.
func simulate() (total uint64) {
	var group sync.WaitGroup
	results := make([]uint64, 4)
	for i := range results {
		group.Go(func() {
			random, sum := kernel.Rand(), 0.0
			for n := range 5000 {
				sum += math.Exp(random.NormFloat64()) * math.Sin(float64(n%(i+7)))
				garbage := make([]byte, 500+n%13)
				results[i] += uint64(binary.PutUvarint(garbage, random.Uint64()%uint64(n+1)))
				runtime.Gosched()
			}
			results[i] += math.Float64bits(sum) + descend(5000)
		})
	}
	group.Wait()
	for _, result := range results {
		total = total*31 + result
	}
	return total
}

func descend(n uint64) uint64 {
	if n == 0 {
		return 1
	}
	return descend(n-1)*3 + n
}

var hoard [][]byte

func misbehave(how string) {
	switch how {
	case "fail":
		kernel.Input("absent")
	case "recurse":
		descend(math.MaxUint64)
	case "hoard":
		for {
			hoard = append(hoard, make([]byte, 1<<20))
		}
	}
}
