package api

import (
	"maps"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// Only a study's command knows of the jobs that it has yet to submit, so it tells the leader when it expects to end.
// That is kept in memory alone. A new leader shows the time of the jobs so far, until the command tells it again.

// toldEnds has those by set. The ledger's lock guards it.
type toldEnds map[uint64]toldEnd

type toldEnd struct {
	at      time.Time
	atLeast bool
	run     uint64 // when it began
}

func (s *server) tellForecast(c *call, told client.Forecast) (any, error) {
	const longest = 1e9 // seconds, which a Duration holds
	if !(told.SecondsLeft >= 0 && told.SecondsLeft <= longest) {
		return nil, invalid("seconds_left must be from 0 to %.0f", longest)
	}
	id, _ := ledger.ParseJobName(c.PathValue("job"))
	return told, s.check(func(l *ledger.Ledger) error {
		set, now := l.Set(id), time.Now()
		if set == nil || set.Record().Analyst != c.account.Name {
			return refuse(http.StatusNotFound, "you have no study or sweep %.40q", c.PathValue("job"))
		}
		maps.DeleteFunc(s.toldEnds, func(id uint64, end toldEnd) bool { return end.at.Before(now) || l.Set(id) == nil })
		s.toldEnds[id] = toldEnd{now.Add(time.Duration(told.SecondsLeft * float64(time.Second))), told.AtLeast, set.Record().Began}
		return nil
	})
}

// addTo puts a set's in its row, in place of the time of its jobs so far.
func (t toldEnds) addTo(row *client.Job, v setView) {
	end, r := t[v.set.ID()], v.set.Record()
	if left := time.Until(end.at); left > 0 && end.run == r.Began && r.MoreToCome && !v.Partial {
		row.SecondsLeft, row.Members.Covers = left.Round(time.Millisecond).Seconds(), client.WholeSet
		if end.atLeast {
			row.Members.Covers = client.ForeseenJobs
		}
	}
}
