package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/web/folder"
)

// Proxy passes requests to a gateway over the pinned connection, so that a
// browser need not know the pool's authority. It adds no credentials.
// If no gateway answers, its status is 504.
func (c *Client) Proxy() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.forward(w, r, len(c.config.Gateways)) })
}

// PageHeader marks the requests of the pool's web page that change something.
const PageHeader = "Tidepool-Page"

const (
	// proxySilence lets a far pool answer before it is asked whether it lives, and finds a frozen one before the page gives up.
	proxySilence = 3 * time.Second
	// A body over smallBodyBytes may fill a slow link, and no question beside it would then be answered in time.
	smallBodyBytes = 16 << 10
)

func (c *Client) forward(w http.ResponseWriter, r *http.Request, tries int) {
	_, port, _ := net.SplitHostPort(r.Host)
	gateway, ownCookies, session := c.gateway.Load(), "_"+port, folder.Of(r)
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	silence := proxySilence
	if r.ContentLength < 0 || r.ContentLength > smallBodyBytes {
		silence = bulkSilence
	}
	moved := c.watch(ctx, c.config.Gateways[gateway], silence, func() {
		c.passOver(gateway)
		cancel(errSilent)
	})
	proxy := httputil.ReverseProxy{
		Transport: c.http.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Path, p.Out.URL.RawPath = strings.TrimPrefix(p.In.URL.Path, session), strings.TrimPrefix(p.In.URL.RawPath, session)
			p.Out.URL.RawQuery = p.In.URL.RawQuery // the proxy drops what is malformed, which the API must refuse
			p.SetURL(&url.URL{Scheme: "https", Host: c.config.Gateways[gateway]})
			if p.Out.Body != nil {
				p.Out.Body = &watchedReader{ReadCloser: p.Out.Body, ctx: ctx, moved: moved}
			}
			p.Out.Header.Del("Cookie")
			for _, cookie := range p.In.Cookies() {
				if name, own := strings.CutSuffix(cookie.Name, ownCookies); own {
					cookie.Name = name
					p.Out.AddCookie(cookie)
				}
			}
		},
		ModifyResponse: func(response *http.Response) error {
			moved()
			if response.StatusCode != http.StatusSwitchingProtocols {
				response.Body = &watchedReader{ReadCloser: response.Body, ctx: ctx, moved: moved}
			}
			if !r.ProtoAtLeast(1, 1) && r.Method == http.MethodGet && response.ContentLength < 0 {
				return ErrNeedsChunks
			}
			if r.URL.Path == session+Prefix+"/diagnosis" && session != "" && response.StatusCode == http.StatusOK {
				return c.addGateways(response)
			}
			localizeCookies(response, r, ownCookies)
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			status, message, retryAfter := ErrNeedsChunks.Status, ErrNeedsChunks.Message, 0.0
			if !errors.Is(err, ErrNeedsChunks) {
				c.passOver(gateway)
				status, message = http.StatusBadGateway, ErrUnavailable.Error()
			}
			if refused, ok := errors.AsType[*pki.TunnelRefusal](err); ok {
				message, retryAfter = refused.Reason, refused.RetryAfter
			}
			if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" || errors.Is(context.Cause(ctx), errSilent) {
				if tries > 1 && r.Method == http.MethodGet {
					cancel(nil)
					c.forward(w, r, tries-1)
					return
				}
				status, message = http.StatusGatewayTimeout, "the pool's gateway does not answer"
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(Error{Message: message, RetryAfter: retryAfter})
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// localizeCookies makes an answer's cookies those of this port and session alone.
func localizeCookies(response *http.Response, r *http.Request, ownCookies string) {
	cookies := response.Cookies()
	response.Header.Del("Set-Cookie")
	for _, cookie := range cookies {
		// Some browsers refuse a secure cookie over plain HTTP, even from this machine.
		cookie.Name, cookie.Secure = cookie.Name+ownCookies, r.TLS != nil
		if r.Header.Get(PageHeader) != "" {
			folder.Confine(cookie, r, response.Header)
		}
		response.Header.Add("Set-Cookie", cookie.String())
	}
}
