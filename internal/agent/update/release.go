// Package update fetches, checks and keeps newer versions of this program.
//
// Trust rests on the release keys that were built into the program, and on nothing else:
// neither the pool nor the server of releases has a say. A [Release] is signed as a note
// (c2sp.org/signed-note), and gives each program's hash. Only a version newer than the
// running one is taken, so an old release with a known flaw cannot be played again.
package update

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/mod/semver"
	"golang.org/x/mod/sumdb/note"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

const (
	// ReleaseFile is the signed release, on the server and beside each kept program.
	ReleaseFile     = "release.txt"
	releaseFormat   = "tidepool/1/release"
	maxReleaseBytes = 64 << 10
)

// The linker sets these, with -X. Keys are separated by commas.
var source, keys, interval string

// A Channel is where releases come from.
type Channel struct {
	// URL is that of a folder on any web server.
	URL string
	// Keys may each sign a release.
	Keys []string
	// LauncherKeys are those of the installed program, if that started this one. One of them must sign too,
	// or it would refuse the release, and this program would fetch it and stop for it again every hour.
	LauncherKeys []string
	// Interval is the mean time between two looks.
	Interval time.Duration
}

// Built returns this build's channel, unless it has none.
func Built() (_ Channel, ok bool) {
	every, err := time.ParseDuration(interval)
	if err != nil || every <= 0 {
		every = time.Hour
	}
	return Channel{URL: strings.TrimSuffix(source, "/"), Keys: strings.Split(keys, ","), Interval: every}, source != "" && keys != ""
}

// A Release is one version of the program, for each system.
type Release struct {
	Format  string `json:"format"`
	Version string `json:"version"`
	// Percent of the machines take it. Signing it again with more is the next stage.
	Percent int `json:"percent"`
	// Programs are by platform, such as "windows_amd64".
	Programs map[string]Program `json:"programs"`
}

// A Program is served gzipped. Its size and hash are those of the plain file.
type Program struct {
	Bytes int64         `json:"bytes"`
	Hash  contract.Hash `json:"sha256"`
}

func (r Release) fileName(platform string) string {
	return "tidepool_" + r.Version + "_" + platform + ".gz"
}

func (r Release) validate() error {
	switch {
	case r.Format != releaseFormat:
		return fmt.Errorf("its format is %.40q, and this program knows only %s", r.Format, releaseFormat)
	case !semver.IsValid(r.Version):
		return fmt.Errorf("its version is %.40q, but must be one such as v1.2.3", r.Version)
	case r.Percent < 0 || r.Percent > 100:
		return fmt.Errorf("it is for %d%% of the machines", r.Percent)
	}
	return nil
}

// includes keeps a machine's place through one release's stages, and draws it again for the next.
func (r Release) includes(machine []byte) bool {
	draw := contract.HashOf(fmt.Appendf(nil, "%s %x", r.Version, machine))
	return int(binary.BigEndian.Uint64(draw[:])%100) < r.Percent
}

func openSigned(signed []byte, keys []string) (*note.Note, error) {
	var verifiers []note.Verifier
	for _, key := range keys {
		verifier, err := note.NewVerifier(key)
		if err != nil {
			return nil, fmt.Errorf("that key is unusable: %w", err)
		}
		verifiers = append(verifiers, verifier)
	}
	return note.Open(signed, note.VerifierList(verifiers...))
}

func (c Channel) open(signed []byte) (r Release, err error) {
	opened, err := openSigned(signed, c.Keys)
	if err != nil {
		return r, fmt.Errorf("the release is not signed by this build's release key: %w", err)
	}
	if len(c.LauncherKeys) > 0 {
		if _, err := openSigned(signed, c.LauncherKeys); err != nil {
			return r, fmt.Errorf("the release is not signed by the installed program's release key, so it must be installed by hand: %w", err)
		}
	}
	if err = json.Unmarshal([]byte(opened.Text), &r); err == nil {
		err = r.validate()
	}
	if err != nil {
		return Release{}, fmt.Errorf("the release is unusable: %w", err)
	}
	return r, nil
}

// copyChecked fails unless what it has copied is the program. It reads no more than that should have.
func (p Program) copyChecked(to io.Writer, from io.Reader) error {
	hash, err := contract.CopyHashed(to, io.LimitReader(from, p.Bytes+1))
	if err == nil && hash != p.Hash {
		return errors.New("the program is not the one that was signed")
	}
	return err
}

// Publish writes into dir what a channel serves. programs are by platform, and each secret key signs.
func Publish(dir, version string, percent int, programs map[string][]byte, secretKeys ...string) error {
	r := Release{releaseFormat, version, percent, map[string]Program{}}
	err := r.validate()
	signers := make([]note.Signer, len(secretKeys))
	for i := 0; i < len(signers) && err == nil; i++ {
		signers[i], err = note.NewSigner(strings.TrimSpace(secretKeys[i]))
	}
	if err != nil {
		return fmt.Errorf("cannot sign the release: %w", err)
	}
	for platform, program := range programs {
		r.Programs[platform] = Program{int64(len(program)), contract.HashOf(program)}
		_, err := atomicfile.Stream(filepath.Join(dir, r.fileName(platform)), 0o644, func(w io.Writer) error {
			zipper, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // a valid level
			_, err := zipper.Write(program)
			return errors.Join(err, zipper.Close())
		})
		if err != nil {
			return err
		}
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	signed, err := note.Sign(&note.Note{Text: string(text) + "\n"}, signers...)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dir, ReleaseFile), signed, 0o644) // last, so that it names no missing file
}
