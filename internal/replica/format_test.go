package replica

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestStateLayoutIsFixed(t *testing.T) {
	s, marks := state{1, 2, 3, doubtCopied, 5, 6, 7, 8, 9, 10}, []Mark{{11, 12, 13, 14}}
	encoded := encodeState(s, marks)
	if got := hex.EncodeToString(bytes.ReplaceAll(encoded, make([]byte, 7), nil)); got != "0102030105060708090a0b0c0d0e" {
		t.Errorf("the layout changed to %s, so the log needs a new format", got)
	}
	if back, backMarks, err := decodeState(encoded); err != nil || back != s || !reflect.DeepEqual(backMarks, marks) {
		t.Errorf("got %+v, %+v, %v", back, backMarks, err)
	}
}

func FuzzMessage(f *testing.F) {
	for _, m := range []Message{
		{From: "c1", Group: 7, Hello: &Hello{Standing: Fit, Roster: Roster{Seats: []Seat{{Name: "c1", Voter: 1}}}}},
		{From: "c2", Stamp: Stamp{Mark{1, 2, 3, 4}, 5}, Raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("x")}}}},
	} {
		data, err := appendSized(nil, m)
		must(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := readMessage(bytes.NewReader(data), new(bytes.Buffer))
		if err != nil {
			return
		}
		again, err := m.appendTo(nil)
		must(t, err)
		if back, err := decodeMessage(again); err != nil || back.From != m.From || back.Stamp != m.Stamp || back.Group != m.Group {
			t.Errorf("%+v came back as %+v, %v", m, back, err)
		}
	})
}

func FuzzStream(f *testing.F) {
	store, err := openPebble(Config{FS: vfs.NewMem()}, "/store", true, func(error) {})
	must(f, err)
	defer store.Close()
	batch := store.NewBatch()
	machineWriter{batch}.Set([]byte("key"), []byte("value"))
	must(f, batch.Commit())
	var sound bytes.Buffer
	must(f, writeStream(&sound, checkpoint{}, allOrNothing(machineReader{store})))
	f.Add(sound.Bytes())
	f.Add(sound.Bytes()[:sound.Len()-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		chunks, _, err := openStream(bytes.NewReader(data))
		if err == nil && chunks.scanWhole(func(_, _ []byte) error { return nil }, nil) == nil && !bytes.HasPrefix(data, sound.Bytes()) {
			t.Error("a changed stream passed its checksums")
		}
		openBackup(bytes.NewReader(data)).EachSoundRecord(func(key, value []byte) {
			if string(key) != "key" || string(value) != "value" {
				t.Errorf("it has salvaged %q: %q", key, value)
			}
		})
	})
}
