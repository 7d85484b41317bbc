package peer

import (
	"net/http"
	"strconv"
	"time"
)

// dateHeader has the sender's clock in Unix seconds, so that the leader can name one that is wrong.
const dateHeader = "Tidepool-Date"

func tellDate(r *http.Request) { r.Header.Set(dateHeader, strconv.FormatInt(time.Now().Unix(), 10)) }

// DateIn returns what the clock of a request's sender said, if it tells.
func DateIn(r *http.Request) (date time.Time, told bool) {
	seconds, err := strconv.ParseInt(r.Header.Get(dateHeader), 10, 64)
	return time.Unix(seconds, 0), err == nil
}
