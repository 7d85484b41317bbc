package proof

import (
	"archive/zip"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
)

func TestAStudysArchiveHasOnlyOneReading(t *testing.T) {
	parts := exporttest.Entries{{FileHeader: zip.FileHeader{Name: manifestPart}}}.With("report.html", []byte("true"))
	for trick, file := range parts.Ambiguous() {
		a, err := openArchive(saved(t, file))
		if (err != nil) != (trick != "") {
			t.Errorf("with %q: %v", trick, err)
		}
		if err == nil {
			a.Close()
		}
	}
}
