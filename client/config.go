package client

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// ConfigVariable is the environment variable that names the config file.
const ConfigVariable = "TIDEPOOL_CONFIG"

// Config says where a pool is, how to recognise it, and who is asking.
type Config struct {
	// Gateways are host:port addresses. Any one that answers will do.
	Gateways []string `toml:"gateways" json:"gateways"`
	// CAPin identifies the pool's certificate authority.
	CAPin string `toml:"ca_pin" json:"ca_pin"`
	// CoordinatorPin, if set, is the pool's own pin, and keeps every request from the gateways'
	// eyes. It differs from CAPin only behind a reverse proxy, so [LoadConfig] takes that in its absence.
	CoordinatorPin string `toml:"coordinator_pin,omitempty" json:"coordinator_pin,omitempty"`
	Token          string `toml:"token" json:"token"`
	// ReceiptPath is a file that keeps the last receipt between runs, if not
	// empty. [LoadConfig] puts it beside the config file.
	ReceiptPath string `toml:"-" json:"-"`

	// PermitPath is a file whose presence lets the next request found the pool, if no server knows of one.
	// It is deleted once the pool exists. `tidepool init` leaves it where [LoadConfig] looks, beside the config file.
	PermitPath string `toml:"-" json:"-"`

	// path is the file that it came from, if any.
	path string
}

// LoadConfig reads a config file, or the one that [ConfigVariable] names if path is empty.
func LoadConfig(path string) (Config, error) {
	if path == "" {
		path = os.Getenv(ConfigVariable)
	}
	if path == "" {
		return Config{}, errors.New("no pool is chosen: set " + ConfigVariable + " to the config file from your operator, or from `tidepool up`")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("reading the pool's config: %w", err)
	}
	config, err := parseConfig(text)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	config.CoordinatorPin = config.poolsPin()
	config.path, config.ReceiptPath, config.PermitPath = path, path+".receipt", path+".permit"
	return config, nil
}

// poolsPin is empty only behind a reverse proxy, if the config does not give it.
func (c Config) poolsPin() string {
	if c.CoordinatorPin == "" && pki.Pin(c.CAPin) != pki.WebPKI {
		return c.CAPin
	}
	return c.CoordinatorPin
}

func parseConfig(text []byte) (config Config, err error) {
	if err := tomltext.Decode(text, &config); err != nil {
		return Config{}, err
	}
	return config, config.validate()
}

func (c Config) validate() error {
	switch {
	case len(c.Gateways) == 0:
		return errors.New("gateways is missing")
	case c.CAPin == "":
		return errors.New("ca_pin is missing")
	case c.Token == "":
		return errors.New("token is missing")
	case !isWord(c.Token):
		return errors.New("token has a space or another character that no token has")
	}
	for _, gateway := range c.Gateways {
		if _, _, err := net.SplitHostPort(gateway); err != nil || strings.Contains(gateway, "/") {
			return fmt.Errorf("gateway %q is not of the form host:port", gateway)
		}
	}
	if pin := pki.Pin(c.CoordinatorPin); pin == pki.WebPKI || pin != "" && pin.Validate() != nil {
		return fmt.Errorf("coordinator_pin is %.80q, but must be the pool's pin of 64 hex digits", pin)
	}
	return pki.Pin(c.CAPin).Validate()
}

// movePin edits the config's file when the pool's keys have been replaced. One in a read-only folder works as it is.
func (c Config) movePin(from, to pki.Pin) {
	if text, err := os.ReadFile(c.path); err == nil && bytes.Contains(text, []byte(from)) {
		_ = atomicfile.Write(c.path, bytes.ReplaceAll(text, []byte(from), []byte(to)), 0o600)
	}
}

// Save writes the config to a file that only its owner can read.
func (c Config) Save(path string) error {
	return tomltext.WriteFile(path, c, 0o600)
}
