package launch_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/launch"
)

// By chance alone, 600 ports would never all differ.
func TestPoolsThatHaveNotStartedYetShareNoPort(t *testing.T) {
	seen := map[string]bool{}
	for range 300 {
		hosts, err := launch.LoopbackHosts("c1")
		if err != nil {
			t.Fatal(err)
		}
		for _, address := range []string{hosts[0].Address, hosts[0].Monitor} {
			if seen[address] {
				t.Fatalf("%s was given out twice", address)
			}
			seen[address] = true
		}
	}
}
