// Package terms says when a machine may work, and with how much. Its user sets
// terms, and so may its office. The machine then keeps both.
package terms

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Terms are limits, of which the zero value sets none. Release 0.7.0 refuses a
// file with a key that it does not know, so the newer ones are saved only if they are set.
type Terms struct {
	Paused bool `toml:"paused" json:"paused"`
	// PausedUntil is a pause that ends by itself.
	PausedUntil *time.Time `toml:"paused_until,omitempty" json:"paused_until,omitempty"`
	Cores       int        `toml:"cores" json:"cores" comment:"Shards that run at once. 0 is one for each core."`
	Memory      Size       `toml:"memory" json:"memory" comment:"For all running shards together. 0 is half of the machine's."`
	Disk        Size       `toml:"disk" json:"disk" comment:"For kernels and inputs. 0 is 5 GiB."`
	Traffic     Size       `toml:"traffic,omitempty" json:"traffic" comment:"Sent and received in a day. 0 is 20 GiB at low priority, and otherwise no cap."`
	Rate        Rate       `toml:"rate,omitempty" json:"rate" comment:"Sent and received in a second. 0 is no cap."`
	Hours       Hours      `toml:"hours" json:"hours" comment:"Local times to work, such as \"22:00-07:00\". Empty is always."`
	MainsOnly   bool       `toml:"mains_only" json:"mains_only" comment:"Stop while on battery."`
	BusyPercent int        `toml:"busy_percent" json:"busy_percent" comment:"Step back while other programs use more of the processor. 0 is never."`
	IdleMinutes int        `toml:"idle_minutes,omitempty" json:"idle_minutes" comment:"Work only once nobody has used the machine for so long. 0 is at any time."`
}

const mostIdleMinutes = 7 * 24 * 60

// Validate checks what parsing does not.
func (t Terms) Validate() error {
	switch {
	case t.Cores < 0:
		return fmt.Errorf("cores is %d, but must be 0 (all) or more", t.Cores)
	case t.BusyPercent < 0 || t.BusyPercent > 100:
		return fmt.Errorf("the busy percentage is %d, but must be from 0 (never step back) to 100", t.BusyPercent)
	case t.IdleMinutes < 0 || t.IdleMinutes > mostIdleMinutes:
		return fmt.Errorf("the idle time is %d minutes, but must be from 0 (work at any time) to %d", t.IdleMinutes, mostIdleMinutes)
	}
	return nil
}

// Pause lasts until a time, or until [Terms.Resume] if that is zero. It replaces any earlier one.
func (t *Terms) Pause(until time.Time) {
	if t.Paused, t.PausedUntil = until.IsZero(), nil; !t.Paused {
		t.PausedUntil = new(until.UTC().Truncate(time.Second))
	}
}

// Resume ends either kind of pause.
func (t *Terms) Resume() { t.Paused, t.PausedUntil = false, nil }

// PauseEnd says, on the clock that shows now, when a pause will end by itself. It is empty if there is no such pause.
func (t Terms) PauseEnd(now time.Time) string {
	if t.PausedUntil == nil || !now.Before(*t.PausedUntil) {
		return ""
	}
	return t.PausedUntil.In(now.Location()).Format("Mon 2 Jan 15:04")
}

// Phrases say when and how much a machine works, each to follow "It works".
func (t Terms) Phrases(now time.Time) (phrases []string) {
	rate, _ := t.Rate.MarshalText()
	for _, term := range []struct {
		applies bool
		text    string
	}{
		{t.Cores > 0, "on " + english.Plural(t.Cores, "core", "")},
		{t.Memory.Bytes > 0, "in " + humanize.IBytes(t.Memory.Bytes) + " of memory"},
		{t.Disk.Bytes > 0, "with " + humanize.IBytes(t.Disk.Bytes) + " of disk"},
		{t.Traffic.Bytes > 0, "with " + humanize.IBytes(t.Traffic.Bytes) + " of traffic a day"},
		{t.Rate.Bytes > 0, "at up to " + string(rate)},
		{!t.Hours.Always(), "during " + t.Hours.String()},
		{t.MainsOnly, "never on battery"},
		{t.BusyPercent > 0, fmt.Sprintf("only while other programs use under %d%% of the processor", t.BusyPercent)},
		{t.IdleMinutes > 0, "only after " + english.Plural(t.IdleMinutes, "idle minute", "")},
		{t.Paused, "but is paused now"},
		{t.PauseEnd(now) != "", "but is paused until " + t.PauseEnd(now)},
	} {
		if term.applies {
			phrases = append(phrases, term.text)
		}
	}
	return phrases
}
