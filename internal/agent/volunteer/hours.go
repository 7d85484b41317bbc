package volunteer

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Hours are the spans of the local day in which a machine works. None means always.
type Hours struct{ spans []span }

// A span runs from one minute of the day up to another, maybe past midnight.
type span struct{ from, to int }

// Include reports whether the clock shows a working hour.
func (h Hours) Include(now time.Time) bool {
	minute := now.Hour()*60 + now.Minute()
	return len(h.spans) == 0 || slices.ContainsFunc(h.spans, func(s span) bool {
		if s.from < s.to {
			return s.from <= minute && minute < s.to
		}
		return s.from <= minute || minute < s.to
	})
}

func (h Hours) String() string {
	var spans []string
	for _, s := range h.spans {
		spans = append(spans, fmt.Sprintf("%02d:%02d-%02d:%02d", s.from/60, s.from%60, s.to/60, s.to%60))
	}
	return strings.Join(spans, ",")
}

// MarshalText implements [encoding.TextMarshaler].
func (h Hours) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads spans such as "22:00-07:00", "12-13, 18-8" or "9pm to 7am".
func (h *Hours) UnmarshalText(text []byte) error {
	plain := strings.NewReplacer(" ", "", "–", "-", "to", "-", ".", ":", "always", "").Replace(strings.ToLower(string(text)))
	var spans []span
	for part := range strings.FieldsFuncSeq(plain, func(r rune) bool { return r == ',' || r == ';' }) {
		first, last, _ := strings.Cut(part, "-")
		from, to := parseMinute(first), parseMinute(last)
		// "9-5pm" could start in the morning or the evening.
		if from < 0 || to < 0 || strings.HasSuffix(first, "m") != strings.HasSuffix(last, "m") {
			return fmt.Errorf("%.60q is not hours such as 22:00-07:00 or 9pm-7am", text)
		}
		spans = append(spans, span{from, to})
	}
	h.spans = spans
	return nil
}

// parseMinute returns the minute of the day, or -1.
func parseMinute(text string) int {
	if text == "24" || text == "24:00" {
		return 0
	}
	for _, layout := range []string{"15:04", "15", "3:04pm", "3pm"} {
		if clock, err := time.Parse(layout, text); err == nil {
			return clock.Hour()*60 + clock.Minute()
		}
	}
	return -1
}
