package volunteer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agent/route"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// ErrNotJoined means that a home belongs to no pool.
var ErrNotJoined = errors.New("this machine has not joined a pool")

var errDamaged = errors.New("is damaged: run tidepool leave, and join again")

type membership struct {
	Version  int      `json:"version"`
	KeySeed  []byte   `json:"key"`
	Gateways []string `json:"gateways"`
	CAPin    pki.Pin  `json:"ca_pin"`
	Cache    string   `json:"cache,omitempty"`
	// EarlierPins are those that the pool has retired. Invitations that have them are still its own.
	EarlierPins []pki.Pin `json:"earlier_pins,omitempty"`
	// Invitation is kept only until the pool knows the key.
	Invitation []byte `json:"invitation,omitempty"`
	// Proof then takes its place. It admits this key alone.
	Proof *wire.InvitationProof `json:"proof,omitempty"`
}

func (h Home) errNotJoined() error {
	if _, err := os.Stat(string(machineHome())); err == nil && h == userHome() && !isAdministrator() {
		return fmt.Errorf("%w as this user: its service, in %s, takes commands from root", ErrNotJoined, machineHome())
	}
	return fmt.Errorf("%w (%s has no key): run tidepool join with an invitation", ErrNotJoined, h)
}

// checkJoined does not open the key, which is closed to the users of a machine's service.
func (h Home) checkJoined() error {
	_, err := os.Stat(h.path(membershipFile))
	if errors.Is(err, fs.ErrNotExist) {
		return h.errNotJoined()
	}
	return err
}

func (h Home) membership() (m membership, err error) {
	err = h.loadJSON(membershipFile, &m)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return m, h.errNotJoined()
	case errors.Is(err, fs.ErrPermission):
		return m, err
	case m.Version > formatVersion:
		return m, fmt.Errorf("%s is from a newer tidepool: upgrade this one", h.path(membershipFile))
	case err != nil || len(m.KeySeed) != ed25519.SeedSize || len(m.Gateways) == 0 || m.CAPin.Validate() != nil:
		return m, fmt.Errorf("%s %w", h.path(membershipFile), errDamaged)
	}
	return m, nil
}

// accept records an invitation. A worker that is invited to its own pool again
// keeps its key, and so its record, and learns the new addresses.
func (h Home) accept(invite pki.Invite) (m membership, fresh bool, err error) {
	m, err = h.membership()
	samePool := m.CAPin == invite.CAPin || slices.Contains(m.EarlierPins, invite.CAPin)
	switch fresh = errors.Is(err, ErrNotJoined); {
	case fresh && h.foreignFolder() != "":
		return m, false, fmt.Errorf("the agent would delete what is in %s: give --dir a folder of its own", h.foreignFolder())
	case fresh, err == nil && !samePool && m.Invitation != nil && h.lastStatus().Owner == "": // or it never got in
		m = membership{Version: formatVersion, KeySeed: make([]byte, ed25519.SeedSize), CAPin: invite.CAPin}
		_, _ = rand.Read(m.KeySeed) // never fails
	case err != nil:
		return m, false, err
	case !samePool:
		return m, false, fmt.Errorf("%s belongs to another pool: run tidepool leave first, or choose another --dir", h)
	}
	m.Gateways, m.Cache, m.Invitation = invite.Gateways, invite.Cache, invite.Secret
	return m, fresh, h.saveJSON(membershipFile, m)
}

func (h Home) editMembership(edit func(*membership)) error {
	m, err := h.membership()
	if err != nil {
		return err
	}
	edit(&m)
	return h.saveJSON(membershipFile, m)
}

func (h Home) dropInvitation() error {
	return h.editMembership(func(m *membership) { m.Invitation = nil })
}

// noteEnrolled drops the invitation that the pool has taken, and keeps its proof.
func (h Home) noteEnrolled() error {
	return h.editMembership(func(m *membership) {
		m.Invitation, m.Proof = nil, wire.ProveInvitation(m.Invitation, ed25519.NewKeyFromSeed(m.KeySeed).Public().(ed25519.PublicKey))
	})
}

// movePin stores the pin of the pool's new keys. If it cannot, the next start finds them again.
func (h Home) movePin(from, to pki.Pin) {
	_ = h.editMembership(func(m *membership) { m.CAPin, m.EarlierPins = to, append(m.EarlierPins, from) })
}

// network reads the volunteer's proxy for each connection.
func (h Home) network() *route.Network {
	return &route.Network{Proxy: func() *url.URL {
		settings, _ := h.settings() // the status tells of broken ones
		return settings.Proxy.url
	}}
}

// agentConfig returns an agent's identity and its way to the pool.
func (h Home) agentConfig(m membership, network *route.Network) agent.Config {
	host, _ := os.Hostname() // only a label
	return agent.Config{
		Key:         ed25519.NewKeyFromSeed(m.KeySeed),
		Invitation:  m.Invitation,
		FormerProof: m.Proof,
		Name:        strings.ToValidUTF8(host[:min(len(host), wire.MaxLabelBytes)], ""),
		Version:     agent.Version(),
		Gateways:    m.Gateways,
		Dialer:      agent.NewNetwork(network.Transport(pki.Follow(m.CAPin, h.movePin).GatewayTLS())),
	}
}

// Joined is a machine's place in a pool.
type Joined struct {
	Worker   uint32   `json:"worker"`
	Owner    string   `json:"owner"`
	Settings Settings `json:"settings"`
}

// Join enrols the machine, and takes no work yet. Its terms are [Considerate],
// or those it had before, as edited by change.
func (h Home) Join(ctx context.Context, invite pki.Invite, change func(*Settings) error) (Joined, error) {
	settings, err := h.termsOfJoining(ctx, invite, change, runtime.GOOS == "windows" && isAdministrator())
	if err != nil {
		return Joined{}, err
	}
	if err := agent.SelfTest(sandbox.DefaultEngine); err != nil {
		return Joined{}, err
	}
	lock, err := h.lock(ctx)
	if err != nil {
		return Joined{}, err
	}
	defer lock.release()
	m, fresh, err := h.accept(invite)
	if err == nil {
		err = h.saveSettings(settings)
	}
	if err != nil {
		return Joined{}, err
	}
	welcome, err := introduce(ctx, h.agentConfig(m, h.network()))
	// After any other error the pool may know the key, and the invitation may be used up.
	if refusal, ok := errors.AsType[*agent.Refusal](err); ok && refusal.Lasting() {
		if fresh {
			_ = os.Remove(h.path(membershipFile))
		} else {
			_ = h.dropInvitation() // or it could not go on as it was
		}
	}
	if err != nil {
		return Joined{}, err
	}
	return Joined{welcome.Worker, welcome.Owner, settings}, h.noteEnrolled()
}

// termsOfJoining takes over the user's proxy, since a service cannot see it. If everyone at the
// machine will be able to read the settings, that is without its password, which nobody chose to show them.
func (h Home) termsOfJoining(ctx context.Context, invite pki.Invite, change func(*Settings) error, shared bool) (Settings, error) {
	settings, err := h.settings()
	if err != nil && !errors.Is(err, errNoSettings) {
		return Settings{}, err
	}
	if settings.Proxy.url == nil {
		settings.Proxy.url = route.Configured(ctx, invite.Gateways[0])
		if shared && settings.Proxy.url != nil {
			settings.Proxy.url.User = nil
		}
	}
	if err := change(&settings); err != nil {
		return Settings{}, err
	}
	return settings, settings.validate()
}

// introduce connects with no slots until the pool answers, or each gateway has failed twice.
func introduce(ctx context.Context, config agent.Config) (welcome *wire.Welcome, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	attempts := 2 * len(config.Gateways)
	config.OnLink = func(link agent.Link) {
		welcome, err = link.Welcome, link.Err
		refusal, refused := errors.AsType[*agent.Refusal](err)
		if attempts--; err == nil || attempts == 0 || refused && refusal.Reason != wire.Refusal_REASON_BUSY {
			stop()
		}
	}
	agent.New(config).Run(ctx)
	if welcome == nil && err == nil {
		err = ctx.Err()
	}
	return welcome, explain(err)
}

// explain adds what a volunteer can do about a refusal.
func explain(err error) error {
	refusal, ok := errors.AsType[*agent.Refusal](err)
	switch {
	case ok && refusal.Reason == wire.Refusal_REASON_TOO_OLD:
		return fmt.Errorf("%w (install a newer tidepool than %s; this machine keeps its record)", err, agent.Version())
	case ok && refusal.Reason == wire.Refusal_REASON_CLONE:
		return fmt.Errorf("%w (if this machine is a copy of another, run tidepool leave and then tidepool join on it)", err)
	}
	return err
}
