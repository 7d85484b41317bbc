//go:build unix

package route

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/race"
)

func TestDesktopsSettingsAreRead(t *testing.T) {
	const gnome = "org.gnome.system.proxy autoconfig-url 'http://a/p.pac'\norg.gnome.system.proxy.http host ''\n" +
		"org.gnome.system.proxy.https host 'b'\norg.gnome.system.proxy.https port 3128\norg.gnome.system.proxy mode "
	for want, got := range map[string][]*url.URL{
		"[pac+http://a/p.pac http://b:3128]": macProxies("<dictionary> {\n  HTTPSEnable : 1\n  HTTPSPort : 3128\n  HTTPSProxy : b\n  SOCKSEnable : 0\n" +
			"  ProxyAutoConfigEnable : 1\n  ProxyAutoConfigURLString : http://a/p.pac\n}\n"),
		"[pac+http://a/p.pac]":          gnomeProxies(gnome + "'auto'\n"),
		"[http://b:3128]":               gnomeProxies(gnome + "'manual'\n"),
		"[]":                            gnomeProxies(gnome + "'none'\n"),
		"[http://a:80 socks5://b:1080]": proxiesNamedIn(`if (x) return "PROXY a:80; SOCKS b:1080"; return 'PROXY a:80; DIRECT'`),
	} {
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

func FuzzSettings(f *testing.F) {
	f.Add("PROXY [::1]:80\nHTTPSEnable : 1\norg.gnome.system.proxy mode 'manual'")
	f.Fuzz(func(t *testing.T, text string) {
		_, _, _ = macProxies(text), gnomeProxies(text), windowsProxies(text)
		if proxies := proxiesNamedIn(text); len(proxies) > maxPACProxies {
			t.Errorf("it names %d proxies", len(proxies))
		}
	})
}

// Samba's helper checks the password for squid, as it would with a domain behind it.
func TestSquidTakesOurNTLM(t *testing.T) {
	squid, err := exec.LookPath("/usr/sbin/squid")
	helper, noHelper := exec.LookPath("ntlm_auth")
	if err != nil || noHelper != nil {
		t.Skip("this needs squid and winbind")
	}
	o := newOffice(t)
	address := must(loopback.FreeAddress())
	config := filepath.Join(t.TempDir(), "squid.conf")
	err = os.WriteFile(config, fmt.Appendf(nil, `http_port %s
auth_param ntlm program %s --helper-protocol=squid-2.5-ntlmssp --domain=OFFICE --username=ann --password=sesame
acl ann proxy_auth REQUIRED
http_access allow ann
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
`, address, helper), 0o600)
	proxy := exec.Command(squid, "-N", "-n", fmt.Sprint("test", os.Getpid()), "-f", config)
	if proxy.Stderr = t.Output(); err != nil || proxy.Start() != nil {
		t.Fatal("squid did not start", err)
	}
	defer func() { _, _ = proxy.Process.Kill(), proxy.Wait() }()
	through := func(login string) error {
		conn, err := tunnel(t.Context(), must(url.Parse("http://"+login+address)), o.server.Listener.Addr().String(), noAccount)
		if err == nil {
			if conn, err = race.Secure(t.Context(), conn, o.finder("").config, "127.0.0.1:0"); err == nil {
				conn.Close()
			}
		}
		return err
	}
	pooltest.Eventually(t, "squid listened", func() bool { _, down := through("").(*net.OpError); return !down }) //nolint:errorlint // it is not wrapped
	if err := through("OFFICE%5Cann:sesame@"); err != nil {
		t.Error(err)
	}
	if through("") == nil || through("OFFICE%5Cann:guess@") == nil {
		t.Error("squid lets anyone through")
	}
}
