package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestWhatIsLeftOfAFinishedStepDoesNotSkipTheCheck(t *testing.T) {
	dir, asked := t.TempDir(), errors.New("the pool was asked")
	_, unplanned := NewPlan(dir, hosts(t, "c1=localhost:7401"), hosts(t, "g1=localhost:7400"))
	_, err := ChangeKeys(dir, (*pki.Authority).Replace)
	if err := errors.Join(unplanned, err, os.Mkdir(filepath.Join(dir, nextKeysDir), 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := CheckKeysArrived(dir, func() (client.NodeKeysList, error) { return client.NodeKeysList{}, asked }); !errors.Is(err, asked) {
		t.Errorf("the check ended with %v", err)
	}
}
