package volunteer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// Settings are a volunteer's terms. The zero value suits a machine that has nothing else to do.
type Settings struct {
	Version int `toml:"version" json:"-"`
	terms.Terms
	LowPriority bool `toml:"low_priority" json:"low_priority" comment:"Takes effect when the agent starts."`
	// NoUpdates keeps the signer of releases from running code here. It is off because the agent then misses
	// fixes to its sandbox. Turn it on where an administrator deploys each version. See journal/self-updates.md.
	NoUpdates bool  `toml:"no_updates,omitempty" json:"no_updates" comment:"Never look for a newer version."`
	Proxy     Proxy `toml:"proxy" json:"-" comment:"Tried before the system's, and before none."`
}

// Considerate returns the terms for a machine that somebody uses.
func Considerate() Settings {
	const ordinaryUse = 25 // percent: typing and reading stay below it, a call or a build does not
	return Settings{Terms: terms.Terms{Cores: max(runtime.GOMAXPROCS(0)/2, 1), MainsOnly: true, BusyPercent: ordinaryUse}, LowPriority: true}
}

// trafficBytes is zero for no cap. A machine that does not give way is a dedicated one, and has none unless it is set.
func (s Settings) trafficBytes() uint64 {
	if s.Traffic.Bytes == 0 && s.LowPriority {
		return defaultTrafficBytes
	}
	return s.Traffic.Bytes
}

// String says when and how much a machine works, to follow "It works".
func (s Settings) String() string {
	var phrases []string
	if s.Cores == 0 {
		phrases = append(phrases, "on every core")
	}
	if s.LowPriority {
		phrases = append(phrases, "at low priority")
	}
	if s.NoUpdates {
		phrases = append(phrases, "with no updates")
	}
	s.Traffic.Bytes = s.trafficBytes()
	return strings.Join(slices.Insert(s.Phrases(localTime()), min(s.Cores, 1), phrases...), ", ")
}

func (s Settings) validate() error {
	if s.Version > formatVersion {
		return errors.New("it is from a newer tidepool: upgrade this one")
	}
	return s.Validate()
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

// Pause stops the work until a time, or until [Home.Resume] if that is zero.
func (h Home) Pause(until time.Time) (Settings, error) {
	return h.changePause(func(t *terms.Terms) { t.Pause(until) })
}

// Resume ends a pause.
func (h Home) Resume() (Settings, error) { return h.changePause((*terms.Terms).Resume) }

// changePause refuses terms that are lost or broken, since nobody would see what it put in their place.
func (h Home) changePause(change func(*terms.Terms)) (Settings, error) {
	return h.ChangeSettings(func(s *Settings) error {
		_, err := h.settings()
		change(&s.Terms)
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
