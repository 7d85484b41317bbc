package replica

import (
	"sync"
	"testing"
)

func TestAMemberServesOnlyOnceItHasNotedItsGroup(t *testing.T) {
	g := newGroup(t, 1, nil)
	m, disk := g.members[0], make(chan struct{})
	finishWriting := sync.OnceFunc(func() { close(disk) })
	defer finishWriting()
	m.cfg.OnNote = func(Note) { <-disk }
	g.start(m)
	g.eventually("it has applied an entry of its own", func() bool { return m.host().Status().Applied > founding.Index })
	m.host().node.runnerIndex()
	if status := m.host().Status(); m.ledger.leading.Load() || !status.Idle {
		t.Errorf("it serves without a note: %+v", status)
	}
	finishWriting()
	g.write(1, 8)
}

func TestAMemberNotesTheLastChangeAsItStops(t *testing.T) {
	g := newGroup(t, 1, nil)
	m := g.members[0]
	address := g.newMember().cfg.Address
	var noted Note
	m.cfg.OnNote = func(note Note) { noted = note }
	g.start(m)
	must(t, g.onLeader(func(h *Host) error { return h.AddMember(t.Context(), "added", address) }))
	g.stop(m)
	if noted.Members["added"] == "" {
		t.Errorf("it has noted %v", noted.Members)
	}
}
