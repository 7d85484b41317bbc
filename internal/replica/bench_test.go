package replica

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// A valueStore cuts entries into values of 5 KB under ascending keys, as block values are.
type valueStore struct{ ledger }

const valueBytes = 5 << 10

func (v *valueStore) Apply(index uint64, entry []byte, w Writer) any {
	key := binary.BigEndian.AppendUint64([]byte("v"), index)
	for value := range slices.Chunk(entry, valueBytes) {
		w.Set(binary.BigEndian.AppendUint64(key, v.count.Add(1)), value)
	}
	return nil
}

func startBenchGroup(b *testing.B) *group {
	g := newGroup(b, 3, nil)
	g.sizes = defaultSizes
	g.newMachine = func() (Machine, *ledger) { v := new(valueStore); return v, &v.ledger }
	g.start(g.members...)
	g.leader()
	return g
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(share*float64(len(latencies)-1))].Seconds()*1000, name)
	}
}

// BenchmarkCommit proposes an entry every millisecond, whether or not the last
// has finished, to three members on one disk. Use -benchtime 20000x for 20 s.
func BenchmarkCommit(b *testing.B) {
	for _, kilobytes := range []int{1, 20, 100} {
		b.Run(fmt.Sprint(kilobytes, "MBps"), func(b *testing.B) {
			host, entry := startBenchGroup(b).leader().host(), numbered(1, kilobytes*1000)
			var latencies []time.Duration
			var finished sync.WaitGroup
			for due := time.Now(); b.Loop(); due = due.Add(time.Millisecond) {
				time.Sleep(time.Until(due))
				finished.Add(1)
				host.Propose(entry, func(_ any, err error) {
					if err != nil && !b.Failed() {
						b.Error(err)
					}
					latencies = append(latencies, time.Since(due))
					finished.Done()
				})
			}
			finished.Wait()
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkThroughput keeps 32 MiB under way.
func BenchmarkThroughput(b *testing.B) {
	host, entry := startBenchGroup(b).leader().host(), numbered(1, 512<<10)
	window := make(chan struct{}, 64)
	b.SetBytes(int64(len(entry)))
	for b.Loop() {
		window <- struct{}{}
		host.Propose(entry, func(_ any, err error) {
			if err != nil && !b.Failed() {
				b.Error(err)
			}
			<-window
		})
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

// BenchmarkFailOver times from losing the leader to the next one's first commit.
// A killed leader's connections close, and a silent one's do not.
func BenchmarkFailOver(b *testing.B) {
	for _, how := range []string{"killed", "silent"} {
		b.Run(how, func(b *testing.B) {
			g := startBenchGroup(b)
			var latencies []time.Duration
			for b.Loop() {
				g.eventually("all follow", func() bool {
					return !slices.ContainsFunc(g.members, func(m *member) bool { return m.host().Status().Why != "" })
				})
				time.Sleep(200 * time.Millisecond)
				old, began := g.leader(), time.Now()
				if old.host().node.Stop(); how == "killed" {
					old.host().stop(errStopped)
				}
				g.propose([]byte("entry"))
				latencies = append(latencies, time.Since(began))
				g.stop(old)
				g.start(old)
			}
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkRejoin empties one disk of a group that holds 1 GB, while 20 MB/s more arrive.
func BenchmarkRejoin(b *testing.B) {
	g := startBenchGroup(b)
	for range 500 {
		g.propose(numbered(1, 2_000_000))
	}
	m, entry := g.others(g.leader())[0], numbered(1, 200_000)
	var latencies []time.Duration
	for b.Loop() {
		g.stop(m)
		must(b, os.RemoveAll(m.cfg.Dir))
		g.start(m)
		for due := time.Now(); m.host().Status().Why != ""; due = due.Add(10 * time.Millisecond) {
			time.Sleep(time.Until(due))
			began := time.Now()
			g.propose(entry)
			latencies = append(latencies, time.Since(began))
		}
	}
	reportLatencies(b, latencies)
}
