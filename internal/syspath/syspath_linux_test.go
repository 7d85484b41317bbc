package syspath

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestAPathNamesWhatTheSystemFinds(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("a/b/a", 0o700), os.Mkdir("b", 0o700), os.Symlink("a/b", "link"), os.Symlink("../b", "a/link")); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	folder := func() (path string) {
		for range random.IntN(4) {
			path += []string{"a/", "b/", "link/", "../", ".//"}[random.IntN(5)]
		}
		return path
	}
	for range 5000 {
		from, to := folder(), folder()+"."
		path := Beside(from+"job.toml", to)
		want, wantErr := os.Stat(from + to)
		got, err := os.Stat(path)
		if (err == nil) != (wantErr == nil) || err == nil && (!os.SameFile(got, want) || path != filepath.Clean(path)) {
			t.Fatalf("%q in %q gave %q: %v, where the system says %v", to, from, path, err, wantErr)
		}
	}
}
