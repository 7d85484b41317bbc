package wal

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALogThatIsCutBetweenTwoWritesIsDamaged(t *testing.T) {
	dir := t.TempDir()
	l, _, err := Open(vfs.Default, dir, small)
	must(t, errors.Join(err, l.Rotate([]byte("state"))))
	var lengths []int
	for index := range uint64(3) {
		lengths = append(lengths, l.out.offset)
		must(t, l.Append([]*pb.Entry{{Index: new(index + 1), Term: new(uint64(1))}}, []byte("state")))
	}
	must(t, errors.Join(l.Close(), os.Truncate(l.path(1), int64(lengths[2]))))

	for range 2 { // a start leaves the evidence
		l, found, err := Open(vfs.Default, dir, small)
		if must(t, errors.Join(err, l.Close())); !errors.Is(found.Damage, ErrDamaged) {
			t.Fatalf("a start finds %+v", found)
		}
	}
	remains := Salvage(vfs.Default, dir)
	if _, end := remains.Stretches[0].Span(); !remains.Open || end.Index != 2 {
		t.Errorf("a restore finds %d entries, and %v", end.Index, remains.Damage)
	}

	l, _, err = Open(vfs.Default, dir, small)
	must(t, errors.Join(err, l.Reset(Position{}, []byte("state")), l.Close()))
	l, found, err := Open(vfs.Default, dir, small)
	must(t, errors.Join(err, found.Damage, l.Close()))
}
