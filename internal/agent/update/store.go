package update

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/robustio"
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

// keptFile matches a version's files, and their drafts.
var keptFile = regexp.MustCompile(`^(tidepool(\.exe)?|release\.txt|proven|rejected|\.(tidepool(\.exe)?|release\.txt)-\w+)$`)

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
	return err == nil && release.Version == version && s.hasProgram(release)
}

func (s Store) hasProgram(release Release) bool {
	program, err := os.Open(s.Program(release.Version))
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
			_ = s.remove(version) // or the next update will
		}
	}
}

// remove deletes only the files that a store makes.
func (s Store) remove(version string) (err error) {
	entries, _ := os.ReadDir(s.path(version, "")) // there may be none
	for _, entry := range entries {
		if keptFile.MatchString(entry.Name()) {
			err = errors.Join(err, robustio.RemoveAll(s.path(version, entry.Name())))
		}
	}
	_ = syscall.Rmdir(s.path(version, "")) // stays if it holds other files
	return err
}

// Clear deletes every version, and the store's folder unless it holds other files.
func (s Store) Clear() (err error) {
	for _, version := range s.versions() {
		err = errors.Join(err, s.remove(version))
	}
	_ = syscall.Rmdir(s.Dir)
	return err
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

// offer returns the server's release if that is newer, and meant for this machine. Otherwise its version is empty.
func (s Store) offer(ctx context.Context, client *http.Client, machine []byte) (_ Release, signed []byte, err error) {
	err = get(ctx, client, s.URL+"/"+ReleaseFile, func(body io.Reader) (err error) {
		signed, err = io.ReadAll(io.LimitReader(body, maxReleaseBytes))
		return err
	})
	if err != nil {
		return Release{}, nil, err
	}
	release, err := s.open(signed)
	if _, built := release.Programs[Platform]; err != nil || !built || semver.Compare(release.Version, s.Running) <= 0 || !release.includes(machine) {
		return Release{}, nil, err
	}
	return release, signed, nil
}

// Fetch looks for a newer release that is meant for this machine. It keeps it if it passes test, and
// returns its version. That is not run until [Store.Confirm] has passed.
func (s Store) Fetch(ctx context.Context, client *http.Client, machine []byte, test func(program, version string) error) (version string, err error) {
	release, _, err := s.offer(ctx, client, machine)
	if version = release.Version; version == "" {
		return "", err
	} else if s.Rejection(version) != "" {
		return "", errors.New(s.Rejection(version))
	}
	if !s.hasProgram(release) {
		if err = s.download(ctx, client, release); err != nil && !errors.Is(err, errBadCopy) {
			return "", fmt.Errorf("fetching version %s: %w", version, err)
		}
	}
	if err == nil {
		err = test(s.Program(version), version)
	}
	if ctx.Err() != nil {
		return "", ctx.Err()
	} else if err != nil {
		_ = s.Reject(version, err) // with no release beside it, it is never run
		return "", fmt.Errorf("version %s is set aside for a day: %w", version, err)
	}
	return version, nil
}

// confirmPatience is short, since the agent starts no work meanwhile, and the release's file is small.
const confirmPatience = 20 * time.Second

// Confirm makes a fetched version the one to run, if the server still offers it. So a halted release starts nowhere anew.
func (s Store) Confirm(ctx context.Context, client *http.Client, machine []byte, version string) error {
	ctx, stop := context.WithTimeout(ctx, confirmPatience)
	defer stop()
	release, signed, err := s.offer(ctx, client, machine)
	if err != nil {
		return err
	} else if release.Version != version {
		return fmt.Errorf("version %s is no longer offered to this machine", version)
	}
	return atomicfile.Write(s.path(version, ReleaseFile), signed, 0o600)
}

// errBadCopy is no fault of the network's or the disk's, so another download would bring the same.
var errBadCopy = errors.New("the server's copy is damaged")

func (s Store) download(ctx context.Context, client *http.Client, r Release) error {
	if err := s.remove(r.Version); err != nil { // what an earlier try left
		return err
	}
	if err := os.MkdirAll(s.path(r.Version, ""), 0o700); err != nil {
		return err
	}
	return get(ctx, client, s.URL+"/"+r.fileName(Platform), func(body io.Reader) error {
		_, err := atomicfile.Stream(s.Program(r.Version), 0o700, func(w io.Writer) error {
			network := &watchedReader{Reader: body}
			plain, err := gzip.NewReader(network)
			if err == nil {
				err = r.Programs[Platform].copyChecked(w, plain)
			}
			if _, onDisk := errors.AsType[*fs.PathError](err); err != nil && !onDisk && !network.failed {
				return fmt.Errorf("%w: %w", errBadCopy, err)
			}
			return err
		})
		return err
	})
}

type watchedReader struct {
	io.Reader
	failed bool
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.failed = w.failed || err != nil && !errors.Is(err, io.EOF)
	return n, err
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
