package api_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// These tests play the thief of a backup or a data folder.

func readTree(t *testing.T, dir, pattern string) (files [][]byte) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if wanted, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && wanted && entry.Type().IsRegular() {
			files = append(files, must(os.ReadFile(path)))
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("%s has no %s: %v", dir, pattern, err)
	}
	return files
}

func TestNeitherABackupNorADataFolderHoldsAKeyATokenOrAnInvitation(t *testing.T) {
	p := startPool(t, smallPool(0))
	secrets := [][]byte{[]byte(p.addAccount("hydrology").Config().Token), must(pki.ParseInvite(p.operator.run("invite", "create", "eve"))).Secret}
	for _, file := range readTree(t, filepath.Join(p.Dir, launch.ConfigDir), "*.key") {
		block, _ := pem.Decode(file)
		secrets = append(secrets, file)
		switch key := must(x509.ParsePKCS8PrivateKey(block.Bytes)).(type) {
		case ed25519.PrivateKey:
			secrets = append(secrets, key.Seed())
		default:
			secrets = append(secrets, must(key.(*ecdsa.PrivateKey).Bytes()))
		}
	}
	backups := t.TempDir()
	p.operator.run("backup", filepath.Join(backups, "backup"))
	p.Stop()
	for _, dir := range []string{backups, p.Nodes[0].Data} {
		stolen := bytes.Join(readTree(t, dir, "*"), nil)
		if !bytes.Contains(stolen, []byte("hydrology")) {
			t.Errorf("the search of %s did not reach the account's record", dir)
		}
		for i, secret := range secrets {
			if bytes.Contains(stolen, secret) {
				t.Errorf("%s has secret %d", dir, i)
			}
		}
	}
}

func TestANewEpochEndsEverySessionThatTheOldSecretMade(t *testing.T) {
	p := startPool(t, smallPool(0))
	cookie := p.analyst.cookie()
	ask := func() int {
		return p.analyst.send(http.MethodGet, "/me", "", "Authorization", "", "Cookie", cookie).StatusCode
	}
	before := ask()
	p.operator.run("pool", "new-epoch")
	var after int
	pooltest.Eventually(t, "the gateway has a link again", func() bool { // a new epoch ends them all
		after = ask()
		return after != http.StatusBadGateway && after != http.StatusServiceUnavailable
	})
	if before != http.StatusOK || after != http.StatusUnauthorized {
		t.Errorf("the cookie got %d, and then %d", before, after)
	}
	if cookie = p.analyst.cookie(); ask() != http.StatusOK {
		t.Error("a new session is refused too")
	}
}
