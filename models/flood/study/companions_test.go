package study

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestACompanionMayNotBeALinkToElsewhere(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{"secret": {}, "town/own.shp": {}, "store/shared.shp": {}, "store/shared.cpg": {}}); err != nil {
		t.Fatal(err)
	}
	for link, target := range map[string]string{"own.cpg": "secret", "shared.shp": "store/shared.shp", "shared.cpg": "store/shared.cpg"} {
		if err := os.Symlink(filepath.Join(root, target), filepath.Join(root, "town", link)); err != nil {
			t.Skip(err) // Windows may not allow it
		}
	}
	f := folder{locate: func(name string) string { return filepath.Join(root, "town", name) }}
	if _, _, err := f.companion("own.shp", ".cpg", rawFile.text); err == nil || !strings.Contains(err.Error(), "leads out of its folder") {
		t.Errorf("got %v", err)
	}
	if _, _, err := f.companion("shared.shp", ".cpg", rawFile.text); err != nil {
		t.Errorf("links to a whole Shapefile gave %v", err)
	}
}
