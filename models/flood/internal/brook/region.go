package brook

import (
	"fmt"
	"path/filepath"
	"testing"
)

// WriteRegion is Write for a region with some keys, each of whose towns is this site. It returns the region file's path.
func (s Site) WriteRegion(t testing.TB, keys string, towns ...string) string {
	t.Helper()
	s["region.toml"] = RegionFile(keys, towns...)
	return filepath.Join(filepath.Dir(s.Write(t)), "region.toml")
}

// RegionFile returns the text of that file.
func RegionFile(keys string, towns ...string) string {
	for _, town := range towns {
		keys += fmt.Sprintf("\n[[town]]\nname = %q\nstudy = 'study.toml'\n", town)
	}
	return keys
}
