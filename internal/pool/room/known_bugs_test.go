//go:build knownbugs

package room

import "testing"

func TestKnownBug_paused_job_keeps_borrowed_room(t *testing.T) {
	p := newPool(100*mb, "ann", "bob")
	running, _ := p.submit("ann", needOf(5*mb, 0), 0)
	queued, _ := p.submit("bob", needOf(40*mb, 0), 0)
	for p.step(running); running.Pressure != Used && p.stored < p.disk; p.review() { // its values wait for one slow neighbour
		p.charge(running, running.Need.Unfinished(running.Stored+mb))
		running.OnDisks = running.Stored
	}
	running.Paused = true
	if p.run(); queued.done < queued.Shards || p.stored > p.disk {
		t.Errorf("the job that had booked its room did %d shards, and the disk would have to hold %d bytes", queued.done, p.stored)
	}
}
