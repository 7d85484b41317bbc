package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// Two files beside node.toml keep what a coordinator must know even if its data folder is empty or old.
// They are two, since the operator's copy of a folder may be put over the host's again.
const (
	// membersFile is the coordinator's own note of its pool. While it exists, the coordinator founds none.
	membersFile = "members.toml"
	// addedFile lists the coordinators that the plan has now, for a host that is set up afresh from the operator's copy.
	addedFile = "added.toml"
)

type memberList struct {
	Pool         string            `toml:"pool" comment:"A pool with other keys ignores this file."`
	Group        int64             `toml:"group,omitempty"` // TOML has no unsigned numbers
	Epoch        int64             `toml:"epoch,omitempty" comment:"It joins no other pool, unless that was restored since."`
	RestoredAt   int64             `toml:"restored_at,omitempty"` // in place of that, from release 0.5.0
	Coordinators map[string]string `toml:"coordinators" comment:"Written by tidepool. It keeps an emptied coordinator from founding a second pool."`
}

func (c *Config) readMembers(file, pool string) (replica.Note, error) {
	var list memberList
	err := tomltext.ReadFile(filepath.Join(c.dir, file), &list)
	if err == nil && list.Pool != "" && list.Pool != pool {
		return replica.Note{}, os.ErrNotExist
	}
	return replica.Note{Group: uint64(list.Group), Members: list.Coordinators, Epoch: uint64(max(list.Epoch, list.RestoredAt))}, err
}

func writeMembers(path, pool string, note replica.Note) error {
	return tomltext.WriteFile(path, memberList{Pool: pool, Group: int64(note.Group), Epoch: int64(note.Epoch), Coordinators: note.Members}, 0o644)
}

// addresses returns where a gateway or a keeper first looks for the pool. Only node.toml counts, so that editing it sets a copy apart.
func (c *Config) addresses() []string { return slices.Collect(maps.Values(c.Coordinators)) }

// remember tells a member what is known of its pool outside its data folder, and has it keep that up to date.
// A note that cannot be read still shows that there is a pool.
func (c *Config) remember(member *replica.Config, pool string, logger *slog.Logger) {
	member.Others = map[string]string{}
	added, _ := c.readMembers(addedFile, pool)
	noted, err := c.readMembers(membersFile, pool)
	for _, note := range []map[string]string{added.Members, noted.Members} {
		// With another address of its own, this may be a copy of the folder on another host. It must not take a seat in the real pool.
		ours := note[c.Name] == c.Coordinators[c.Name]
		for name, address := range note {
			if ours {
				member.Others[name] = address
			} else if _, known := member.Others[name]; !known {
				member.Others[name] = ""
			}
		}
	}
	member.Noted = noted
	path := filepath.Join(c.dir, membersFile)
	if !errors.Is(err, os.ErrNotExist) {
		member.Founded = fmt.Sprintf("%s shows that there is one", path)
	}
	member.OnNote = func(note replica.Note) {
		if err := writeMembers(path, pool, note); err != nil {
			logger.Warn("cannot note the pool's members: let the coordinator write to its settings' folder", "error", err)
		}
	}
}

// tallyFile is the coordinator's count of its log's writes, which shows a data folder that has gone back in time.
const tallyFile = "tally.v1"

// openTally also shows that notes can be kept there. Without them a folder that is empty or has gone back could pass for sound.
func (c *Config) openTally() (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(c.dir, tallyFile), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, fmt.Errorf("a coordinator must be able to write to its settings' folder, where it keeps notes against a lost or old disk: %w", err)
	}
	return file, nil
}

// tellOfAdded brings the operator's copies of older coordinators' folders up to date.
func (p *Plan) tellOfAdded(older []Host) (err error) {
	pool, note := string(p.authority.FirstPin()), replica.Note{Members: p.addresses()}
	for _, host := range older {
		if written := writeMembers(filepath.Join(p.Folder(host.Name), addedFile), pool, note); !errors.Is(written, os.ErrNotExist) {
			err = errors.Join(err, written) // a retired host's folder may have been deleted
		}
	}
	return err
}
