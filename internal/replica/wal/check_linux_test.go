package wal

import (
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/tidepool-compute/tidepool/internal/pagecache"
)

func TestACheckReadsTheDiskAndNotTheCache(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sectorsReadBy := func(read func() error) int64 {
		var before, after unix.Rusage
		must(t, errors.Join(unix.Getrusage(unix.RUSAGE_THREAD, &before), read(), unix.Getrusage(unix.RUSAGE_THREAD, &after)))
		return after.Inblock - before.Inblock
	}
	l, _, err := Open(vfs.Default, t.TempDir(), small)
	must(t, err)
	defer l.Close()
	must(t, l.Rotate([]byte("state")))
	must(t, l.Append([]*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, 8<<10)}}, []byte("state")))
	check := func() error { _, err := l.Check(func(int) error { return nil }); return err }
	byCheck := sectorsReadBy(check)
	pagecache.Drop(vfs.Default, l.path(l.segments[0].number))
	if sectorsReadBy(check) == 0 {
		t.Skip("this file system has no disk")
	}
	if byCheck == 0 {
		t.Error("the check has read nothing from the disk")
	}
}
