package route

import (
	"context"
	"net/url"
	"slices"
	"unsafe"

	"github.com/alexbrainman/sspi/negotiate"
	"github.com/alexbrainman/sspi/ntlm"
	"golang.org/x/sys/windows"
)

var (
	winHTTP          = windows.NewLazySystemDLL("winhttp.dll")
	getAccountsProxy = winHTTP.NewProc("WinHttpGetIEProxyConfigForCurrentUser")
	getMachinesProxy = winHTTP.NewProc("WinHttpGetDefaultProxyConfiguration")
	getProxyForURL   = winHTTP.NewProc("WinHttpGetProxyForUrl")
	openSession      = winHTTP.NewProc("WinHttpOpen")
	closeSession     = winHTTP.NewProc("WinHttpCloseHandle")
	globalFree       = windows.NewLazySystemDLL("kernel32.dll").NewProc("GlobalFree")
)

// take returns a string that WinHTTP has allocated, and frees it.
func take(text *uint16) string {
	defer globalFree.Call(uintptr(unsafe.Pointer(text))) //nolint:errcheck // it cannot fail
	return windows.UTF16PtrToString(text)
}

// proxyInfo is WINHTTP_PROXY_INFO.
type proxyInfo struct {
	_            uint32
	list, bypass *uint16
}

func (i *proxyInfo) proxies() []*url.URL {
	take(i.bypass) // no proxy is tried in any case
	return windowsProxies(take(i.list))
}

// accountSettings are read afresh, since a VPN or a policy may change them. A service's account may have none.
func accountSettings() (proxies []*url.URL, searches bool) {
	var config struct { // WINHTTP_CURRENT_USER_IE_PROXY_CONFIG
		autoDetect        int32
		pac, list, bypass *uint16
	}
	_, _, _ = getAccountsProxy.Call(uintptr(unsafe.Pointer(&config)))
	take(config.bypass)
	return slices.Concat(parseAll(pacPrefix+take(config.pac)), windowsProxies(take(config.list))), config.autoDetect != 0
}

// desktopProxies returns the account's, and then the machine's, which "netsh winhttp" sets.
func desktopProxies(context.Context) []*url.URL {
	proxies, _ := accountSettings()
	var machine proxyInfo
	_, _, _ = getMachinesProxy.Call(uintptr(unsafe.Pointer(&machine)))
	return append(proxies, machine.proxies()...)
}

// scriptOptions is WINHTTP_AUTOPROXY_OPTIONS.
type scriptOptions struct {
	flags, searchBy uint32
	file            *uint16
	_               uintptr
	_               uint32
	logsIn          int32
}

// searchNetwork has Windows look for a PAC file, if it is set to. Whoever serves that gets no login.
func searchNetwork(ctx context.Context, address string) []*url.URL {
	const autoDetect, dhcp, dns = 1, 1, 2
	if _, searches := accountSettings(); !searches {
		return nil
	}
	return scriptOptions{flags: autoDetect, searchBy: dhcp | dns}.run(ctx, address)
}

func pacProxies(ctx context.Context, file, address string) ([]*url.URL, error) {
	const fromFile = 2
	name, err := windows.UTF16PtrFromString(file)
	if err != nil {
		return nil, err
	}
	return scriptOptions{flags: fromFile, file: name, logsIn: 1}.run(ctx, address), nil
}

// run has Windows fetch and run a PAC file. That cannot be cancelled, only left to finish.
func (o scriptOptions) run(ctx context.Context, address string) []*url.URL {
	target, err := windows.UTF16PtrFromString("https://" + address + "/")
	if err != nil {
		return nil
	}
	found := make(chan []*url.URL, 1)
	go func() {
		const noProxy = 1
		session, _, _ := openSession.Call(0, noProxy, 0, 0, 0)
		defer closeSession.Call(session) //nolint:errcheck // nothing could be done
		var info proxyInfo
		_, _, _ = getProxyForURL.Call(session, uintptr(unsafe.Pointer(target)), uintptr(unsafe.Pointer(&o)), uintptr(unsafe.Pointer(&info)))
		found <- info.proxies()
	}()
	select {
	case proxies := <-found:
		return proxies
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
