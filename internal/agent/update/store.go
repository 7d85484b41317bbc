package update

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/mod/semver"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// Platform names this system in a release.
const Platform = runtime.GOOS + "_" + runtime.GOARCH

const (
	provenFile   = "proven"
	rejectedFile = "rejected"
	// rejectionLasts gives a version another chance, since the fault may have been the machine's or the network's.
	rejectionLasts = 24 * time.Hour
)

// A Store keeps each version in a folder of its own, and never touches the installed program.
// So a service needs no right to change that, and there is always a version to go back to.
type Store struct {
	Channel
	Dir string
	// Running is this program's version.
	Running string
}

func (s Store) path(version, name string) string { return filepath.Join(s.Dir, version, name) }

// Program returns the path of a kept version.
func (s Store) Program(version string) string {
	if runtime.GOOS == "windows" {
		return s.path(version, "tidepool.exe")
	}
	return s.path(version, "tidepool")
}

// versions returns the newest first.
func (s Store) versions() (versions []string) {
	entries, _ := os.ReadDir(s.Dir) // there may never have been an update
	for _, entry := range entries {
		if semver.IsValid(entry.Name()) {
			versions = append(versions, entry.Name())
		}
	}
	semver.Sort(versions)
	slices.Reverse(versions)
	return versions
}

// Newest returns the version to run in this one's place, if any. It checks the signature and the hash again.
func (s Store) Newest() (version string, ok bool) {
	for _, version := range s.versions() {
		if semver.Compare(version, s.Running) > 0 && s.Rejection(version) == "" && s.isSound(version) {
			return version, true
		}
	}
	return "", false
}

func (s Store) isSound(version string) bool {
	signed, _ := os.ReadFile(s.path(version, ReleaseFile)) // a missing one has no signature
	release, err := s.open(signed)
	if err != nil || release.Version != version {
		return false
	}
	program, err := os.Open(s.Program(version))
	if err != nil {
		return false
	}
	defer program.Close()
	return release.Programs[Platform].copyChecked(io.Discard, program) == nil
}

// Prove records that the running version has worked. Of the older ones, it keeps only the last that did.
func (s Store) Prove() {
	if s.Proven(s.Running) || os.WriteFile(s.path(s.Running, provenFile), nil, 0o600) != nil {
		return
	}
	kept := false
	for _, version := range s.versions() {
		switch {
		case semver.Compare(version, s.Running) >= 0:
		case !kept && s.Proven(version):
			kept = true
		default:
			_ = os.RemoveAll(s.path(version, "")) // or the next update will
		}
	}
}

// Proven reports whether a version has ever worked here.
func (s Store) Proven(version string) bool {
	_, err := os.Stat(s.path(version, provenFile))
	return err == nil
}

// Reject deletes a version's program, which makes room to say why, and keeps it away for a day.
func (s Store) Reject(version string, why error) error {
	_, _, _ = os.Remove(s.Program(version)), os.Remove(s.path(version, ReleaseFile)), os.Remove(s.path(version, provenFile))
	return os.WriteFile(s.path(version, rejectedFile), fmt.Appendf(nil, "version %s is set aside for a day: %v", version, why), 0o600)
}

// Rejection says why a version is not used, if it is not.
func (s Store) Rejection(version string) string {
	if info, err := os.Stat(s.path(version, rejectedFile)); err != nil || time.Since(info.ModTime()).Abs() > rejectionLasts {
		return ""
	}
	why, _ := os.ReadFile(s.path(version, rejectedFile))
	return string(why)
}

// Fetch looks for a newer release that is meant for this machine. It keeps it if it passes test, and returns its version.
func (s Store) Fetch(ctx context.Context, client *http.Client, machine []byte, test func(program, version string) error) (version string, err error) {
	var signed []byte
	err = get(ctx, client, s.URL+"/"+ReleaseFile, func(body io.Reader) (err error) {
		signed, err = io.ReadAll(io.LimitReader(body, maxReleaseBytes))
		return err
	})
	if err != nil {
		return "", err
	}
	release, err := s.open(signed)
	version = release.Version
	switch _, built := release.Programs[Platform]; {
	case err != nil || !built || semver.Compare(version, s.Running) <= 0 || !release.includes(machine):
		return "", err
	case s.Rejection(version) != "":
		return "", errors.New(s.Rejection(version))
	}
	if err := s.download(ctx, client, release); err != nil {
		return "", fmt.Errorf("fetching version %s: %w", version, err)
	}
	if err := test(s.Program(version), version); ctx.Err() != nil {
		return "", ctx.Err()
	} else if err != nil {
		_ = s.Reject(version, err) // with no release beside it, it is never run
		return "", fmt.Errorf("version %s is set aside for a day: %w", version, err)
	}
	return version, atomicfile.Write(s.path(version, ReleaseFile), signed, 0o600)
}

func (s Store) download(ctx context.Context, client *http.Client, r Release) error {
	if err := os.RemoveAll(s.path(r.Version, "")); err != nil { // what an earlier try left
		return err
	}
	if err := os.MkdirAll(s.path(r.Version, ""), 0o700); err != nil {
		return err
	}
	return get(ctx, client, s.URL+"/"+r.fileName(Platform), func(body io.Reader) error {
		plain, err := gzip.NewReader(body)
		if err == nil {
			_, err = atomicfile.Stream(s.Program(r.Version), 0o700, func(w io.Writer) error { return r.Programs[Platform].copyChecked(w, plain) })
		}
		return err
	})
}

func get(ctx context.Context, client *http.Client, address string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Accept-Encoding", "identity")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %.80q", address, response.Status)
	}
	return read(response.Body)
}
