package objects

import (
	"context"
	"fmt"
)

// To a leader with a slip in its bucket's url, every object looks lost. If it took new ones, they would replace
// sound copies in the ledger, and be lost themselves once the url is put right. So the ledger says where its objects are.

// An Address is the ledger's note of its bucket, which a new epoch clears.
type Address interface {
	// Noted is empty on a coordinator that does not lead.
	Noted() (bucket string, mayChange bool)
	Note(ctx context.Context, bucket string) error
	// NoteErased lets the ledger forget dropped objects, if that is the bucket which it has noted.
	NoteErased(ctx context.Context, bucket string, names []Name) error
}

func (s *Store) hasAll() bool {
	counts := s.Inventory.Counts()
	return s.Inventory.Claimed() && counts.Missing+counts.Lost == 0
}

func (s *Store) checkAddress() error {
	if s.Bucket == nil || s.Address == nil || s.hasAll() {
		return nil
	}
	if noted, _ := s.Address.Noted(); noted != "" && noted != s.Bucket.location() {
		return fmt.Errorf("the pool's objects are in the bucket %s, and %s lacks some: correct the url, copy them there, or give them up with `tidepool pool new-epoch`", noted, s.Bucket.location())
	}
	return nil
}

// noteAddress follows a move once that is complete, and most coordinators have made it.
func (s *Store) noteAddress(ctx context.Context) {
	if s.Address == nil {
		return
	}
	noted, mayChange := s.Address.Noted()
	if !mayChange || noted == s.Bucket.location() {
		return
	}
	members := s.Group().Members
	isHome := s.hasAll() || noted == "" && s.Inventory.Counts().HeldBytes > 0
	if isHome && 2*countVoters(s.sharingBucket(members)) > countVoters(members) {
		_ = s.Address.Note(ctx, s.Bucket.location()) // or in the next round
	}
}
