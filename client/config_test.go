package client

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestAConfigFileWithOnePinShowsGatewaysNoToken(t *testing.T) {
	pin, path := strings.Repeat("ab", 32), filepath.Join(t.TempDir(), "analyst.toml")
	for caPin, want := range map[string]string{pin: pin, "web-pki": ""} {
		if err := (Config{Gateways: []string{"g1:7400"}, CAPin: caPin, Token: "secret"}).Save(path); err != nil {
			t.Fatal(err)
		}
		if config, err := LoadConfig(path); err != nil || config.CoordinatorPin != want {
			t.Errorf("with the ca_pin %s, the tunnel's is %q: %v", caPin, config.CoordinatorPin, err)
		}
	}
}
