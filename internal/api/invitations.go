package api

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An invitation always expires, since a leaked one mints identities.
const (
	defaultValidSeconds = 7 * 24 * 3600
	maxValidSeconds     = 10 * 365 * 24 * 3600
)

// invitationID is the start of the secret's hash: enough to tell invitations apart, and no help in joining.
func invitationID(invitation *schema.Invitation) string {
	return hex.EncodeToString(invitation.Hash[:8])
}

func viewInvitation(i *schema.Invitation) client.Invitation {
	return client.Invitation{
		ID: invitationID(i), Owner: i.Owner, OwnerEach: i.OwnerEach, Vouched: i.Vouched, Group: i.Group, MaxUses: i.MaxUses, Uses: i.Uses,
		Created: timeOf(i.Created), Expires: timeOf(i.Expires), Revoked: i.Revoked,
	}
}

func (s *server) listInvitations(*call) (any, error) {
	return read(s, func(l *ledger.Ledger) (any, error) {
		list := client.InvitationList{Invitations: []client.Invitation{}}
		for _, invitation := range slices.Backward(l.Invitations()) {
			list.Invitations = append(list.Invitations, viewInvitation(invitation))
		}
		return list, nil
	})
}

func checkInvitation(terms client.NewInvitation, invite pki.Invite) error {
	switch {
	case strings.TrimSpace(terms.Owner) == "":
		return invalid("owner is missing")
	case terms.ValidSeconds < 0 || terms.ValidSeconds > maxValidSeconds:
		return invalid("an invitation can be valid for at most ten years")
	}
	if err := invite.CAPin.Validate(); err != nil {
		return invalid("ca_pin: %v", err)
	}
	if err := pki.CheckCacheURL(terms.Cache); err != nil && terms.Cache != "" {
		return invalid("%v", err)
	}
	if _, err := pki.ParseInvite(invite.String()); err != nil {
		return invalid("gateways must list addresses of the form host:port")
	}
	return cmp.Or(checkText("owner", terms.Owner), checkGroupName(terms.Group))
}

func (s *server) addInvitation(c *call, terms client.NewInvitation) (any, error) {
	invite := pki.Invite{Gateways: terms.Gateways, CAPin: pki.Pin(terms.CAPin), Secret: pki.NewSecretOf(s.FirstPin), Cache: terms.Cache}
	if err := checkInvitation(terms, invite); err != nil {
		return nil, err
	}
	hash, now := contract.HashOf(invite.Secret), s.node.Date().Unix()
	invitation := &schema.Invitation{
		Hash: hash[:], Owner: norm.NFKC.String(terms.Owner), OwnerEach: terms.OwnerEach, Vouched: terms.Vouched, Group: terms.Group,
		MaxUses: cmp.Or(terms.MaxUses, 1), Created: now, Expires: now + cmp.Or(terms.ValidSeconds, defaultValidSeconds),
	}
	return s.putInvitation(c, invitation, invite.String())
}

func (s *server) putInvitation(c *call, invitation *schema.Invitation, word string) (any, error) {
	view := viewInvitation(invitation)
	view.Word = word
	return view, s.doWithSecret(c, &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}}, word)
}

func (s *server) revokeInvitation(c *call) (any, error) {
	invitation, err := read(s, func(l *ledger.Ledger) (*schema.Invitation, error) {
		id, malformed := hex.DecodeString(c.PathValue("id"))
		if invitation := l.InvitationByID(id); invitation != nil && malformed == nil {
			return invitation.CloneVT(), nil
		}
		return nil, refuse(http.StatusNotFound, "no invitation has that id: `tidepool invite list` shows them")
	})
	if err != nil {
		return nil, err
	}
	invitation.Revoked = true
	return s.putInvitation(c, invitation, "")
}
