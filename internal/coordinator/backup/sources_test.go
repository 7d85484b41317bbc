package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestReadingABackupsObjectsDoesNotCutTheReadingOfItsLedgerShort(t *testing.T) {
	const end = "the last record"
	path := filepath.Join(t.TempDir(), "large.backup")
	small, err := os.ReadFile("../../node/testdata/0.6.0.backup")
	if err = errors.Join(err, os.WriteFile(path, slices.Concat(small, make([]byte, 2*headBytes), []byte(end)), 0o600)); err != nil {
		t.Fatal(err)
	}
	s, err := openSource(replica.Config{}, path)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	ledgersReading := s.rest
	_ = s.eachObject(t.Context(), func(objects.Name) bool { return false }, nil)
	if rest, _ := io.ReadAll(ledgersReading); !bytes.HasSuffix(rest, append(make([]byte, 2*headBytes), end...)) {
		t.Errorf("it ends after %d bytes", len(rest))
	}
}
