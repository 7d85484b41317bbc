package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A reach is how much of a pool a kind of fault needs to itself.
type reach int

const (
	oneCoordinator reach = iota // as many strike at once as make a minority
	someGateways
	noServer  // it comes from clients, beside faults on a minority
	wholePool // no other fault strikes a coordinator meanwhile
)

// A kind of fault strikes its victims and undoes that. They must then get back to work by themselves.
type kind struct {
	name   string
	reach  reach
	strike func(*strike) error
}

var kinds = []kind{
	{"kill", oneCoordinator, kill},
	{"pause", oneCoordinator, pause},
	{"empty-disk", oneCoordinator, loseDisk},
	{"earlier-copy", oneCoordinator, func(s *strike) error { return goBack(s, restoreCopy) }},
	{"damaged-file", oneCoordinator, damageAtRest},
	{"damaged-in-use", oneCoordinator, damageInUse},
	{"damaged-objects", oneCoordinator, damageObjects},
	{"cut-off", oneCoordinator, func(s *strike) error { return s.obstruct(s.both(s.servers())...) }},
	{"cut-from-peers", oneCoordinator, func(s *strike) error { return s.obstruct(s.both(s.coordinators())...) }},
	{"cut-one-way", oneCoordinator, func(s *strike) error { return s.obstruct(pick(s.random, s.both(s.servers()))) }},
	{"cut-one-link", oneCoordinator, cutOneLink},
	{"delay", oneCoordinator, delay},
	{"long-absence", oneCoordinator, stayAway},
	{"hung-transfer", oneCoordinator, hangTransfers},
	{"full-disk", oneCoordinator, fillDisk},
	{"wrong-clock", oneCoordinator, setClocks},
	{"unused-restore", oneCoordinator, leaveRestore},
	{"slow", oneCoordinator, slow},

	{"gateway-kill", someGateways, kill},
	{"gateway-pause", someGateways, pause},
	{"gateway-empty-disk", someGateways, loseDisk},
	{"gateway-wrong-clock", someGateways, setClocks},
	{"gateway-cut-off", someGateways, func(s *strike) error { return s.obstruct(s.both(s.coordinators())...) }},
	{"gateway-slow", someGateways, slow},

	{history.Overload, noServer, overload},

	{"device-rollback", wholePool, func(s *strike) error { return goBack(s, rollBack) }},
	{"replace", wholePool, replace},
	{"growth", wholePool, grow},
	{"restore", wholePool, restore},
	{"kill-all", wholePool, killAll},
	{"double-damage", wholePool, damageMost},
	{"no-majority", wholePool, loseMajority},
	{"forgotten-write", wholePool, forgetWrite},
	{"slow-followers", wholePool, slowFollowers},
	{"overload-no-majority", wholePool, overloadWithoutMajority},
}

// Kinds returns the names of the kinds of fault.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

const (
	// A fault lasts from less than an election to longer than a client's patience.
	shortestFault, longestFault = 200 * time.Millisecond, 6 * time.Second
	// An outage is long enough for a refusal to be late.
	shortestOutage, longestOutage = 6 * time.Second, 9 * time.Second
	shortestDelay, longestDelay   = 20 * time.Millisecond, 700 * time.Millisecond
	// scrubTime is how long damage may lie unseen: a store is read whole a minute after each start.
	scrubTime = 90 * time.Second
	// refetchTime is several rounds of fetching what is missing.
	refetchTime = 2 * time.Second
)

func kill(s *strike) error {
	s.victims.each((*server).kill)
	s.hold()
	s.victims.each((*server).start)
	return nil
}

// setClocks restarts its victims on other clocks. Those stay as they are through later faults, restores included.
func setClocks(s *strike) error {
	if s.Detail = "no clock can be changed on this processor"; canShiftClocks {
		by := pick(s.random, []time.Duration{-10 * time.Hour, 10 * time.Hour, time.Minute})
		s.victims.each(func(victim *server) { victim.clockError.Store(int64(by)) })
		s.Detail = "by " + by.String()
	}
	return kill(s)
}

func pause(s *strike) error {
	s.victims.each((*server).pause)
	s.hold()
	s.victims.each((*server).resume)
	return nil
}

func loseDisk(s *strike) (err error) {
	s.victims.each((*server).kill)
	s.hold()
	s.victims.each(func(victim *server) { err = errors.Join(err, emptyDisk(victim)) })
	s.victims.each((*server).start)
	return err
}

// goBack starts a coordinator on the disk that it had some seconds ago.
func goBack(s *strike, restore func(*server, string) error) error {
	victim := s.victims[0]
	copied, err := copyDisk(victim)
	if err != nil {
		return err
	}
	s.idle(time.Second, longestFault)
	s.Leader = s.leader() == victim
	victim.kill()
	s.hold()
	defer victim.start()
	return restore(victim, copied)
}

func damageAtRest(s *strike) error {
	s.victims.each((*server).kill)
	s.hold()
	return damage(s, func() {})
}

// damageInUse lets a coordinator serve from a damaged disk. A restart then makes it look.
func damageInUse(s *strike) error {
	s.victims.each((*server).pause) // or the chosen file might be gone before it is opened
	return damage(s, func() {
		s.victims.each((*server).resume)
		s.Leader = false // it goes on leading, so there is no fail-over to time
		s.hold()
		s.victims.each((*server).kill)
	})
}

func damage(s *strike, beforeStart func()) error {
	victim := s.victims[0]
	path, how, err := damageFile(s.random, victim, allFiles)
	s.Detail = how + " " + path
	beforeStart()
	damaged, _ := os.Stat(path)
	victim.start()
	s.awaitReplacing(map[string]os.FileInfo{path: damaged})
	return err
}

// damageObjects spoils every object of a coordinator, and holds it until none of those files is left.
func damageObjects(s *strike) (err error) {
	victim := s.victims[0]
	victim.kill()
	s.hold()
	paths, _ := filepath.Glob(filepath.Join(victim.Data, objects.FolderName, "*"))
	spoilt := map[string]os.FileInfo{}
	for _, path := range paths {
		_, damageErr := damagePath(s.random, path)
		spoilt[path], _ = os.Stat(path)
		err = errors.Join(err, damageErr)
	}
	s.Detail = fmt.Sprint(len(paths), " files")
	victim.start()
	s.awaitReplacing(spoilt)
	wait.For(s.striking, refetchTime)
	return err
}

// damageMost damages every coordinator but one, and that one lacks the last writes. Only one may lose its vote, so the others' logs stay sound.
func damageMost(s *strike) (err error) {
	sound := s.victims[0]
	damaged := servers(shuffled(s.random, s.coordinators().without(sound)))
	s.victims, s.Leader = s.coordinators(), false
	sound.kill()
	s.struck()
	s.idle(0, 50*time.Millisecond) // any longer, and it could be older than these short logs: the pool would then rightly wait
	damaged.each((*server).pause)
	damaged.each((*server).kill)
	spoilt, patterns := map[string]os.FileInfo{}, allFiles
	for _, victim := range damaged {
		path, how, damageErr := damageFile(s.random, victim, patterns)
		spoilt[path], _ = os.Stat(path)
		s.Detail, patterns, err = s.Detail+how+" "+path+"; ", storeFiles, errors.Join(err, damageErr)
	}
	s.outage()
	s.victims.each((*server).start)
	s.awaitReplacing(spoilt)
	return err
}

// awaitReplacing waits until damaged files are gone or must have been read, since until then their disks count as lost.
func (s *strike) awaitReplacing(spoilt map[string]os.FileInfo) {
	for began := time.Now(); len(spoilt) > 0 && time.Since(began) < scrubTime && wait.For(s.striking, probeEvery); {
		maps.DeleteFunc(spoilt, replaced)
	}
}

func replaced(path string, old os.FileInfo) bool {
	file, err := os.Stat(path)
	return err != nil || !os.SameFile(file, old) || !file.ModTime().Equal(old.ModTime())
}

// cutOneLink leaves two coordinators that reach all others, but not each other.
func cutOneLink(s *strike) error {
	other := pick(s.random, s.coordinators().without(s.victims...))
	s.Detail = "from " + other.Name
	return s.obstruct(s.both(servers{other})...)
}

func delay(s *strike) error {
	ways, delay := s.both(s.servers()), between(s.random, shortestDelay, longestDelay)
	ways[0].delay, ways[1].delay, s.Detail = delay, delay, delay.String()
	return s.obstruct(ways...)
}

// replace swaps a coordinator, dead or alive, for a new host.
func replace(s *strike) error {
	old := s.victims[0]
	if s.random.IntN(2) == 0 {
		old.kill()
		s.Detail = "dead"
	}
	s.struck()
	recruit, err := s.recruit(s.ctx)
	if err != nil {
		return err
	}
	if err := s.insist(func(ctx context.Context) (client.Pool, error) {
		return s.operator.client().ReplaceCoordinator(ctx, old.Name, client.NewCoordinator{Name: recruit.Name, Address: recruit.Address})
	}); err != nil {
		return fmt.Errorf("replacing %s with %s: %w", old.Name, recruit.Name, err)
	}
	s.victims = servers{recruit}
	return s.retire(old)
}

// grow adds two coordinators. Later two of any age leave again.
func grow(s *strike) error {
	s.Leader = false
	s.struck()
	for range 2 {
		recruit, err := s.recruit(s.ctx)
		if err != nil {
			return err
		}
		if err := s.insist(func(ctx context.Context) (client.Pool, error) {
			return s.operator.client().AddCoordinator(ctx, client.NewCoordinator{Name: recruit.Name, Address: recruit.Address})
		}); err != nil {
			return fmt.Errorf("adding %s: %w", recruit.Name, err)
		}
		if err := s.awaitBack(s.ctx, servers{recruit}); err != nil {
			return err
		}
	}
	s.hold()
	for _, old := range shuffled(s.random, s.coordinators())[:2] {
		if err := s.insist(func(ctx context.Context) (client.Pool, error) {
			if pool, err := s.operator.client().Pool(ctx); err != nil || !slices.ContainsFunc(pool.Coordinators, func(c client.Coordinator) bool { return c.Name == old.Name }) {
				return pool, err
			}
			return s.operator.client().RemoveCoordinator(ctx, old.Name)
		}); err != nil {
			return fmt.Errorf("removing %s: %w", old.Name, err)
		}
		if err := s.retire(old); err != nil {
			return err
		}
	}
	s.victims = s.coordinators()
	return nil
}

// insist repeats an operator's request until it succeeds.
func (s *strike) insist(request func(context.Context) (client.Pool, error)) error {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryPatience)
	defer cancel()
	for {
		if _, err := request(ctx); err == nil || !wait.For(ctx, probeEvery) {
			return err
		}
	}
}

func killAll(s *strike) error {
	s.victims, s.Leader = shuffled(s.random, s.coordinators()), false
	s.victims.each((*server).pause) // so that all die in the same instant
	s.victims.each((*server).kill)
	gateways := s.claim(s.role(launch.Gateway))
	defer s.release(gateways)
	gateways.each((*server).kill)
	s.outage()
	s.victims = slices.Concat(s.victims, gateways)
	servers(shuffled(s.random, s.victims)).each((*server).start)
	return nil
}

// loseMajority leaves only a minority at work. The first victim is one of those, so it is often the leader.
func loseMajority(s *strike) error {
	others := servers(shuffled(s.random, s.coordinators().without(s.victims...)))
	s.victims, s.Leader = others[:len(s.coordinators())/2+1], false
	var undo []func()
	for _, victim := range s.victims {
		switch s.random.IntN(3) {
		case 0:
			victim.kill()
			undo = append(undo, victim.start)
		case 1:
			victim.pause()
			undo = append(undo, victim.resume)
		default:
			for _, way := range bothWays(servers{victim}, s.coordinators()) {
				undo = append(undo, s.network.obstruct(way))
			}
		}
	}
	s.outage()
	for _, undo := range undo {
		undo()
	}
	return nil
}

// forgetWrite lets only a bare majority hold some writes. One of those forgets them while the
// rest are down. It must not make a majority with the coordinators that never had them.
func forgetWrite(s *strike) error {
	forgetful := s.victims[0]
	others := servers(shuffled(s.random, s.coordinators().without(forgetful)))
	behind, holders := others[:len(others)/2], others[len(others)/2:]
	s.victims, s.Leader = s.coordinators(), false
	forget := emptyDisk
	if s.Detail = forgetful.Name + " is emptied"; s.random.IntN(2) == 0 {
		copied, err := copyDisk(forgetful)
		if err != nil {
			return err
		}
		s.Detail, forget = forgetful.Name+" is an earlier copy", func(s *server) error { return restoreCopy(s, copied) }
	}
	behind.each((*server).kill)
	s.struck()
	s.idle(2*time.Second, longestFault)
	holders.each((*server).kill)
	forgetful.kill()
	err := forget(forgetful)
	append(servers{forgetful}, behind...).each((*server).start)
	s.outage()
	holders.each((*server).start)
	return err
}
