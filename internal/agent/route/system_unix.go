//go:build unix

package route

import (
	"context"
	"net"
	"net/url"
	"os/exec"
	"runtime"
	"strings"
)

// desktopProxies asks macOS, or GNOME. A machine that has neither has no such settings.
func desktopProxies(ctx context.Context) []*url.URL {
	if runtime.GOOS == "darwin" {
		report, _ := exec.CommandContext(ctx, "/usr/sbin/scutil", "--proxy").Output()
		return macProxies(string(report))
	}
	report, _ := exec.CommandContext(ctx, "gsettings", "list-recursively", "org.gnome.system.proxy").Output()
	return gnomeProxies(string(report))
}

func macProxies(report string) []*url.URL {
	values := map[string]string{}
	for line := range strings.Lines(report) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " : ")
		if _, seen := values[key]; !seen { // later ones are for single interfaces
			values[key] = value
		}
	}
	var texts []string
	if values["ProxyAutoConfigEnable"] == "1" {
		texts = append(texts, pacPrefix+values["ProxyAutoConfigURLString"])
	}
	for _, kind := range [][2]string{{"HTTPS", "http://"}, {"SOCKS", "socks5://"}} {
		if key, scheme := kind[0], kind[1]; values[key+"Enable"] == "1" {
			texts = append(texts, scheme+net.JoinHostPort(values[key+"Proxy"], values[key+"Port"]))
		}
	}
	return parseAll(texts...)
}

func gnomeProxies(report string) []*url.URL {
	values := map[string]string{}
	for line := range strings.Lines(report) {
		if words := strings.Fields(line); len(words) == 3 {
			values[strings.TrimPrefix(words[0]+"."+words[1], "org.gnome.system.proxy.")] = strings.Trim(words[2], "'")
		}
	}
	server := func(kind string) string { return net.JoinHostPort(values[kind+".host"], values[kind+".port"]) }
	switch values["mode"] {
	case "auto":
		return parseAll(pacPrefix + values["autoconfig-url"])
	case "manual":
		return parseAll("http://"+server("https"), "http://"+server("http"), "socks5://"+server("socks"))
	}
	return nil
}

// searchNetwork is left to Windows, which does it by default.
func searchNetwork(context.Context, string) []*url.URL { return nil }

// accountLogin is for Windows, which can prove an account without its password.
var accountLogin = noAccount
