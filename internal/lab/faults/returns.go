package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// These faults meet a coordinator that has much to catch up on.

const (
	// logMiB is what the coordinators of a run keep, so that seconds away can need a snapshot, and not only hours.
	logMiB = 1
	// firstAbsence outlasts the time between two compactions of the log.
	firstAbsence = 12 * time.Second
	// A hung transfer stops after hangsAfter bytes, more than the heartbeats of longestHang come to.
	hangsAfter = 1 << 20
	// longestHang is past the patience of both its ends.
	longestHang = 40 * time.Second
	// A small disk has spareBytes more than twice what its coordinator held.
	spareBytes = 1 << 30
)

// stayAway keeps a coordinator down, for twice as long each time, until the log no longer has what it lacks.
func stayAway(s *strike) error {
	victim := s.victims[0]
	for away, before := firstAbsence, snapshotsOf(victim); s.striking.Err() == nil; away *= 2 {
		victim.kill()
		s.struck()
		wait.For(s.striking, away)
		victim.start()
		if err := s.awaitBack(s.ctx, s.victims); err != nil || snapshotsOf(victim) > before {
			s.Detail = fmt.Sprint("a snapshot after ", away)
			return err
		}
	}
	return nil
}

func snapshotsOf(s *server) int {
	log, _ := os.ReadFile(s.Log) // no log has none
	return bytes.Count(log, []byte("receiving a snapshot"))
}

// hangTransfers empties a coordinator. What the others then send it stops part way, while its heartbeats go on.
func hangTransfers(s *strike) error {
	victim := s.victims[0]
	victim.kill()
	s.struck()
	err := emptyDisk(victim)
	defer s.network.obstruct(obstacle{from: s.coordinators().names(), to: s.victims.names(), after: hangsAfter})()
	victim.start()
	s.idle(longestFault, longestHang)
	return err
}

// fillDisk moves a coordinator to a small disk, which another program then fills for a while. In the end it moves back.
func fillDisk(s *strike) error {
	victim, leads := s.victims[0], s.Leader
	victim.kill()
	s.struck()
	size := 2*folderBytes(victim.Data) + spareBytes
	if err := emptyDisk(victim); err != nil {
		return err
	}
	victim.startOnSmallDisk(size)
	err := s.awaitBack(s.ctx, s.victims)
	if err == nil {
		if leads && s.promote(victim) {
			s.Detail = "as the leader"
		}
		err = s.keepFull(victim, size)
	}
	if err == nil {
		err = s.awaitBack(s.ctx, s.victims)
	}
	victim.kill()
	victim.start()
	return err
}

func folderBytes(dir string) (total int64) {
	names, _ := filesIn(dir) // spareBytes makes up for any that are missed
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}

// promote drains other leaders a few times, and reports whether the coordinator then leads.
func (s *strike) promote(wanted *server) bool {
	for range 2 * len(s.coordinators()) {
		if leader := s.leader(); leader == wanted {
			return true
		} else if leader != nil {
			_, _ = s.operator.client().Drain(s.ctx, leader.Name) // the next round shows what came of it
		}
	}
	return false
}

// keepFull takes all the room on a small disk, and whatever its coordinator frees, for the length of a fault.
func (s *strike) keepFull(victim *server, size int64) error {
	filler, err := os.Create(victim.asItSees(filepath.Join(victim.Data, "filler")))
	if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	fill := func() {
		// The bound spares the machine's own disk, should the coordinator have crashed and come back on that.
		for n, err := 0, error(nil); err == nil && size > 0; size -= int64(n) {
			n, err = filler.Write(zeros)
		}
	}
	fill()
	ctx, stop := context.WithTimeout(s.ctx, between(s.random, longestFault, 3*longestFault))
	defer stop()
	for wait.For(ctx, probeEvery/10) {
		fill()
	}
	return errors.Join(filler.Close(), os.Remove(filler.Name()))
}
