package volunteer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agent/route"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/terms"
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
	// Pool is the [pki.Invite.PoolMark] of the invitations that the pool has taken from it.
	Pool []byte `json:"pool,omitempty"`
	// Invitation is kept only until the pool knows the key.
	Invitation []byte `json:"invitation,omitempty"`
	// Proof then takes its place. It admits this key alone.
	Proof *wire.InvitationProof `json:"proof,omitempty"`
	sentTerms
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

func (m membership) knows(pin pki.Pin) bool {
	return m.CAPin == pin || slices.Contains(m.EarlierPins, pin)
}

// joinedWith reports whether the invitation is the very one that enrolled the machine.
func (m membership) joinedWith(invite pki.Invite) bool {
	return m.Proof != nil && bytes.Equal(m.Proof.Id, wire.ProveInvitation(invite.Secret, nil).Id)
}

// gotIn reports whether the pool has ever welcomed this key.
func (h Home) gotIn(m membership) bool {
	return m.Invitation == nil || m.Proof != nil || h.lastStatus().Owner != ""
}

func (h Home) errAnotherPool() error {
	return fmt.Errorf("%s belongs to another pool: run tidepool leave first, or choose another --dir", h)
}

// recognise does the asking that [Home.accept] needs to tell the machine's own pool from another.
// The agent that connects next must have the instance that it returns.
func (h Home) recognise(ctx context.Context, invite pki.Invite) (instance uint64, err error) {
	if invite.CAPin != pki.WebPKI {
		return 0, h.followKeys(ctx, invite)
	}
	// Every pool behind a proxy has this pin. The machine's own has its mark, and an address that it knows, or else knows its key.
	m, err := h.membership()
	isMarked := m.Pool != nil && invite.PoolMark() != nil
	if err == nil && m.CAPin == pki.WebPKI && isMarked && !bytes.Equal(m.Pool, invite.PoolMark()) {
		return 0, h.errAnotherPool()
	}
	knowsAddress := slices.ContainsFunc(invite.Gateways, func(gateway string) bool { return slices.Contains(m.Gateways, gateway) })
	if err != nil || m.CAPin != pki.WebPKI || !h.gotIn(m) || knowsAddress && (isMarked || m.joinedWith(invite)) {
		return 0, nil //nolint:nilerr // accept judges such a folder
	}
	config := h.agentConfig(m, h.network())
	config.Gateways, config.Invitation, config.FormerProof, config.Instance = invite.Gateways, nil, nil, mathrand.Uint64()
	_, err = introduce(ctx, config)
	switch refusal, refused := errors.AsType[*agent.Refusal](err); {
	case err == nil, refused && (refusal.Reason == wire.Refusal_REASON_BANNED || refusal.Reason == wire.Refusal_REASON_CLONE):
		return config.Instance, nil
	case refused && refusal.Reason == wire.Refusal_REASON_NOT_INVITED:
		return 0, h.errAnotherPool()
	}
	return 0, fmt.Errorf("cannot tell whether the invitation is from another pool, or from this machine's own: %w", err)
}

// followKeys finds out whether an invitation with another pin is from the machine's own pool, which has replaced
// its keys in between. Both pins then lead to the one that its gateways show today.
func (h Home) followKeys(ctx context.Context, invite pki.Invite) error {
	m, err := h.membership()
	if err != nil || m.knows(invite.CAPin) || m.CAPin == pki.WebPKI {
		return nil //nolint:nilerr // accept judges such a folder
	}
	for _, gateway := range invite.Gateways {
		ours, theirs := pki.Follow(m.CAPin, nil), pki.Follow(invite.CAPin, nil)
		oursErr, theirsErr := h.greet(ctx, gateway, ours), h.greet(ctx, gateway, theirs)
		switch err = cmp.Or(oursErr, theirsErr); {
		case err == nil && ours.Pin() == theirs.Pin():
			return h.editMembership(func(m *membership) {
				pins := slices.DeleteFunc([]pki.Pin{m.CAPin, invite.CAPin}, func(pin pki.Pin) bool { return pin == ours.Pin() })
				m.CAPin, m.EarlierPins = ours.Pin(), append(m.EarlierPins, pins...)
			})
		case err == nil, (oursErr == nil || theirsErr == nil) && errors.Is(err, pki.ErrUntrusted):
			return nil // it is another pool
		}
	}
	if !h.gotIn(m) {
		return nil // its key is worth nothing yet
	}
	return fmt.Errorf("cannot tell whether the invitation is from another pool, or from this machine's own with new keys: %w", err)
}

// greet makes a TLS handshake, which moves the pin.
func (h Home) greet(ctx context.Context, gateway string, pin *pki.Follower) error {
	conn, err := h.network().Transport(pin.GatewayTLS()).DialTLSContext(ctx, "tcp", gateway)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return err
}

// accept records an invitation. A worker that is invited to its own pool again
// keeps its key, and so its record, and learns the new addresses.
func (h Home) accept(invite pki.Invite) (m membership, fresh bool, err error) {
	m, err = h.membership()
	samePool := m.knows(invite.CAPin)
	switch fresh = errors.Is(err, ErrNotJoined); {
	case fresh, err == nil && !samePool && !h.gotIn(m):
		m = membership{Version: formatVersion, KeySeed: make([]byte, ed25519.SeedSize), CAPin: invite.CAPin}
		_, _ = rand.Read(m.KeySeed) // never fails
	case err != nil:
		return m, false, err
	case !samePool && (m.CAPin == pki.WebPKI || invite.CAPin == pki.WebPKI):
		return m, false, fmt.Errorf("%s joined with the pin %s, and the invitation has %s: if it is from the same pool, ask for one with the same kind of pin. "+
			"If it is from another pool, run tidepool leave first, or choose another --dir", h, m.CAPin, invite.CAPin)
	case !samePool:
		return m, false, h.errAnotherPool()
	}
	// A group's invitation knows nothing of the machine's office.
	m.Gateways, m.Cache, m.Invitation = invite.Gateways, cmp.Or(invite.Cache, m.Cache), invite.Secret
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

// noteEnrolled drops the invitation that the pool has taken, and keeps its proof if it is the one that gave
// the machine its owner. A later one, such as a group's, would give it another owner after a restore.
func (h Home) noteEnrolled(formerOwner string, welcome *wire.Welcome) error {
	owner := welcome.Owner
	return h.editMembership(func(m *membership) {
		if formerOwner != owner && (formerOwner != "" || m.Proof == nil) {
			m.Proof = wire.ProveInvitation(m.Invitation, ed25519.NewKeyFromSeed(m.KeySeed).Public().(ed25519.PublicKey))
		}
		if mark := (pki.Invite{Secret: m.Invitation}).PoolMark(); m.Pool == nil && formerOwner != owner {
			m.Pool = mark
		}
		m.Invitation, m.sentTerms = nil, m.after(welcome, formerOwner)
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
		Member:      h.gotIn(m),
		Name:        strings.ToValidUTF8(host[:min(len(host), wire.MaxLabelBytes)], ""),
		Version:     agent.Version(),
		Capacity:    agent.Capacity{TermsDigest: terms.Digest(m.OfficeTerms)},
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
	if err := h.checkOwn(); err != nil {
		return Joined{}, err
	}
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
	instance, err := h.recognise(ctx, invite)
	if err != nil {
		return Joined{}, err
	}
	before, _ := h.membership() // accept meets any error again
	m, fresh, err := h.accept(invite)
	if err == nil {
		err = h.saveSettings(settings)
	}
	if err != nil {
		return Joined{}, err
	}
	config := h.agentConfig(m, h.network())
	config.Instance = instance
	welcome, err := introduce(ctx, config)
	if err != nil {
		h.noteFailedJoin(before, fresh, err)
		return Joined{}, err
	}
	return Joined{welcome.Worker, welcome.Owner, settings}, h.noteEnrolled(h.lastStatus().Owner, welcome)
}

// noteFailedJoin lets a member go on as it was, and forgets an invitation that the pool has refused.
// After any other error the pool may know the key, and the invitation may be used up, so both stay.
func (h Home) noteFailedJoin(before membership, fresh bool, why error) {
	refusal, ok := errors.AsType[*agent.Refusal](why)
	refused := ok && refusal.Reason == wire.Refusal_REASON_NOT_INVITED
	if fresh && refused {
		_ = os.Remove(h.path(membershipFile)) // the next join replaces it
		return
	}
	_ = h.editMembership(func(m *membership) { // the refusal matters more
		switch {
		case !bytes.Equal(m.KeySeed, before.KeySeed):
		case refused && h.gotIn(before):
			m.Gateways, m.Cache, m.Invitation = before.Gateways, before.Cache, nil
		case m.CAPin != pki.WebPKI: // either invitation may have the addresses that work
			m.Gateways = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Gateways, before.Gateways))))
		}
	})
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

// farewellPatience outlasts a change of leader.
const farewellPatience = 20 * time.Second

// sayFarewell lets a small pool stop waiting for this machine's votes.
func (h Home) sayFarewell(ctx context.Context, m membership) error {
	ctx, cancel := context.WithTimeout(ctx, farewellPatience)
	defer cancel()
	config := h.agentConfig(m, h.network())
	config.Invitation, config.FormerProof, config.Farewell = nil, nil, wire.SignFarewell(config.Key, time.Now())
	_, err := introduce(ctx, config)
	if refusal, ok := errors.AsType[*agent.Refusal](err); ok && refusal.Reason == wire.Refusal_REASON_LEFT {
		return nil
	} else if ok {
		return errors.New(refusal.Message)
	}
	return cmp.Or(err, errors.New("its release is too old to take a farewell"))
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
