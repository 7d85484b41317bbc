package volunteer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"runtime"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// Settings are a volunteer's terms. The zero value suits a machine that has nothing else to do.
type Settings struct {
	Version     int   `toml:"version" json:"-"`
	Paused      bool  `toml:"paused" json:"paused"`
	Cores       int   `toml:"cores" json:"cores" comment:"Shards that run at once. 0 is one for each core."`
	Memory      Size  `toml:"memory" json:"memory" comment:"For all running shards together. 0 is half of the machine's."`
	Disk        Size  `toml:"disk" json:"disk" comment:"For kernels and inputs. 0 is 5 GiB."`
	Traffic     Size  `toml:"traffic,omitempty" json:"traffic" comment:"Sent and received in a day. 0 is 20 GiB at low priority, and otherwise no cap."`
	Hours       Hours `toml:"hours" json:"hours" comment:"Local times to work, such as \"22:00-07:00\". Empty is always."`
	MainsOnly   bool  `toml:"mains_only" json:"mains_only" comment:"Stop while on battery."`
	BusyPercent int   `toml:"busy_percent" json:"busy_percent" comment:"Step back while other programs use more of the processor. 0 is never."`
	LowPriority bool  `toml:"low_priority" json:"low_priority" comment:"Takes effect when the agent starts."`
	// NoUpdates keeps the signer of releases from running code here. It is off because the agent then misses
	// fixes to its sandbox. Turn it on where an administrator deploys each version. See journal/self-updates.md.
	NoUpdates bool  `toml:"no_updates,omitempty" json:"no_updates" comment:"Never look for a newer version."`
	Proxy     Proxy `toml:"proxy" json:"-" comment:"Tried before the system's, and before none."`
}

// Considerate returns the terms for a machine that somebody uses.
func Considerate() Settings {
	const ordinaryUse = 25 // percent: typing and reading stay below it, a call or a build does not
	return Settings{Cores: max(runtime.GOMAXPROCS(0)/2, 1), MainsOnly: true, BusyPercent: ordinaryUse, LowPriority: true}
}

// trafficBytes is zero for no cap. A machine that does not give way is a dedicated one, and has none unless it is set.
func (s Settings) trafficBytes() uint64 {
	if s.Traffic.bytes == 0 && s.LowPriority {
		return defaultTrafficBytes
	}
	return s.Traffic.bytes
}

// String says when and how much a machine works, to follow "It works".
func (s Settings) String() string {
	terms := []string{"on every core"}
	if s.Cores > 0 {
		terms[0] = "on " + english.Plural(s.Cores, "core", "")
	}
	for _, term := range []struct {
		applies bool
		text    string
	}{
		{s.Memory.bytes > 0, "in " + humanize.IBytes(s.Memory.bytes) + " of memory"},
		{s.Disk.bytes > 0, "with " + humanize.IBytes(s.Disk.bytes) + " of disk"},
		{s.trafficBytes() > 0, "with " + humanize.IBytes(s.trafficBytes()) + " of traffic a day"},
		{len(s.Hours.spans) > 0, "during " + s.Hours.String()},
		{s.LowPriority, "at low priority"},
		{s.MainsOnly, "never on battery"},
		{s.BusyPercent > 0, fmt.Sprintf("only while other programs use under %d%% of the processor", s.BusyPercent)},
		{s.NoUpdates, "with no updates"},
		{s.Paused, "but is paused now"},
	} {
		if term.applies {
			terms = append(terms, term.text)
		}
	}
	return strings.Join(terms, ", ")
}

func (s Settings) validate() error {
	switch {
	case s.Version > formatVersion:
		return errors.New("it is from a newer tidepool: upgrade this one")
	case s.Cores < 0:
		return fmt.Errorf("cores is %d, but must be 0 (all) or more", s.Cores)
	case s.BusyPercent < 0 || s.BusyPercent > 100:
		return fmt.Errorf("the busy percentage is %d, but must be from 0 (never step back) to 100", s.BusyPercent)
	}
	return nil
}

// errNoSettings makes an agent rest. Any terms that it guessed could be ones that its volunteer had refused.
var errNoSettings = errors.New("run tidepool agent set, to give your terms again")

// savedKeys are those that every release has saved, of which proxy is the last. A file that lacks one was cut short.
var savedKeys = []string{"paused", "cores", "memory", "disk", "hours", "mains_only", "busy_percent", "low_priority", "proxy"}

// settings returns the terms that were saved. With an error it returns [Considerate] ones, but for any that it could read.
func (h Home) settings() (Settings, error) {
	content, err := h.load(settingsFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return Considerate(), fmt.Errorf("%s is missing or empty: %w", h.path(settingsFile), errNoSettings)
	} else if err != nil {
		return Considerate(), err
	}
	settings, err := parseSettings(content)
	if err == nil {
		err = checkWhole(content)
	}
	if err == nil {
		return settings, nil
	}
	if settings = salvage(content); settings.Version > formatVersion {
		return settings, fmt.Errorf("%s: %w", h.path(settingsFile), settings.validate())
	}
	return settings, fmt.Errorf("%s: %w; mend it, or %w", h.path(settingsFile), err, errNoSettings)
}

func checkWhole(content []byte) error {
	var keys map[string]any
	if err := tomltext.Decode(content, &keys); err != nil {
		return err
	}
	for _, key := range savedKeys {
		if keys[key] == nil {
			return fmt.Errorf("it lacks the key %s", key)
		}
	}
	return nil
}

// salvage keeps each line of a broken file that is sound by itself.
func salvage(content []byte) Settings {
	settings := Considerate()
	for line := range bytes.Lines(content) {
		if next := settings; tomltext.Decode(line, &next) == nil && (next.validate() == nil || next.Version > formatVersion) {
			settings = next
		}
	}
	return settings
}

func parseSettings(content []byte) (s Settings, err error) {
	if err := tomltext.Decode(content, &s); err != nil {
		return s, err
	}
	return s, s.validate()
}

// ChangeSettings edits the terms. A running agent follows them within a second.
func (h Home) ChangeSettings(change func(*Settings) error) (Settings, error) {
	if err := h.checkJoined(); err != nil {
		return Settings{}, err
	}
	defer h.lockSettings()()
	settings, err := h.settings()
	if err == nil || errors.Is(err, errNoSettings) {
		err = change(&settings)
	}
	if err != nil {
		return Settings{}, err
	}
	return settings, h.saveSettings(settings)
}

// SetPaused changes only that. It refuses terms that are lost or broken, since nobody would see what it put in their place.
func (h Home) SetPaused(paused bool) (Settings, error) {
	return h.ChangeSettings(func(s *Settings) error {
		_, err := h.settings()
		s.Paused = paused
		return err
	})
}

func (h Home) saveSettings(settings Settings) error {
	settings.Version = formatVersion
	if err := settings.validate(); err != nil {
		return err
	}
	content, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return h.save(settingsFile, content)
}

// Size is a cap in bytes, written with a unit. Zero is the default cap.
type Size struct{ bytes uint64 }

// smallestSize catches a number whose unit was left out.
const smallestSize = 1 << 20

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) {
	const digits = 6 // enough that saving a cap does not move it
	if s.bytes == 0 {
		return []byte("0"), nil
	}
	number, unit, _ := strings.Cut(humanize.IBytesN(s.bytes, digits), " ")
	if strings.Contains(number, ".") {
		number = strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
	}
	return []byte(number + " " + unit), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || 0 < size && size < smallestSize || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%.40q is not a size such as 500MiB or 1.5GiB", text)
	}
	s.bytes = size
	return nil
}

// Proxy is the address of a web proxy or a PAC file, or none.
type Proxy struct{ url *url.URL }

// MarshalText implements [encoding.TextMarshaler].
func (p Proxy) MarshalText() ([]byte, error) {
	if p.url == nil {
		return nil, nil
	}
	return p.url.MarshalBinary()
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Proxy) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		p.url = nil
		return nil
	}
	address, err := url.Parse(string(text))
	if err != nil || address.Host == "" && address.Scheme != "pac+file" {
		return errors.New("the proxy is not an address such as http://proxy.example:3128") // the text may hold a password
	}
	p.url = address
	return nil
}
