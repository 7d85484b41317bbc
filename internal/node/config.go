// Package node sets up and runs the servers of a pool.
//
// A [Plan] makes a folder for each host, with its [Config] and credentials.
// [Run] serves what such a folder describes. All that a node needs to take its
// place again is in that folder, so its data folder may be lost at any time.
package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

const (
	// ConfigFile is the name of a node's settings, beside its credentials.
	ConfigFile = "node.toml"
	// fileFormat is the version of a Config and of a Plan on disk.
	fileFormat = 1
)

// Config is one host's settings. It has a coordinator, a gateway or both, or else a keeper.
type Config struct {
	Format  int    `toml:"format"`
	Name    string `toml:"name"`
	Data    string `toml:"data" comment:"The data folder. A relative path starts from this file."`
	Monitor string `toml:"monitor" comment:"Serves /metrics, /healthz and /readyz in plain HTTP, to anyone. Empty turns it off."`
	// Drill is refused. In release 0.5.0 it set a copy apart from the pool whose keys it had.
	Drill bool `toml:"drill,omitempty"`

	Coordinators map[string]string  `toml:"coordinators" comment:"Where to look for the pool. It tells of later changes by itself."`
	Coordinator  *CoordinatorConfig `toml:"coordinator,omitempty"`
	Gateway      *GatewayConfig     `toml:"gateway,omitempty"`
	Keeper       *KeeperConfig      `toml:"keeper,omitempty"`

	// dir holds the file and the credentials.
	dir string
}

// CoordinatorConfig is the part of a [Config] that only coordinators have.
type CoordinatorConfig struct {
	Listen            string        `toml:"listen"`
	Founder           bool          `toml:"founder" comment:"Founders start the pool, at the operator's first command. Others only ever join it."`
	OperatorTokenHash contract.Hash `toml:"operator_token_hash" comment:"The first operator's token in a new pool."`
	// LogMiB is how much applied log it keeps, so that a short absence needs no snapshot. Zero is 128.
	LogMiB int `toml:"log_mib,omitempty"`
	// Bucket is the same on every coordinator. It holds more than their disks can, but is off because the pool
	// then depends on it. Set it when inputs and results outgrow the disks. See journal/large-values.md.
	Bucket *objects.BucketConfig `toml:"bucket,omitempty"`
}

// GatewayConfig is the part of a [Config] that only gateways have.
type GatewayConfig struct {
	Listen    string `toml:"listen"`
	MaxAgents int    `toml:"max_agents" comment:"Zero is 50,000, or fewer if the process may not open that many files."`
	CacheMiB  int64  `toml:"cache_mib" comment:"Disk for kernels and inputs. Zero is 16 GiB."`
}

// KeeperConfig is the part of a [Config] that only added keepers have.
type KeeperConfig struct {
	Listen  string `toml:"listen"`
	Address string `toml:"address" comment:"Where coordinators and gateways reach it."`
}

// LoadConfig reads the settings in a node's folder.
func LoadConfig(dir string) (*Config, error) {
	path := filepath.Join(dir, ConfigFile)
	config := &Config{dir: dir}
	err := tomltext.ReadFile(path, config)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: give --config a node's folder from `tidepool init`", dir, ConfigFile)
	}
	if err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(config.Data) {
		config.Data = filepath.Join(dir, config.Data)
	}
	return config, nil
}

func (c *Config) validate() error {
	switch {
	case c.Format != fileFormat:
		return fmt.Errorf("format is %d, and this program reads %d", c.Format, fileFormat)
	case c.Drill:
		return errors.New("`drill = true` no longer sets a copy apart from its pool. Delete this folder and its data, and restore the backup under new keys from `tidepool init`")
	case c.Data == "":
		return errors.New("data is missing")
	case len(c.Coordinators) == 0:
		return errors.New("[coordinators] is missing")
	case c.Coordinator != nil && c.Coordinators[c.Name] == "":
		return fmt.Errorf("[coordinators] lacks this one, %s", c.Name)
	// Listening on "" would open a random port on every interface.
	case c.Coordinator != nil && c.Coordinator.Listen == "", c.Gateway != nil && c.Gateway.Listen == "", c.Keeper != nil && c.Keeper.Listen == "":
		return errors.New("listen is missing")
	case c.Gateway != nil && (c.Gateway.MaxAgents < 0 || c.Gateway.CacheMiB < 0):
		return errors.New("max_agents and cache_mib cannot be negative")
	}
	if c.Keeper != nil {
		if _, _, err := splitAddress(c.Keeper.Address); err != nil {
			return err
		}
	}
	for name, address := range c.Coordinators {
		if err := (Host{Name: name, Address: address}).validate(); err != nil {
			return err
		}
	}
	return pki.CheckName(c.Name)
}

// mode keeps a bucket's secret key to the file's owner.
func (c *Config) mode() os.FileMode {
	if c.Coordinator != nil && c.Coordinator.Bucket != nil {
		return 0o600
	}
	return 0o644
}

func splitAddress(address string) (host string, port uint16, err error) {
	host, portText, err := net.SplitHostPort(address)
	number, badPort := strconv.ParseUint(portText, 10, 16)
	if err != nil || badPort != nil || host == "" || number == 0 {
		return "", 0, fmt.Errorf("the address %.80q is not of the form host:port", address)
	}
	return host, uint16(number), nil
}
