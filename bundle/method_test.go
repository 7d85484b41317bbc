package bundle_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
)

func TestAnUnknownCompressionIsNotCalledAnAlteration(t *testing.T) {
	const bzip2 = 12
	sound, err := zip.OpenReader("../docs/vectors/match/one-shard.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer sound.Close()
	var archive bytes.Buffer
	w, path := zip.NewWriter(&archive), filepath.Join(t.TempDir(), "repacked.zip")
	for _, file := range sound.File {
		file.Method = bzip2
		err = errors.Join(err, w.Copy(file))
	}
	if err := errors.Join(err, w.Close(), os.WriteFile(path, archive.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := bundle.Open(path, nil); err == nil || !strings.Contains(err.Error(), "neither stored nor deflated") {
		t.Errorf("got %v", err)
	}
}
