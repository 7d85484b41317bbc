package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// NewInvitation describes who may join, and how often.
type NewInvitation struct {
	// Owner answers for the machines. Two machines of one owner never confirm each other.
	Owner string `json:"owner"`
	// OwnerEach gives each machine an owner of its own, named Owner and a number, so that one
	// invitation serves a whole fleet. It is off because whoever holds it can be a whole quorum. Turn it on
	// only for machines that the operator sets up. See journal/owners-accounts.md.
	OwnerEach bool `json:"owner_each,omitempty"`
	// Vouched has the operator vouch for the machines. See [Client.Vouch].
	Vouched bool `json:"vouched,omitempty"`
	// Group lets the machines run that group's confidential jobs too.
	Group string `json:"group,omitempty"`
	// MaxUses is the number of machines that may join: one if zero.
	MaxUses uint64 `json:"max_uses,omitempty"`
	// ValidSeconds is how long they have to do so: a week if zero.
	ValidSeconds int64 `json:"valid_seconds,omitempty"`
	// Gateways and CAPin tell the machines where to dial, and whom to trust there.
	// The client fills in its own if they are empty.
	Gateways []string `json:"gateways"`
	CAPin    string   `json:"ca_pin"`
	// Cache is the URL of an HTTP cache in front of the gateways, which the machines ask first for kernels and inputs.
	Cache string `json:"cache,omitempty"`
}

// Invitation lets machines join the pool.
type Invitation struct {
	ID        string    `json:"id"`
	Owner     string    `json:"owner"`
	OwnerEach bool      `json:"owner_each,omitempty"`
	Group     string    `json:"group,omitempty"`
	Vouched   bool      `json:"vouched,omitempty"`
	MaxUses   uint64    `json:"max_uses"`
	Uses      uint64    `json:"uses"`
	Created   time.Time `json:"created,omitzero"`
	Expires   time.Time `json:"expires,omitzero"`
	Revoked   bool      `json:"revoked,omitempty"`
	// Word is what a volunteer pastes. It is shown once, when it is made: the pool keeps only a hash.
	Word string `json:"invitation,omitempty"`
}

// InvitationList is all invitations, newest first.
type InvitationList struct {
	Invitations []Invitation `json:"invitations"`
}

// Invite makes an invitation. It is for operators, as are the other calls on invitations.
func (c *Client) Invite(ctx context.Context, terms NewInvitation) (Invitation, error) {
	if len(terms.Gateways) == 0 {
		terms.Gateways = c.config.Gateways
	}
	terms.CAPin = cmp.Or(terms.CAPin, c.Config().CAPin)
	return call[Invitation](ctx, c, request{method: http.MethodPost, path: "/invitations", body: terms, once: true})
}

// Invitations lists all invitations, without their secrets.
func (c *Client) Invitations(ctx context.Context) (InvitationList, error) {
	return call[InvitationList](ctx, c, request{method: http.MethodGet, path: "/invitations"})
}

// RevokeInvitation stops more machines from joining. Those that have joined stay.
func (c *Client) RevokeInvitation(ctx context.Context, id string) (Invitation, error) {
	return call[Invitation](ctx, c, request{method: http.MethodDelete, path: "/invitations" + segment(id)})
}
