package node

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

const (
	// OperatorFile is the first operator's client configuration, in a plan's folder.
	OperatorFile = "operator.toml"
	// DefaultData is where a packaged node keeps its data.
	DefaultData = "/var/lib/tidepool"

	planFile = "pool.toml"
	// monitorOffset is added to a node's port, so that nodes can share a host.
	monitorOffset = 10000
)

// A Host is a node's place in a [Plan].
type Host struct {
	Name string `toml:"name" json:"name"`
	// Address is the host:port that others dial.
	Address string `toml:"address" json:"address"`
	// Data and Monitor are empty for their defaults.
	Data    string `toml:"data,omitempty" json:"-"`
	Monitor string `toml:"monitor,omitempty" json:"-"`
}

// ParseHost reads NAME=HOST:PORT.
func ParseHost(text string) (Host, error) {
	name, address, ok := strings.Cut(text, "=")
	if !ok {
		return Host{}, fmt.Errorf("%.80q is not of the form NAME=HOST:PORT", text)
	}
	host := Host{Name: name, Address: address}
	return host, host.validate()
}

func (h Host) validate() error {
	_, _, err := splitAddress(h.Address)
	return cmp.Or(pki.CheckName(h.Name), err)
}

// listen stays on loopback unless the address asks for more. It then takes
// every interface, since a public name often leads to a router or a proxy.
func (h Host) listen() string {
	host, port, _ := splitAddress(h.Address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return h.Address
	}
	return ":" + strconv.Itoa(int(port))
}

func (h Host) monitor() string {
	_, port, _ := splitAddress(h.Address)
	number := int(port) + monitorOffset
	if number > math.MaxUint16 {
		number -= 2 * monitorOffset
	}
	return cmp.Or(h.Monitor, "127.0.0.1:"+strconv.Itoa(number))
}

// A Plan is a folder with a pool's secrets, and in it a folder for each host.
// A gateway that has a coordinator's name runs inside that coordinator.
type Plan struct {
	Format            int           `toml:"format"`
	OperatorTokenHash contract.Hash `toml:"operator_token_hash"`
	Coordinators      []Host        `toml:"coordinator"`
	Gateways          []Host        `toml:"gateway"`
	Keepers           []Host        `toml:"keeper,omitempty"`

	dir       string
	authority *pki.Authority
}

// NewPlan makes the secrets of a new pool and its hosts' folders in dir, which
// must be missing or empty. It leaves all of them or nothing.
func NewPlan(dir string, coordinators, gateways []Host) (*Plan, error) {
	if len(coordinators) == 0 || len(gateways) == 0 {
		return nil, errors.New("a pool needs a coordinator and a gateway")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		return nil, fmt.Errorf("%s is not empty, and may hold another pool's keys: choose a new folder", dir)
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return nil, err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), "."+filepath.Base(dir)+"-*")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(draft)

	token := rand.Text()
	p := &Plan{Format: fileFormat, OperatorTokenHash: contract.HashOf([]byte(token)), dir: draft}
	if p.authority, err = pki.NewAuthority(); err != nil {
		return nil, err
	}
	if err := p.add(coordinators, gateways, true); err != nil {
		return nil, err
	}
	if err := errors.Join(p.authority.Save(draft), p.ClientConfig(token).Save(filepath.Join(draft, OperatorFile)), leavePermit(draft)); err != nil {
		return nil, err
	}
	_ = os.Remove(dir) // if it is there, it is empty
	p.dir = dir
	return p, atomicfile.Rename(draft, dir)
}

// LoadPlan reads the folder that [NewPlan] made.
func LoadPlan(dir string) (p *Plan, err error) {
	p = &Plan{dir: dir}
	if err := tomltext.ReadFile(filepath.Join(dir, planFile), p); err != nil {
		return nil, err
	}
	if p.Format != fileFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads %d", filepath.Join(dir, planFile), p.Format, fileFormat)
	}
	p.authority, err = pki.LoadAuthority(dir)
	return p, err
}

// Folder returns the folder that is to be copied to the named host.
func (p *Plan) Folder(name string) string { return filepath.Join(p.dir, name) }

// ClientConfig returns a configuration that reaches the pool's gateways with token.
func (p *Plan) ClientConfig(token string) client.Config {
	pin := string(p.authority.Pin())
	config := client.Config{CAPin: pin, CoordinatorPin: pin, Token: token}
	for _, gateway := range p.Gateways {
		config.Gateways = append(config.Gateways, gateway.Address)
	}
	return config
}

// Add makes folders for hosts that are to join a pool that exists.
func (p *Plan) Add(coordinators, gateways []Host) error { return p.add(coordinators, gateways, false) }

// AddKeepers makes folders for keepers, which join the pool as soon as they run.
func (p *Plan) AddKeepers(keepers []Host) error {
	if err := p.checkNew(keepers, nil); err != nil {
		return err
	}
	p.Keepers = append(p.Keepers, keepers...)
	configs := map[string]*Config{}
	for _, host := range keepers {
		p.configOf(host, configs).Keeper = &KeeperConfig{Listen: host.listen(), Address: host.Address}
	}
	if err := p.saveCredentials(nil, nil, keepers); err != nil {
		return err
	}
	return p.save(configs)
}

func (p *Plan) add(coordinators, gateways []Host, founders bool) error {
	if err := p.checkNew(coordinators, gateways); err != nil {
		return err
	}
	bucket, older := p.bucket(), p.Coordinators
	p.Coordinators, p.Gateways = append(p.Coordinators, coordinators...), append(p.Gateways, gateways...)

	configs := map[string]*Config{}
	for _, host := range coordinators {
		p.configOf(host, configs).Coordinator = &CoordinatorConfig{Listen: host.listen(), Founder: founders, OperatorTokenHash: p.OperatorTokenHash, Bucket: bucket}
	}
	for _, host := range gateways {
		p.configOf(host, configs).Gateway = &GatewayConfig{Listen: host.listen()}
	}
	if err := p.saveCredentials(coordinators, gateways, nil); err != nil {
		return err
	}
	if len(coordinators) > 0 {
		if err := p.tellOfAdded(older); err != nil {
			return err
		}
	}
	return p.save(configs)
}

// save writes new hosts' settings, and then the plan that lists them.
func (p *Plan) save(configs map[string]*Config) error {
	for name, config := range configs {
		if err := tomltext.WriteFile(filepath.Join(p.Folder(name), ConfigFile), config, config.mode()); err != nil {
			return err
		}
	}
	return tomltext.WriteFile(filepath.Join(p.dir, planFile), p, 0o644)
}

// bucket returns the one that the newest coordinator's settings name, if any, so that the next has it too.
func (p *Plan) bucket() *objects.BucketConfig {
	for _, host := range slices.Backward(p.Coordinators) {
		if config, err := LoadConfig(p.Folder(host.Name)); err == nil && config.Coordinator != nil {
			return config.Coordinator.Bucket
		}
	}
	return nil
}

func (p *Plan) checkNew(coordinators, gateways []Host) error {
	old, added := slices.Concat(p.Coordinators, p.Gateways, p.Keepers), slices.Concat(coordinators, gateways)
	for _, hosts := range [][]Host{coordinators, gateways} {
		for i, host := range hosts {
			if err := host.validate(); err != nil {
				return err
			}
			if slices.ContainsFunc(slices.Concat(old, hosts[:i]), func(other Host) bool { return other.Name == host.Name }) {
				return fmt.Errorf("the name %s is taken", host.Name)
			}
		}
	}
	// An old host's address is free: a new one may be taking its place.
	for i, host := range added {
		if slices.ContainsFunc(added[:i], func(other Host) bool { return other.Address == host.Address }) {
			return fmt.Errorf("the address %s is given twice", host.Address)
		}
	}
	return nil
}

// configOf adds the host's settings to configs, unless it has another role already.
func (p *Plan) configOf(host Host, configs map[string]*Config) *Config {
	if configs[host.Name] == nil {
		configs[host.Name] = &Config{Format: fileFormat, Name: host.Name, Data: cmp.Or(host.Data, DefaultData), Monitor: host.monitor(), Coordinators: p.addresses()}
	}
	return configs[host.Name]
}

// addresses returns the coordinators', by name. One that has moved says so in its own settings.
func (p *Plan) addresses() map[string]string {
	addresses := map[string]string{}
	for _, coordinator := range p.Coordinators {
		addresses[coordinator.Name] = coordinator.Address
		if own, err := LoadConfig(p.Folder(coordinator.Name)); err == nil {
			addresses[coordinator.Name] = cmp.Or(own.Coordinators[coordinator.Name], coordinator.Address)
		}
	}
	return addresses
}

func (p *Plan) saveCredentials(coordinators, gateways, keepers []Host) (err error) {
	for _, host := range coordinators {
		err = errors.Join(err, os.MkdirAll(p.Folder(host.Name), 0o700), p.authority.Save(p.Folder(host.Name)))
	}
	for _, host := range gateways {
		err = errors.Join(err, p.saveIdentity(pki.Gateway, host))
	}
	for _, host := range keepers {
		err = errors.Join(err, p.saveIdentity(pki.Keeper, host))
	}
	return err
}

func (p *Plan) saveIdentity(role pki.Role, host Host) error {
	hostName, _, _ := splitAddress(host.Address)
	identity, err := p.authority.NewIdentity(role, host.Name, hostName)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(p.Folder(host.Name), 0o700), identity.Save(p.Folder(host.Name)))
}
