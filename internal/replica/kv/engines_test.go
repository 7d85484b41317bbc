package kv

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// These benchmarks keep the designs that lost beside the ones that were chosen.

// A countingFS adds up what is written. Pebble's own figures count blob files twice.
type countingFS struct {
	vfs.FS
	written atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return countingFile{file, fs}, err
}

func (fs *countingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return countingFile{file, fs}, err
}

func (f countingFile) Write(data []byte) (int, error) {
	f.fs.written.Add(int64(len(data)))
	return f.File.Write(data)
}

func (fs *countingFS) report(b *testing.B, payload int) {
	b.ReportMetric(float64(fs.written.Load())/float64(payload), "written/byte")
}

func openBenchPebble(b *testing.B, edit func(*pebble.Options)) (*pebble.DB, *countingFS) {
	fs := &countingFS{FS: vfs.Default}
	options := pebbleOptions(Config{FS: fs, FlushBytes: usualFlush})
	options.Logger = pebbleLogger{func(err error) { b.Error(err) }}
	edit(options)
	db, err := pebble.Open(b.TempDir(), options)
	must(b, err)
	b.Cleanup(func() { db.Close() })
	return db, fs
}

// BenchmarkLogEngine appends and syncs 500 KB at a time, and keeps the last 128 MB.
func BenchmarkLogEngine(b *testing.B) {
	const kept = 256
	data := numbered(1, 500_000)
	run := func(b *testing.B, appendEntry func(index uint64) error, compact func(index uint64) error) {
		var latencies []time.Duration
		b.SetBytes(int64(len(data)))
		for index := uint64(1); b.Loop(); index++ {
			began := time.Now()
			must(b, appendEntry(index))
			if index > kept && index%(kept/2) == 0 {
				must(b, compact(index-kept))
			}
			latencies = append(latencies, time.Since(began))
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[(len(latencies)-1)*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-ms")
	}
	b.Run("segments", func(b *testing.B) {
		log, _, err := wal.Open(vfs.Default, b.TempDir(), wal.Limits{SegmentBytes: 32 << 20, CacheBytes: 64 << 20})
		must(b, err)
		defer log.Close()
		must(b, log.Rotate(nil))
		run(b, func(index uint64) error { return log.Append([]*pb.Entry{{Index: &index, Data: data}}, []byte{0}) },
			func(index uint64) error {
				must(b, log.Compact(index, []byte{0}))
				return log.RemoveUnused()
			})
	})
	b.Run("pebble", func(b *testing.B) {
		db, fs := openBenchPebble(b, func(o *pebble.Options) { o.DisableWAL = false })
		key := func(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
		run(b, func(index uint64) error { return db.Set(key(index), data, pebble.Sync) },
			func(index uint64) error { return db.DeleteRange(key(0), key(index), pebble.NoSync) })
		fs.report(b, b.N*len(data))
	})
}

// BenchmarkValueLayout stores 5 KB values under ascending keys, with checkpoints on either side of them.
func BenchmarkValueLayout(b *testing.B) {
	const valueBytes = 5 << 10
	for name, edit := range map[string]func(*pebble.Options){
		"blobs":  func(*pebble.Options) {},
		"tables": func(o *pebble.Options) { o.Experimental.ValueSeparationPolicy = nil },
	} {
		b.Run(name, func(b *testing.B) {
			db, fs := openBenchPebble(b, edit)
			value := numbered(1, valueBytes)
			b.SetBytes(valueBytes)
			for i := uint64(0); b.Loop(); i++ {
				// Two jobs at once, each a little out of order.
				key := binary.BigEndian.AppendUint64([]byte{'v', byte(i % 2)}, i+i*i%40_009)
				key = binary.BigEndian.AppendUint64(key, i)
				must(b, db.Set(key, value, pebble.NoSync))
				if i%10_000 == 0 {
					must(b, db.Set([]byte("j"), key, pebble.NoSync))
					must(b, db.Set([]byte("w"), key, pebble.NoSync))
				}
			}
			must(b, db.Flush())
			fs.report(b, b.N*valueBytes)
		})
	}
}
