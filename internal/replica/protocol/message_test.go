package protocol

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

func FuzzMessage(f *testing.F) {
	for _, m := range []Message{
		{From: "c1", Group: 7, Hello: &Hello{Standing: Fit, Roster: roster.Roster{Seats: []roster.Seat{{Name: "c1", Voter: 1}}}}},
		{From: "c2", Stamp: rollback.Stamp{Mark: rollback.Mark{ID: 1, Boot: 2, Nonce: 3, Writes: 4}, WritesAtBoot: 5}, Raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("x")}}}},
	} {
		data, err := Append(nil, m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Read(bytes.NewReader(data), new(bytes.Buffer))
		if err != nil {
			return
		}
		again, err := m.appendTo(nil)
		if err != nil {
			t.Fatal(err)
		}
		if back, err := decodeMessage(again); err != nil || back.From != m.From || back.Stamp != m.Stamp || back.Group != m.Group {
			t.Errorf("%+v came back as %+v, %v", m, back, err)
		}
	})
}
