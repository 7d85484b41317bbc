package client

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

// Authority returns the certificate of the pinned authority, for programs that
// cannot check a pin themselves, such as a browser or Python.
func (c *Client) Authority(ctx context.Context) (*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Second)
	defer cancel()
	if _, err := c.Me(ctx); err != nil {
		return nil, err
	}
	message, err := c.encode(ctx, c.config.Gateways[c.gateway.Load()], request{method: http.MethodGet, path: "/me"}, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(message)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer response.Body.Close()
	return pki.Root(response.TLS), nil
}

// Proxy passes requests to a gateway over the pinned connection, so that a
// browser need not know the pool's authority. It adds no credentials.
// If no gateway answers, its status is 504.
func (c *Client) Proxy() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.forward(w, r, len(c.config.Gateways)) })
}

// PageHeader marks the requests of the pool's web page that change something.
const PageHeader = "Tidepool-Page"

// A browser gives one host's cookies to the servers on all its ports, but only for the paths under a cookie's own.
// So the page's cookie is for a folder with a random name, which only the page is told. Its name has the port too.
var sessionFolder = regexp.MustCompile(`^/session-\w+`)

func (c *Client) forward(w http.ResponseWriter, r *http.Request, tries int) {
	_, port, _ := net.SplitHostPort(r.Host)
	gateway, ownCookies, folder := c.gateway.Load(), "_"+port, sessionFolder.FindString(r.URL.Path)
	proxy := httputil.ReverseProxy{
		Transport: c.http.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Path, p.Out.URL.RawPath = strings.TrimPrefix(p.In.URL.Path, folder), strings.TrimPrefix(p.In.URL.RawPath, folder)
			p.SetURL(&url.URL{Scheme: "https", Host: c.config.Gateways[gateway]})
			p.Out.Header.Del("Cookie")
			for _, cookie := range p.In.Cookies() {
				if name, own := strings.CutSuffix(cookie.Name, ownCookies); own {
					cookie.Name = name
					p.Out.AddCookie(cookie)
				}
			}
		},
		ModifyResponse: func(response *http.Response) error {
			if !r.ProtoAtLeast(1, 1) && r.Method == http.MethodGet && response.ContentLength < 0 {
				return ErrNeedsChunks
			}
			if r.URL.Path == folder+Prefix+"/diagnosis" && folder != "" && response.StatusCode == http.StatusOK {
				return c.addGateways(response)
			}
			cookies := response.Cookies()
			response.Header.Del("Set-Cookie")
			for _, cookie := range cookies {
				// Some browsers refuse a secure cookie over plain HTTP, even from this machine.
				cookie.Name, cookie.Secure = cookie.Name+ownCookies, r.TLS != nil
				if r.Header.Get(PageHeader) != "" {
					if cookie.Path = folder; cookie.Value != "" {
						cookie.Path = "/session-" + rand.Text()
						response.Header.Set("Tidepool-Folder", cookie.Path)
					}
				}
				response.Header.Add("Set-Cookie", cookie.String())
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			status, message := ErrNeedsChunks.Status, ErrNeedsChunks.Message
			if !errors.Is(err, ErrNeedsChunks) {
				c.passOver(gateway)
				status, message = http.StatusBadGateway, ErrUnavailable.Error()
			}
			if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
				if tries > 1 && r.Method == http.MethodGet {
					c.forward(w, r, tries-1)
					return
				}
				status, message = http.StatusGatewayTimeout, "the pool's gateway does not answer"
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(Error{Message: message})
		},
	}
	proxy.ServeHTTP(w, r)
}
