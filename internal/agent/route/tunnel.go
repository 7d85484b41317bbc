package route

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/Azure/go-ntlmssp"
	socks "golang.org/x/net/proxy"
)

const (
	// maxRounds allows for NTLM, which takes two requests, and for its wrapping in Negotiate.
	maxRounds = 3
	// maxReplyBytes holds a proxy's headers and its page of error.
	maxReplyBytes = 256 << 10
)

var errDomainPasswordExposed = errors.New("that would send a domain's password in the clear: use an https proxy, or an account that opens nothing else")

// A login proves the machine to a proxy, in one of HTTP's schemes.
type login struct {
	scheme string
	// answer is first called with no challenge.
	answer func(challenge []byte) ([]byte, error)
	end    func()
}

// An account logs in to a proxy without a password, or returns nil.
type account func(host string, schemes wantsLogin) *login

func noAccount(string, wantsLogin) *login { return nil }

// checkExposure comes before any password is sent as it is. It refuses that of a domain's account,
// DOMAIN\name or name@domain, without TLS: away from the office, anyone may answer at the proxy's name.
func checkExposure(proxy *url.URL) error {
	if proxy != nil && strings.ContainsAny(proxy.User.Username(), `\@`) && !strings.HasSuffix(proxy.Scheme, "https") {
		return errDomainPasswordExposed
	}
	return nil
}

// A wantsLogin lists the schemes that a proxy takes.
type wantsLogin []string

func (w wantsLogin) Error() string {
	return fmt.Sprintf("it wants a name and password (%.80s): give them with tidepool agent set --proxy http://NAME:PASSWORD@HOST:PORT", strings.Join(w, ", "))
}

func (w wantsLogin) takes(scheme string) bool {
	return slices.ContainsFunc(w, func(offered string) bool { return strings.EqualFold(offered, scheme) })
}

// tunnel returns a TCP connection to address. The proxy looks up the name.
func tunnel(ctx context.Context, proxy *url.URL, address string, own account) (net.Conn, error) {
	if strings.HasPrefix(proxy.Scheme, "socks") {
		if err := checkExposure(proxy); err != nil {
			return nil, err
		}
		dialer, err := socks.FromURL(proxy, socks.Direct)
		if err != nil {
			return nil, err
		}
		return dialer.(socks.ContextDialer).DialContext(ctx, "tcp", address)
	}
	// No password is sent unasked, since Basic would show one that NTLM keeps hidden.
	conn, err := connect(ctx, proxy, address, nil)
	if schemes, ok := errors.AsType[wantsLogin](err); ok {
		if l := loginFor(proxy, schemes, own); l != nil {
			defer l.end()
			return connect(ctx, proxy, address, l) // afresh, as most proxies have hung up
		}
	}
	return conn, err
}

func loginFor(proxy *url.URL, schemes wantsLogin, own account) *login {
	name := proxy.User.Username()
	password, _ := proxy.User.Password()
	switch {
	case name == "":
		return own(proxy.Hostname(), schemes)
	case schemes.takes("NTLM"):
		return &login{"NTLM", func(challenge []byte) ([]byte, error) {
			if challenge == nil {
				return ntlmssp.NewNegotiateMessage("", "")
			}
			return ntlmssp.NewAuthenticateMessage(challenge, name, password, nil)
		}, func() {}}
	case schemes.takes("Basic"):
		return &login{"Basic", func([]byte) ([]byte, error) {
			if err := checkExposure(proxy); err != nil {
				return nil, err
			}
			return []byte(name + ":" + password), nil
		}, func() {}}
	}
	return nil
}

func connect(ctx context.Context, proxy *url.URL, address string, l *login) (net.Conn, error) {
	dial, port := new(net.Dialer).DialContext, "80"
	if proxy.Scheme == "https" { // checked as a browser would, and not against the pool's pin
		dial, port = new(tls.Dialer).DialContext, "443"
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if err = askForTunnel(conn, address, l); !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// askForTunnel keeps to one connection, since that is what NTLM proves.
func askForTunnel(conn net.Conn, address string, l *login) error {
	// Nothing follows a reply until we speak, so the reader takes none of the tunnel's bytes.
	replies := bufio.NewReader(io.LimitReader(conn, maxReplyBytes))
	var challenge []byte
	for range maxRounds {
		request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"Proxy-Connection": {"keep-alive"}}}
		if l != nil {
			token, err := l.answer(challenge)
			if err != nil {
				return fmt.Errorf("logging in with %s: %w", l.scheme, err)
			}
			request.Header.Set("Proxy-Authorization", l.scheme+" "+base64.StdEncoding.EncodeToString(token))
		}
		if err := request.Write(conn); err != nil {
			return err
		}
		reply, err := http.ReadResponse(replies, request) //nolint:bodyclose // a success's body is the tunnel
		switch {
		case err != nil:
			return err
		case reply.StatusCode/100 == 2: // any success opens the tunnel, says RFC 9110
			return nil
		case reply.StatusCode != http.StatusProxyAuthRequired:
			return fmt.Errorf("it answered %.80q", reply.Status)
		}
		var schemes wantsLogin
		if schemes, challenge = readDemand(reply.Header, l); l == nil {
			return schemes
		} else if len(challenge) == 0 {
			break
		}
		if _, err := io.Copy(io.Discard, reply.Body); err != nil {
			return err
		}
	}
	return fmt.Errorf("it refused our %s login", l.scheme)
}

// readDemand returns the schemes that a proxy takes, and its challenge for ours.
func readDemand(header http.Header, l *login) (schemes wantsLogin, challenge []byte) {
	for offer := range strings.SplitSeq(strings.Join(header.Values("Proxy-Authenticate"), ","), ",") {
		scheme, rest, _ := strings.Cut(strings.TrimSpace(offer), " ")
		schemes = append(schemes, scheme)
		if token, err := base64.StdEncoding.DecodeString(rest); err == nil && l != nil && strings.EqualFold(scheme, l.scheme) {
			challenge = token
		}
	}
	return schemes, challenge
}
