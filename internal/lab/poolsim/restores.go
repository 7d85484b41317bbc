package poolsim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/recovery"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// An operator founds the pool, takes backups and restores them. Only the group that it has chosen may ever serve.
type operator struct {
	// founded says that the permit is spent.
	founded bool
	group   uint64
	// epochs are those of the groups that it has given up.
	epochs []uint64
	backup []byte
	// tidying says that it looks for disks of other groups now and then, as doctor tells it to.
	tidying bool
}

func (p *process) timeline() timeline.Timeline {
	if core, ok := p.app.(*coreApp); ok {
		return core.Timeline()
	}
	return timeline.Timeline{}
}

// checkTimeline runs when a coordinator begins to serve.
func (s *sim) checkTimeline(p *process) {
	o, group := &s.operator, p.node.Holding().Group
	if o.group = cmp.Or(o.group, group); group != o.group {
		s.violate("promise 2: %s serves a pool that the operator has not chosen", p.name)
	}
	for _, epoch := range o.epochs {
		if !p.timeline().Supersedes(epoch) {
			s.violate("%s serves epoch %d, which a gateway that has seen epoch %d would refuse", p.name, p.timeline().Epoch, epoch)
		}
	}
}

// takeBackup calls then only if it succeeds, and says whether anything has been applied since.
func (s *sim) takeBackup(then func(backup []byte, newest bool)) bool {
	p := s.leader()
	if p == nil || !p.awake() {
		return false
	}
	p.node.Backup(func(snapshot *replica.Snapshot, err error) {
		if err != nil {
			return
		}
		var backup bytes.Buffer
		err, applied := snapshot.Stream(&backup), p.watch.applied
		s.after(0, func() {
			p.do(func() { snapshot.Finish(err) })
			if err == nil {
				then(backup.Bytes(), slices.Max(append(slices.Collect(maps.Keys(s.history.digests)), 0)) == applied)
			}
		})
	})
	return true
}

func (s *sim) backUp(*member) bool {
	return s.takeBackup(func(backup []byte, _ bool) { s.operator.backup = backup })
}

// restored returns a disk with a staged restore, which has every sound object of the members' disks.
func (s *sim) restored(m *member, backup []byte) *disk {
	d := newDisk(&s.world)
	source := replica.OpenBackup("backup", func() (io.Reader, error) { return bytes.NewReader(backup), nil })
	config := replica.Config{Name: m.name, Address: m.address(), Peers: s.peers, Dir: dataDir, FS: d, Sizes: s.sizes}
	if err := replica.RestoreIn(replica.Env{OpenStore: d.openStore, Rand: s.rand}, config, replica.Salvage{Store: source, Log: source}); err != nil {
		s.violate("%s cannot restore a backup: %v", m.name, err)
	}
	_ = d.MkdirAll(path.Join(dataDir, objects.FolderName), 0) // this disk cannot fail yet
	for _, other := range s.members {
		for _, file := range other.disk.names() {
			if name, err := objects.ParseName(path.Base(file)); err == nil && other.disk.has(name) {
				d.live[file] = other.disk.durable[file]
			}
		}
	}
	return pick(&s.world, d.image(), d.copied()) // a change of the files' owner makes them copies
}

func (s *sim) survey(m *member, lost []string) recovery.Survey {
	return recovery.Take(recovery.Host{Name: m.name, Address: m.address()}, lost, func(host recovery.Host) (recovery.Holding, error) {
		p := s.byAddress[host.Address].process
		if p == nil || !p.awake() || p.member != m && (!s.open(m.name, p.name) || !s.open(p.name, m.name)) {
			return recovery.Holding{}, errBroken
		}
		return recovery.Holding{Holding: p.node.Holding()}, nil
	})
}

// checkRefused is an operator who runs recover by mistake.
func (s *sim) checkRefused(m *member) {
	if s.survey(m, nil).Check() == nil && s.mayHoldData(m) {
		s.violate("promise 2: the restore on %s may be confirmed, and nothing was given up", m.name)
	}
}

// mayHoldData reports that another member's disk has some, or that it cannot be asked.
// All may be empty: the one disk that outlives a loss can be that of a founder who never joined.
func (s *sim) mayHoldData(but *member) bool {
	return slices.ContainsFunc(s.members, func(m *member) bool {
		return m != but && (m.process == nil || !m.process.awake() || !s.open(m.name, but.name) || !s.open(but.name, m.name) || m.disk.holdsData())
	})
}

// holdsData lets pass only an empty log, and the empty store that a founder builds before its log names it.
func (d *disk) holdsData() bool {
	image := d.image()
	log, found, err := wal.Open(image, dataDir+"/log", wal.Limits{})
	if err != nil || found.Damage != nil {
		return true
	}
	last, _ := log.LastIndex()
	return last > 0 || slices.ContainsFunc(image.tables(), func(table string) bool {
		flushed, ok := image.flushedIn(table)
		return !ok || flushed.Index > 1
	})
}

// leaveRestore puts a restore that is not meant on one member of a pool that goes on.
func (s *sim) leaveRestore(m *member) bool {
	if s.operator.backup == nil || !s.mayForget(m) || !s.forget(m, s.restored(m, s.operator.backup)) {
		return false
	}
	s.keepTidy()
	return true
}

func (s *sim) keepTidy() {
	if s.operator.tidying {
		return
	}
	s.operator.tidying = true
	s.every(time.Second, func() {
		if !s.replacing {
			s.emptyStrays()
		}
	})
}

func (s *sim) emptyStrays() {
	for _, m := range s.members {
		if m.process == nil {
			continue
		}
		if group := m.process.node.Holding().Group; group != 0 && group != s.operator.group {
			s.checkRefused(m)
			s.swapDisk(m, newDisk(&s.world))
		}
	}
}

func (s *sim) swapDisk(m *member, d *disk) {
	s.crash(m, s.chance(0.5))
	m.disk, m.forgetful = d, true
}

// loseMostDisks leaves the pool's data on a minority, beside empty disks and a restore of an older backup. Nothing
// may serve then. Later the operator restores the newest state, as the surviving folders would give it.
func (s *sim) loseMostDisks(m *member) bool {
	return s.mayChangeMembers(m) && s.takeBackup(func(backup []byte, newest bool) {
		if !newest || s.healed || !s.mayChangeMembers(m) {
			return
		}
		s.count("restore")
		if epoch := s.leader().timeline().Epoch; epoch != 0 {
			s.operator.epochs = append(s.operator.epochs, epoch)
		}
		members := slices.Clone(s.members)
		s.rand.Shuffle(len(members), func(i, k int) { members[i], members[k] = members[k], members[i] })
		unused, survivors := members[0], members[1:][:1+s.rand.IntN(s.size/2)]
		stale, meant := s.restored(unused, pick(&s.world, backup, s.olderBackupOr(backup))), s.restored(m, backup)
		s.replacing, s.size = true, 3 // a restored group serves once most seats vote
		for _, other := range members {
			switch {
			case other == unused:
				s.swapDisk(other, stale)
			case slices.Contains(survivors, other):
				s.swapDisk(other, other.disk)
				other.keepDown(2 * s.outage())
			default:
				s.swapDisk(other, newDisk(&s.world))
			}
		}
		s.after(2*s.outage(), func() {
			s.checkRefused(unused)
			s.restorePool(m, meant)
		})
	})
}

func (s *sim) olderBackupOr(backup []byte) []byte {
	if s.operator.backup != nil {
		return s.operator.backup
	}
	return backup
}

// restorePool empties most disks, and gives up what a few others hold. Those stay as they are until the pool serves.
func (s *sim) restorePool(first *member, restored *disk) {
	var lost []*member
	for _, m := range s.members {
		switch {
		case m == first:
			s.swapDisk(m, restored)
		case 2*(len(lost)+1) < len(s.members) && s.chance(0.4):
			lost = append(lost, m)
		default:
			s.swapDisk(m, newDisk(&s.world))
		}
	}
	s.repeat(func() (done bool) {
		s.confirm(first, lost)
		if s.leader() == nil {
			return false
		}
		s.keepTidy() // earlier disks may yet be put back
		s.repeat(func() (done bool) {
			s.emptyStrays()
			if done = s.allWhole(); done {
				s.size, s.replacing = len(s.members), false
			}
			return done
		})
		return true
	})
}

func (s *sim) confirm(m *member, lost []*member) {
	var names []string
	for _, f := range s.survey(m, nil).Findings {
		if other := s.byAddress[f.Address]; other.retired || slices.Contains(lost, other) {
			names = append(names, f.Name)
		}
	}
	survey := s.survey(m, names)
	if survey.Check() != nil {
		return
	}
	var secret [ledger.SecretBytes]byte
	binary.BigEndian.PutUint64(secret[:], s.rand.Uint64())
	p := m.process
	s.operator.group = survey.Group
	p.do(func() {
		if p.node.GoOnFromCopies(nil) == nil && survey.Staged {
			_ = p.node.Confirm(coordinator.ForkEntry(&schema.Fork{After: survey.Epoch}, secret, p.date()), survey.Surveyed())
		}
	}) // the next survey shows whether it has
}
