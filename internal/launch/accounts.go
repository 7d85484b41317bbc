package launch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/node"
)

const (
	analystName = "analyst"
	// invitationsFile has each agent's invitation on a line.
	invitationsFile = "invitations.v1"
	// restoredTokenFile is in the settings of a coordinator that has been restored.
	restoredTokenFile = "restored-token"
	// An agent uses its invitation again each time that its data is emptied.
	invitationUses = 1000
	invitationLife = 10 * 365 * 24 * time.Hour
)

// NoteRestore lets the next start of a pool on one machine take up the token of a restore, if the coordinator
// with those settings is such a pool's. The operator's config stays as it is, since the restore may never be used.
func NoteRestore(settings, token string) error {
	settings, err := filepath.Abs(settings)
	if err != nil || filepath.Base(filepath.Dir(settings)) != ConfigDir {
		return err
	}
	if _, err := os.Stat(filepath.Join(settings, "..", "..", AnalystFile)); err != nil {
		return nil //nolint:nilerr // it is an ordinary pool
	}
	return atomicfile.Write(filepath.Join(settings, restoredTokenFile), []byte(token), 0o600)
}

// connect returns the operator's client. The file in the pool's folder wins, as its token may have been replaced.
func (p *Pool) connect(ctx context.Context, plan *node.Plan) (*client.Client, error) {
	config, err := client.LoadConfig(p.path(OperatorFile))
	if errors.Is(err, os.ErrNotExist) {
		config, err = client.LoadConfig(p.path(ConfigDir, OperatorFile))
	}
	if err != nil {
		return nil, err
	}
	p.Operator = plan.ClientConfig(config.Token)
	for _, host := range plan.Coordinators {
		if err := p.takeUpRestore(ctx, plan, filepath.Join(plan.Folder(host.Name), restoredTokenFile)); err != nil {
			return nil, err
		}
	}
	if err := p.Operator.Save(p.path(OperatorFile)); err != nil {
		return nil, err
	}
	return client.New(p.Operator)
}

// takeUpRestore uses the token in a note, if there is one and the pool is that restore.
func (p *Pool) takeUpRestore(ctx context.Context, plan *node.Plan, note string) error {
	token, err := os.ReadFile(note)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	works, err := insist(ctx, func() (bool, error) { return isValid(ctx, plan.ClientConfig(string(token))) })
	if err != nil || !works {
		return err
	}
	p.Operator, p.restored = plan.ClientConfig(string(token)), true
	if err := p.Operator.Save(p.path(OperatorFile)); err != nil {
		return err
	}
	return os.Remove(note)
}

func isValid(ctx context.Context, config client.Config) (bool, error) {
	holder, err := client.New(config)
	if err != nil {
		return false, err
	}
	defer holder.Close()
	_, err = holder.Me(ctx)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		return false, nil
	}
	return err == nil, err
}

// insist repeats a step whose answer was lost, as it may be while a busy machine starts
// many processes. The lost attempt may still have its effect, and conflict with the next.
// What it leaves behind is harmless: an invitation or a token that nobody has seen.
func insist[T any](ctx context.Context, step func() (T, error)) (result T, err error) {
	err = poll(ctx, func() (waiting, fatal error) {
		result, err = step()
		if refusal, ok := errors.AsType[*client.Error](err); errors.Is(err, client.ErrUnavailable) || ok && refusal.Status == http.StatusConflict {
			return err, nil
		}
		return nil, err
	})
	return result, err
}

// admitAnalyst writes the analyst's configuration, with the token that it had if that still works.
func (p *Pool) admitAnalyst(ctx context.Context, plan *node.Plan, operator *client.Client) error {
	token, err := insist(ctx, func() (string, error) { return analystToken(ctx, plan, operator, p.path(AnalystFile)) })
	if err != nil {
		return fmt.Errorf("making the analyst's account: %w", err)
	}
	p.Analyst = plan.ClientConfig(token)
	return p.Analyst.Save(p.path(AnalystFile))
}

func analystToken(ctx context.Context, plan *node.Plan, operator *client.Client, oldFile string) (string, error) {
	list, err := operator.Accounts(ctx)
	if err != nil {
		return "", err
	}
	if !slices.ContainsFunc(list.Accounts, func(a client.Account) bool { return a.Name == analystName }) {
		account, err := operator.AddAccount(ctx, client.NewAccount{Name: analystName})
		return account.Token, err
	}
	if old, err := client.LoadConfig(oldFile); err == nil {
		if valid, err := isValid(ctx, plan.ClientConfig(old.Token)); valid || errors.Is(err, client.ErrUnavailable) {
			return old.Token, nil
		}
	}
	account, err := operator.NewToken(ctx, analystName)
	return account.Token, err
}

func agentName(i int) string { return fmt.Sprint("a", i+1) }

// invitations returns one for each agent that is to run.
func (p *Pool) invitations(ctx context.Context, operator *client.Client) ([]string, error) {
	path := p.path(ConfigDir, invitationsFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	words := strings.Fields(string(text))
	agents := p.options.Agents
	if agents == AsBefore {
		agents = len(words)
	}
	if p.restored { // which has ended them all
		words = nil
	}
	for len(words) < agents {
		terms := client.NewInvitation{Owner: agentName(len(words)), MaxUses: invitationUses, ValidSeconds: int64(invitationLife.Seconds())}
		invitation, err := insist(ctx, func() (client.Invitation, error) { return operator.Invite(ctx, terms) })
		if err != nil {
			return nil, fmt.Errorf("inviting an agent: %w", err)
		}
		words = append(words, invitation.Word)
	}
	return words[:agents], atomicfile.Write(path, []byte(strings.Join(words, "\n")+"\n"), 0o600)
}

func (p *Pool) startAgents(ctx context.Context, operator *client.Client) error {
	words, err := p.invitations(ctx, operator)
	if err != nil || len(words) == 0 {
		return err
	}
	servers := len(p.processes)
	for i, word := range words {
		name := agentName(i)
		// Every user of this machine can read an argument, and could enrol with it and read jobs' inputs.
		wordFile := p.path(ConfigDir, name+".invitation")
		if err := os.WriteFile(wordFile, []byte(word), 0o600); err != nil {
			return err
		}
		if err := p.spawn(Node{Role: Agent, Name: name}, Agent, "--dir", p.path(name), "--slots", "1", "--invitation-file", wordFile); err != nil {
			return err
		}
	}
	began := time.Now()
	return poll(ctx, func() (waiting, fatal error) {
		for _, process := range p.processes[servers:] {
			if err := process.exitError(); err != nil {
				return nil, err
			}
		}
		fleet, err := operator.Fleet(ctx)
		// One that was banned never connects, and must not keep the pool from resuming.
		if err == nil && fleet.Connected < len(words) && (fleet.Enrolled < len(words) || time.Since(began) < stragglerPatience) {
			err = fmt.Errorf("%d of %d agents have connected: see %s", fleet.Connected, len(words), p.path(LogDir))
		}
		return err, nil
	})
}
