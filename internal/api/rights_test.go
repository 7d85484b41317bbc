package api_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

var wildcard = regexp.MustCompile(`\{\w+\}`)

func (u user) cookie() string {
	cookie := u.send(http.MethodPost, "/session", "").Cookies()[0]
	if !cookie.HttpOnly || !cookie.Secure || cookie.SameSite != http.SameSiteStrictMode {
		u.t.Errorf("the cookie is not protected: %v", cookie)
	}
	return cookie.Name + "=" + cookie.Value
}

func TestEveryRouteRefusesMissingWrongRevokedAndWrongRoleCredentials(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	exAnalyst, exOperator, renewed := p.addAccount("gone"), p.addAccount("retired", "--role", "operator"), p.addAccount("renewed")
	revokedCookies := []string{exAnalyst.cookie(), exOperator.cookie(), renewed.cookie()}
	revokedCookies = append(revokedCookies, p.analyst.cookie())
	p.analyst.send(http.MethodDelete, "/session", "")
	p.operator.run("account", "revoke", "gone")
	p.operator.run("account", "revoke", "retired")
	p.operator.run("account", "token", "renewed")
	analystCookie, operatorCookie := p.analyst.cookie(), p.operator.cookie()
	revokedCookies = append(revokedCookies, strings.Replace(analystCookie, ":analyst", ":operator", 1), strings.Replace(analystCookie, "=", "=9", 1))
	office, exOffice := p.addAccount("hall", "--role", "office"), p.addAccount("depot", "--role", "office")
	p.operator.run("account", "revoke", "depot")
	before := p.operator.run("audit-log")

	for _, route := range api.Routes() {
		path := wildcard.ReplaceAllString(route.Path, "1")
		expect := func(status int, u user, headers ...string) {
			var got reply
			pooltest.Eventually(t, "the pool took the request", func() bool {
				got = u.send(route.Method, path, "{}", headers...)
				return got.StatusCode != http.StatusTooManyRequests
			})
			if got.StatusCode != status || decode[client.Error](t, got.body).Message == "" {
				t.Errorf("%s %s with %s and %q: got %d %s, want %d", route.Method, path, u.path, headers, got.StatusCode, got.body, status)
			}
		}
		for _, header := range []string{"", "Bearer", "Bearer wrong", "Basic " + p.Operator.Token} {
			expect(http.StatusUnauthorized, p.analyst, "Authorization", header)
		}
		for _, revoked := range []user{exAnalyst, exOperator, exOffice, renewed} {
			expect(http.StatusUnauthorized, revoked)
		}
		if !route.Offices {
			expect(http.StatusForbidden, office)
		}
		for _, cookie := range revokedCookies {
			expect(http.StatusUnauthorized, p.analyst, "Authorization", "", "Cookie", cookie, "Tidepool-Page", "yes")
		}
		for _, role := range []struct {
			allowed bool
			user    user
			cookie  string
		}{{route.Analysts, p.analyst, analystCookie}, {route.Operators, p.operator, operatorCookie}} {
			if !role.allowed {
				expect(http.StatusForbidden, role.user)
			}
			if !route.Page {
				expect(http.StatusUnauthorized, role.user, "Authorization", "", "Cookie", role.cookie, "Tidepool-Page", "yes")
			} else if !role.allowed {
				expect(http.StatusForbidden, role.user, "Authorization", "", "Cookie", role.cookie, "Tidepool-Page", "yes")
			}
			if route.Method != http.MethodGet { // as another site's form would send it
				expect(http.StatusUnauthorized, role.user, "Authorization", "", "Cookie", role.cookie)
			}
		}
	}
	if after := p.operator.run("audit-log"); after != before {
		t.Errorf("a refused request changed the pool:\n%s", after)
	}
}

// The walk above takes each route's rights from the table. This holds the table to the policy and to the docs.
func TestTheRouteTableKeepsRightsApartAndIsDocumented(t *testing.T) {
	docs := string(must(os.ReadFile("../../docs/api.md")))
	for _, route := range api.Routes() {
		area := strings.Split(route.Path, "/")[1]
		everyones := area == "me" || area == "session" || area == "fleet" || area == "authority"
		analysts := area == "jobs" || area == "sets" || area == "blobs" || area == "estimate"
		control := slices.Contains([]string{"PATCH /jobs/{job}", "POST /jobs/{job}/cancel", "POST /jobs/{job}/extend", "DELETE /session"}, route.Method+" "+route.Path)
		offices := area == "office"
		if route.Analysts != (everyones || analysts) || route.Operators == (analysts || offices) || route.Offices != (offices || area == "me") ||
			route.Page && route.Method != http.MethodGet && !control {
			t.Errorf("%+v has the wrong rights", route)
		}
		if !strings.Contains(docs, fmt.Sprintf("`%s %s`", route.Method, route.Path)) {
			t.Errorf("docs/api.md lacks %s %s", route.Method, route.Path)
		}
	}
}

func TestAnAnalystCannotReadOrChangeAnothersJobUnlessItIsShared(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	ctx, other := t.Context(), p.addAccount("rival")
	p.operator.run("pool", "idle-checks", "off") // which would change the job
	secret := []byte("confidential terrain")
	job := p.analyst.finish(kernels.Job{Shards: 8, Input: secret})
	job = must(p.analyst.AttachReport(ctx, job.ID, []byte("<p>report")))
	keeping := p.analyst.finish(kernels.Job{Shards: 2, FileBytes: 100})
	p.analyst.run("sweep", "submit", writeSweep(t, 2), "--id", "walls")
	sweep := must(p.analyst.FindSet(ctx, client.Sweep, "walls"))
	keptFile := strings.NewReplacer("{output}", kernels.FileOutput, "{shard}", "1", "{part}", "file-1")

	// each asks about the job, and about one that never existed, on every route that takes a job.
	each := func(check func(route api.Route, known, unknown reply)) {
		const unknown = "0123456789abcdef"
		for _, route := range api.Routes() {
			if strings.Contains(route.Path, "{job}") {
				ask := func(id string) reply {
					got := other.send(route.Method, wildcard.ReplaceAllString(keptFile.Replace(route.Path), id), "{}")
					got.body = strings.ReplaceAll(got.body, id, "ID")
					return got
				}
				known := job
				if strings.Contains(route.Path, "{output}") {
					known = keeping
				} else if strings.HasSuffix(route.Path, "/table") {
					known = sweep
				}
				check(route, ask(known.ID), ask(unknown))
			}
		}
	}
	hidden := func() {
		each(func(route api.Route, known, unknown reply) {
			want := map[bool]int{true: http.StatusNotFound, false: http.StatusForbidden}[route.Analysts]
			if known.StatusCode != want || unknown.StatusCode != want || known.body != unknown.body {
				t.Errorf("%+v tells that the job exists: %d %s", route, known.StatusCode, known.body)
			}
		})
		if list := must(other.Jobs(ctx, client.JobFilter{})); len(list.Jobs) > 0 {
			t.Errorf("the list has %+v", list.Jobs)
		}
		other.refused("none of your jobs", "job", "list", "--after", job.ID)
	}

	hidden()
	p.analyst.refused(`no analyst "rivl"`, "job", "share", job.ID, "rivl")
	p.analyst.run("job", "share", job.ID, "rival")
	p.analyst.run("job", "share", keeping.ID, "rival")
	p.analyst.run("job", "share", sweep.ID, "rival")
	each(func(route api.Route, known, _ reply) {
		isInput := strings.Contains(route.Path, "/files/") || strings.Contains(route.Path, "/inputs/") // which could be those of the analyst's other jobs
		reads := route.Method == http.MethodGet && !isInput
		if want := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[reads]; known.StatusCode != want {
			t.Errorf("%+v on a shared job: got %d, want %d", route, known.StatusCode, want)
		}
	})
	contains(t, other.run("job", "list"), job.ID)
	p.analyst.run("job", "unshare", job.ID, "rival")
	p.analyst.run("job", "unshare", keeping.ID, "rival")
	p.analyst.run("job", "unshare", sweep.ID, "rival")
	hidden()
	now := must(p.analyst.Status(ctx, job.ID))
	if !reflect.DeepEqual(now, job) {
		t.Errorf("the job went from %+v to %+v", job, now)
	}

	// Knowing a file's hash neither fetches it into a job, nor shows that the pool has it.
	files := []contract.Hash{contract.HashOf(kernels.Sums), contract.HashOf(secret), contract.HashOf([]byte("never uploaded"))}
	got := other.send(http.MethodPost, "/jobs", fmt.Sprintf(`{"kernel": "%v", "inputs": {"a": "%v", "b": "%v"}, "seed": 1, "shards": 1,
		"outputs": {"sums": {"type": "i64", "length": 1, "reduce": "sum"}}}`, files[0], files[1], files[2]))
	if missing := decode[client.Error](t, got.body).Missing; fmt.Sprint(missing) != fmt.Sprint(files) {
		t.Errorf("got %s", got.body)
	}
}

func TestNoTokenIsStored(t *testing.T) {
	p := startPool(t, smallPool(0))
	token := p.addAccount("hydrology").Config().Token
	p.Stop()
	sawAccount := false
	err := filepath.WalkDir(p.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			text := string(must(os.ReadFile(path)))
			sawAccount = sawAccount || strings.Contains(text, "hydrology")
			if strings.Contains(text, token) {
				t.Errorf("%s has the token", path)
			}
		}
		return err
	})
	if err != nil || !sawAccount {
		t.Fatalf("the search did not reach the account's record: %v", err)
	}
}

func TestThePagesCookieHasAFolderOfItsOwnAtAGatewayToo(t *testing.T) {
	u := startPool(t, smallPool(0)).analyst
	signedIn := u.send(http.MethodPost, "/session", "", client.PageHeader, "yes")
	cookie := signedIn.Cookies()[0]
	if len(cookie.Path) < 26 || cookie.Path != signedIn.Header.Get("Tidepool-Folder") {
		t.Fatalf("the cookie is for the path %q, and the page is told %q", cookie.Path, signedIn.Header.Get("Tidepool-Folder"))
	}
	fromPage := []string{"Authorization", "", "Cookie", cookie.Name + "=" + cookie.Value, client.PageHeader, "yes"}
	contains(t, u.sendTo(http.MethodGet, cookie.Path+client.Prefix+"/me", "", fromPage...).body, `"role":"analyst"`)
	if ended := u.sendTo(http.MethodDelete, cookie.Path+client.Prefix+"/session", "", fromPage...).Cookies(); len(ended) != 1 || ended[0].Path != cookie.Path {
		t.Errorf("signing out sets %v", ended)
	}
}
