package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
)

// onHost runs one of the program's commands with a server's settings, and returns what it printed.
func (s *strike) onHost(host *server, args ...string) (string, error) {
	var output strings.Builder
	command := exec.CommandContext(s.ctx, s.program, append(args, "--config", s.plan.Folder(host.Name))...)
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, endWithParent()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := startWithClockError(command, time.Duration(host.clockError.Load())); err != nil {
		return "", err
	}
	host.command.Store(command.Process)
	defer host.command.Store(nil)
	if err := command.Wait(); err != nil {
		return output.String(), fmt.Errorf("%s on %s: %w: %s", args[0], host.Name, err, &output)
	}
	return output.String(), nil
}

func (s *strike) backUp(path string) error {
	return s.insist(func(ctx context.Context) (client.Pool, error) {
		_, err := atomicfile.Stream(path, 0o600, func(w io.Writer) error { return s.operator.client().Backup(ctx, w) })
		return client.Pool{}, err
	})
}

// stageStale leaves a stopped coordinator with a restore that later writes have passed.
func (s *strike) stageStale(victim *server, backup string) error {
	if err := emptyDisk(victim); err != nil {
		return err
	}
	_, err := s.onHost(victim, "restore", backup, "--accept-loss")
	return err
}

// recoverByMistake must be refused, since other coordinators have newer data.
func (s *strike) recoverByMistake(victim *server) {
	output, err := s.onHost(victim, "recover")
	if s.ctx.Err() == nil && (err == nil || !strings.Contains(output, "newer data") && !strings.Contains(output, "at work")) {
		s.record.Troublef("a stale restore on %s was not refused for the others' data: %s", victim.Name, output)
	}
}

// leaveRestore runs a restore that is not meant on one coordinator of a pool that goes on.
func leaveRestore(s *strike) error {
	victim := s.victims[0]
	backup := victim.Data + ".backup"
	defer os.Remove(backup)
	if err := s.backUp(backup); err != nil {
		return err
	}
	s.Leader = s.leader() == victim
	victim.kill()
	s.struck()
	err := s.stageStale(victim, backup)
	victim.start()
	s.hold()
	s.recoverByMistake(victim)
	victim.kill()
	defer victim.start()
	return errors.Join(err, emptyDisk(victim))
}

// restore takes every data folder away. A stale restore then runs beside empty disks, and must serve nothing.
// At last the operator restores the pool from those folders, so no confirmed write may be lost.
func restore(s *strike) (err error) {
	s.victims, s.Leader = shuffled(s.random, s.coordinators()), false
	stale, silent, first := s.victims[0], s.victims[1], pick(s.random, s.victims)
	backup := stale.Data + ".backup"
	defer os.Remove(backup)
	if err := s.backUp(backup); err != nil {
		return err
	}
	s.idle(time.Second, longestFault)
	s.victims.each((*server).kill)
	s.struck()
	began := s.record.Now()
	var folders []string
	for _, victim := range s.victims {
		folders = append(folders, victim.Data+".before-restore")
		err = errors.Join(err, os.Rename(victim.Data, victim.Data+".before-restore"))
		defer os.RemoveAll(victim.Data + ".before-restore")
	}
	if err = errors.Join(err, s.stageStale(stale, backup)); err != nil {
		return err
	}
	s.victims.without(silent).each((*server).start)
	s.recoverByMistake(stale)
	s.victims.each((*server).kill)

	s.victims.each(func(victim *server) { err = errors.Join(err, emptyDisk(victim)) })
	printed, unrestored := s.onHost(first, append([]string{"restore", backup}, folders...)...)
	token := printedToken.FindStringSubmatch(printed)
	if errors.Join(err, unrestored) != nil {
		return errors.Join(err, unrestored)
	} else if token == nil {
		return fmt.Errorf("the restore printed no token: %s", printed)
	}
	s.analyst.end()
	s.operator.renew(token[1])
	s.victims.each((*server).start)
	s.record.Add(history.Entry{Outage: &history.Span{Began: began, Ended: s.record.Now()}})
	s.Detail = "on " + first.Name
	if _, err = s.onHost(first, "recover"); err != nil {
		return err
	}
	return errors.Join(s.reissue(), s.operator.current().Save(s.operatorFile()))
}

var printedToken = regexp.MustCompile(`(?m)^token = '(\w+)'$`)

// reissue gives the analysts a new token, once it has seen the restored pool refuse their old one.
func (s *strike) reissue() error {
	former, err := client.New(s.analyst.current())
	if err != nil {
		return err
	}
	defer former.Close()
	return s.insist(func(ctx context.Context) (client.Pool, error) {
		if _, err := former.Me(ctx); err == nil {
			s.record.Troublef("a token from before the restore still works")
		} else if !s.analyst.isLapse(former, err) {
			return client.Pool{}, err
		}
		account, err := s.operator.client().NewToken(ctx, analystName)
		if err == nil {
			s.analyst.renew(account.Token)
		}
		return client.Pool{}, err
	})
}
