package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Each ban and each lifting of one has a stamp, as a token has. So a list from before a pardon cannot
// undo that, and a list with a second ban differs from one with the first. Earlier rules have none, which is the oldest.

// stampBan takes the stamp that a repeated ban has had, or zero.
func (book *workerBook) stampBan(key []byte, repeated int64) {
	if book.RulesVersion() < 6 {
		return
	}
	next := &schema.BanStamp{PublicKey: bytes.Clone(key), Stamp: max(book.time, 1)}
	if at := slices.IndexFunc(book.pool.BanStamps, func(s *schema.BanStamp) bool { return bytes.Equal(s.PublicKey, key) }); at >= 0 {
		next.Stamp = max(next.Stamp, book.pool.BanStamps[at].Stamp+1)
		book.pool.BanStamps = slices.Delete(book.pool.BanStamps, at, at+1)
	}
	if repeated != 0 {
		next.Stamp = repeated
	}
	book.pool.BanStamps = append(book.pool.BanStamps, next)
}

func stampsByKey(list []*schema.BanStamp) map[string]int64 {
	stamps := make(map[string]int64, len(list))
	for _, s := range list {
		stamps[string(s.GetPublicKey())] = s.GetStamp()
	}
	return stamps
}
