package update

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/note"
)

var (
	secret, public, _ = note.GenerateKey(rand.Reader, "releases")
	forgers, _, _     = note.GenerateKey(rand.Reader, "releases")
)

type rig struct {
	*testing.T
	Store
	served string
}

func newRig(t *testing.T) rig {
	served := t.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(served)))
	t.Cleanup(server.Close)
	return rig{t, Store{Channel{URL: server.URL, Keys: []string{public}}, t.TempDir(), "v1.0.0"}, served}
}

func (r rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r rig) publish(version, program string, keys ...string) {
	r.check(Publish(r.served, version, 100, map[string][]byte{Platform: []byte(program)}, keys...))
}

func (r rig) fetch() (string, error) {
	version, err := r.fetchOnly()
	if version != "" {
		err = r.Confirm(r.Context(), http.DefaultClient, nil, version)
	}
	return version, err
}

func (r rig) fetchOnly() (string, error) {
	return r.Fetch(r.Context(), http.DefaultClient, nil, func(program, _ string) error {
		if text, _ := os.ReadFile(program); string(text) != "good" {
			r.Logf("a test ran %q", text)
			return errors.New("it failed its test")
		}
		return nil
	})
}

func (r rig) wantNewest(want string) {
	if got, _ := r.Newest(); got != want {
		r.Helper()
		r.Errorf("the newest is %q, want %q", got, want)
	}
}

func TestForgedOlderAndBrokenReleasesAreRefused(t *testing.T) {
	for want, publish := range map[string]func(rig){
		"not signed by": func(r rig) { r.publish("v1.1.0", "good", forgers) },
		"<nil>":         func(r rig) { r.publish("v0.9.0", "good", secret) },
		"set aside":     func(r rig) { r.publish("v1.1.0", "broken", secret) },
		"not the one that was signed": func(r rig) {
			r.publish("v1.1.0", "good", secret)
			signed, _ := os.ReadFile(filepath.Join(r.served, ReleaseFile))
			r.publish("v1.1.0", "evil", forgers)
			r.check(os.WriteFile(filepath.Join(r.served, ReleaseFile), signed, 0o600))
		},
	} {
		r := newRig(t)
		publish(r)
		if version, err := r.fetch(); version != "" || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %q and %v, want %s", version, err, want)
		}
		r.wantNewest("")
	}
}

func TestNoReleaseIsFetchedThatTheInstalledProgramWouldRefuse(t *testing.T) {
	newSecret, newPublic, _ := note.GenerateKey(rand.Reader, "releases")
	r := newRig(t)
	r.Keys, r.LauncherKeys = []string{newPublic}, []string{public}
	for _, alone := range []string{newSecret, secret} {
		r.publish("v1.1.0", "good", alone)
		if version, err := r.fetch(); err == nil {
			t.Errorf("it took %q", version)
		}
	}
	r.publish("v1.1.0", "good", newSecret, secret)
	_, err := r.fetch()
	r.check(err)
	r.wantNewest("v1.1.0")
}

func TestAStoreFallsBackPastWhatIsRejectedOrRotten(t *testing.T) {
	r := newRig(t)
	for _, version := range []string{"v1.2.0", "v1.9.0", "v1.10.0", "v1.11.0"} {
		r.publish(version, "good", forgers, secret) // a key that this build does not know yet does no harm
		_, err := r.fetch()
		r.check(err)
		r.wantNewest(version)
		if version != "v1.11.0" {
			Store{r.Channel, r.Dir, version}.Prove()
		}
	}
	if kept := r.versions(); !slices.Equal(kept, []string{"v1.11.0", "v1.10.0", "v1.9.0"}) {
		t.Errorf("it keeps %v", kept)
	}
	r.check(r.Reject("v1.11.0", errors.New("it crashed")))
	r.wantNewest("v1.10.0")
	r.check(os.WriteFile(r.Program("v1.10.0"), []byte("evil"), 0o700))
	r.wantNewest("v1.9.0")

	if _, err := r.fetch(); err == nil {
		t.Error("a rejected version was fetched again at once")
	}
	r.check(os.Chtimes(r.path("v1.11.0", rejectedFile), time.Time{}, time.Now().Add(-2*rejectionLasts)))
	_, err := r.fetch()
	r.check(err)
	r.wantNewest("v1.11.0")
}

func TestEachStageAddsMachinesToTheLast(t *testing.T) {
	const fleet = 10_000
	early := make([]bool, fleet)
	for _, percent := range []int{0, 1, 10, 100} {
		count := 0
		for i := range early {
			in := Release{Version: "v1.1.0", Percent: percent}.includes(fmt.Append(nil, i))
			if early[i] && !in {
				t.Fatalf("machine %d left at %d%%", i, percent)
			}
			if early[i] = in; in {
				count++
			}
		}
		if want := fleet * percent / 100; count < want*7/10 || count > want*13/10 {
			t.Errorf("%d%% is %d machines", percent, count)
		}
	}
}

func TestABuildWithNoKeyHasNoChannel(t *testing.T) {
	if channel, ok := Built(); ok {
		t.Errorf("it has %+v", channel)
	}
}

func FuzzOnlyWhatWasSignedOpens(f *testing.F) {
	dir := f.TempDir()
	if err := Publish(dir, "v1.1.0", 10, nil, secret); err != nil {
		f.Fatal(err)
	}
	signed, _ := os.ReadFile(filepath.Join(dir, ReleaseFile))
	f.Add(signed)
	f.Add(bytes.Replace(signed, []byte(": 10"), []byte(": 99"), 1))
	f.Fuzz(func(t *testing.T, text []byte) {
		if r, err := (Channel{Keys: []string{public}}).open(text); err == nil && (r.Version != "v1.1.0" || r.Percent != 10) {
			t.Errorf("%+v opened", r)
		}
	})
}

func TestAHaltedReleaseDoesNotStartWhereItWasFetched(t *testing.T) {
	r := newRig(t)
	r.publish("v1.1.0", "good", secret)
	_, err := r.fetchOnly()
	r.check(err)
	r.wantNewest("")
	r.check(Publish(r.served, "v1.1.0", 0, map[string][]byte{Platform: []byte("good")}, secret))
	if err := r.Confirm(t.Context(), http.DefaultClient, nil, "v1.1.0"); err == nil {
		t.Error("it was confirmed")
	}
	r.wantNewest("")

	r.publish("v1.1.0", "good", secret)
	r.check(os.Remove(filepath.Join(r.served, Release{Version: "v1.1.0"}.fileName(Platform)))) // it has the program already
	_, err = r.fetch()
	r.check(err)
	r.wantNewest("v1.1.0")
}

type hungServer struct{}

func (hungServer) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAServerThatHangsKeepsADrainedAgentWaitingOnlyBriefly(t *testing.T) {
	store := newRig(t).Store
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := store.Confirm(t.Context(), &http.Client{Transport: hungServer{}, Timeout: time.Hour}, nil, "v1.1.0")
		if err == nil || time.Since(began) > time.Minute {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestADamagedCopyIsSetAsideButABrokenDownloadIsNot(t *testing.T) {
	for _, networks := range []bool{false, true} {
		r := newRig(t)
		r.publish("v1.1.0", "good", secret)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			file, _ := os.ReadFile(filepath.Join(r.served, request.URL.Path))
			if networks {
				w.Header().Set("Content-Length", fmt.Sprint(len(file)))
			}
			if strings.HasSuffix(request.URL.Path, ".gz") {
				file = file[:len(file)/2]
			}
			_, _ = w.Write(file)
		}))
		defer server.Close()
		r.URL = server.URL
		if _, err := r.fetch(); err == nil || (r.Rejection("v1.1.0") == "") != networks {
			t.Errorf("got %v, and the rejection %q", err, r.Rejection("v1.1.0"))
		}
	}
}
