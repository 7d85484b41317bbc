package api

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A bookmark says where a list goes on. In a list of single jobs, its text is the id of the last.
type bookmark struct {
	Last ledger.Position
	// AsOf is the log index at the first page. Each set has its row where it stood then.
	AsOf uint64
}

// positionFollows is no digit of a job's id.
const positionFollows = "p"

func (b bookmark) String() string {
	numbers, _ := binary.Append(nil, binary.BigEndian, b) // whose size is fixed
	return positionFollows + base64.RawURLEncoding.EncodeToString(numbers)
}

func parseBookmark(text string) (b bookmark, ok bool) {
	encoded, isPosition := strings.CutPrefix(text, positionFollows)
	numbers, badText := base64.RawURLEncoding.DecodeString(encoded)
	size, tooShort := binary.Decode(numbers, binary.BigEndian, &b)
	return b, isPosition && badText == nil && tooShort == nil && size == len(numbers) && b.Last.Serial > 0
}

func findBookmark(l *ledger.Ledger, analyst, text string) (bookmark, error) {
	if b, ok := parseBookmark(text); ok {
		return b, nil
	}
	b := bookmark{ledger.Position{Serial: math.MaxUint64}, l.Pool().Applied}
	if text == "" {
		return b, nil
	}
	id, _ := ledger.ParseJobName(text)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return b, invalid("after is %.40q, which is none of your jobs: start from the first page", text)
	}
	b.Last.Serial = last.Serial()
	return b, nil
}

// jobsBefore returns the serial below which the list's jobs go on. A set comes before a job with the same number.
func (b bookmark) jobsBefore() uint64 {
	if b.Last.Set != 0 {
		return b.Last.Serial + 1
	}
	return b.Last.Serial
}
