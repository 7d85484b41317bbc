package volunteer

import (
	"os"
	"os/exec"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// inNamespace runs a script of testdata as root, with mounts of its own.
func inNamespace(v village, script string, args ...string) {
	if os.Geteuid() != 0 || exec.Command("unshare", "--mount", "true").Run() != nil {
		v.Skip("this needs root, and a mount namespace")
	}
	command := exec.Command("unshare", append([]string{"--mount", "bash", "testdata/" + script, pooltest.Program(v, "tidepool"), v.TempDir()}, args...)...)
	if output, err := command.CombinedOutput(); err != nil {
		v.Fatalf("%v:\n%s", err, output)
	}
}

func TestRootsServiceHasAnAccountOfItsOwnAndStillObeysRoot(t *testing.T) {
	tier.Long(t)
	v := newVillage(t, 0)
	inNamespace(v, "service.sh", v.invite("ann").Word)
}
