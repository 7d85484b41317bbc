package route

import (
	"context"
	"net/url"
	"strings"
	"sync"

	"github.com/alexbrainman/sspi/negotiate"
	"github.com/alexbrainman/sspi/ntlm"
	"github.com/mattn/go-ieproxy"
)

var settingsLock sync.Mutex

// settings are the account's, or else the machine's. They are read afresh, since a VPN or a policy may change them.
func settings() ieproxy.ProxyConf {
	settingsLock.Lock()
	defer settingsLock.Unlock()
	return ieproxy.ReloadConf()
}

func desktopProxies(context.Context, string) []*url.URL {
	var texts []string
	s := settings()
	if s.Automatic.Active {
		texts = append(texts, pacPrefix+s.Automatic.PreConfiguredURL)
	}
	if s.Static.Active {
		texts = append(texts, withScheme(s.Static.Protocols["https"]), withScheme(s.Static.Protocols[""]))
	}
	return parseAll(texts...)
}

func withScheme(server string) string {
	if strings.Contains(server, "://") {
		return server
	}
	return "http://" + strings.TrimSpace(server)
}

// discoveredProxies has Windows search the network for a PAC file, if it is set to.
func discoveredProxies(ctx context.Context, address string) []*url.URL {
	if !settings().Automatic.Active {
		return nil
	}
	return pacProxies(ctx, "", address)
}

// pacProxies has Windows fetch and run a PAC file. That cannot be cancelled, only left to finish.
func pacProxies(ctx context.Context, file, address string) []*url.URL {
	found := make(chan string, 1)
	go func() {
		script := ieproxy.ProxyScriptConf{Active: true, PreConfiguredURL: file}
		found <- script.FindProxyForURL("https://" + address + "/")
	}()
	select {
	case server := <-found:
		return parseAll(withScheme(server))
	case <-ctx.Done():
		return nil
	}
}

// accountLogin proves the account that the agent runs under. A service's is the computer's.
func accountLogin(host string, schemes wantsLogin) *login {
	switch {
	case schemes.takes("Negotiate"):
		credentials, err := negotiate.AcquireCurrentUserCredentials()
		if err != nil {
			return nil
		}
		session, first, err := negotiate.NewClientContext(credentials, "HTTP/"+host)
		if err != nil {
			_ = credentials.Release()
			return nil
		}
		return sessionLogin("Negotiate", first, func(challenge []byte) ([]byte, error) {
			_, token, err := session.Update(challenge)
			return token, err
		}, session.Release, credentials.Release)
	case schemes.takes("NTLM"):
		credentials, err := ntlm.AcquireCurrentUserCredentials()
		if err != nil {
			return nil
		}
		session, first, err := ntlm.NewClientContext(credentials)
		if err != nil {
			_ = credentials.Release()
			return nil
		}
		return sessionLogin("NTLM", first, session.Update, session.Release, credentials.Release)
	}
	return nil
}

func sessionLogin(scheme string, first []byte, next func([]byte) ([]byte, error), releases ...func() error) *login {
	answer := func(challenge []byte) ([]byte, error) {
		if challenge == nil {
			return first, nil
		}
		return next(challenge)
	}
	return &login{scheme, answer, func() {
		for _, release := range releases {
			_ = release()
		}
	}}
}
