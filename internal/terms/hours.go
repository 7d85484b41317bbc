package terms

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Hours are the spans of the local week in which a machine works. None means always.
type Hours struct{ spans []span }

// A span runs from one minute of a day up to another, maybe past midnight. If the two are the same, it lasts 24 hours.
type span struct {
	from, to int
	// It begins on each of so many days from firstDay on, or on every day if that is zero.
	firstDay time.Weekday
	days     int
}

const week = 7

func (s span) beginsOn(day time.Weekday) bool {
	return s.days == 0 || int(day+week-s.firstDay)%week < s.days
}

// Always reports whether no hour is left out by a span.
func (h Hours) Always() bool { return len(h.spans) == 0 }

// Include reports whether the clock shows a working hour.
func (h Hours) Include(now time.Time) bool {
	minute, today := now.Hour()*60+now.Minute(), now.Weekday()
	return h.Always() || slices.ContainsFunc(h.spans, func(s span) bool {
		if s.from < s.to {
			return s.beginsOn(today) && s.from <= minute && minute < s.to
		}
		return s.beginsOn(today) && s.from <= minute || s.beginsOn((today+week-1)%week) && minute < s.to
	})
}

func (s span) String() string {
	times := fmt.Sprintf("%02d:%02d-%02d:%02d", s.from/60, s.from%60, s.to/60, s.to%60)
	if s.days == 0 {
		return times
	}
	days := s.firstDay.String()[:3]
	if s.days > 1 {
		days += "-" + ((s.firstDay + time.Weekday(s.days-1)) % week).String()[:3]
	}
	if s.from == 0 && s.to == 0 {
		return days + " all day"
	}
	return days + " " + times
}

func (h Hours) String() string {
	var spans []string
	for _, s := range h.spans {
		spans = append(spans, s.String())
	}
	return strings.Join(spans, ",")
}

// MarshalText implements [encoding.TextMarshaler].
func (h Hours) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

var (
	plainHours = strings.NewReplacer("–", "-", "to", "-", ".", ":", "always", "0-24", "allday", "0-24",
		"weekdays", "mon-fri", "weekends", "sat-sun", "weekend", "sat-sun", "daily", "mon-sun")
	daysAndTimes = regexp.MustCompile(`^(?:([a-z]+)(?:-([a-z]+))?:?)?(.*)$`)
)

// UnmarshalText reads spans such as "22:00-07:00", "12-13, 18-8", "9pm to 7am" or "Mon-Fri 18-8, Sat-Sun".
func (h *Hours) UnmarshalText(text []byte) error {
	plain := strings.Join(strings.Fields(strings.ToLower(string(text))), "")
	if plain == "" || plain == "always" {
		h.spans = nil
		return nil
	}
	plain = plainHours.Replace(plain)
	errNoHours := fmt.Errorf("%.60q is not hours such as 22:00-07:00, 9pm-7am or \"Mon-Fri 18-8, Sat-Sun\"", text)
	var spans []span
	var hadBareDays bool
	for part := range strings.FieldsFuncSeq(plain, func(r rune) bool { return r == ',' || r == ';' }) {
		words := daysAndTimes.FindStringSubmatch(part)
		s, ok := parseSpan(words[1], words[2], words[3])
		if !ok {
			return errNoHours
		}
		if s.days > 0 && strings.HasPrefix(words[3], "24") {
			return fmt.Errorf("%.60q can be read in two ways: write the midnight that begins a day as 0", text)
		}
		// "Mon, Wed 9-17" may mean all of Monday or not, and "Mon 9-12, 13-17" each afternoon or only Monday's.
		if hadBareDays && words[3] != "" || len(spans) > 0 && (spans[0].days == 0) != (s.days == 0) {
			return fmt.Errorf("%.60q can be read in two ways: give each part its days and its times, as in \"Sat-Sun all day, Mon-Fri 18-8\"", text)
		}
		spans, hadBareDays = append(spans, s), hadBareDays || words[3] == ""
	}
	if len(spans) == 0 {
		return errNoHours
	}
	h.spans = spans
	return nil
}

func parseSpan(firstDay, lastDay, times string) (s span, ok bool) {
	if firstDay != "" {
		first, last := parseDay(firstDay), parseDay(firstDay)
		if lastDay != "" {
			last = parseDay(lastDay)
		}
		s.firstDay, s.days = first, int(last+week-first)%week+1
		if first < 0 || last < 0 || times == "" {
			return s, first >= 0 && last >= 0
		}
	}
	from, to, _ := strings.Cut(times, "-")
	s.from, s.to = parseMinute(from), parseMinute(to)
	// "9-5pm" could start in the morning or the evening.
	return s, s.from >= 0 && s.to >= 0 && strings.HasSuffix(from, "m") == strings.HasSuffix(to, "m")
}

// parseDay takes a day's name, or at least two letters of it. It returns -1 for any other text.
func parseDay(text string) time.Weekday {
	for day := range time.Weekday(week) {
		if len(text) >= 2 && strings.HasPrefix(strings.ToLower(day.String())+"s", text) {
			return day
		}
	}
	return -1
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
