//go:build unix

package route

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
)

const (
	maxPACBytes   = 1 << 20
	maxPACProxies = 12 // as many as can have a head start within the patience
)

var (
	pacProxy   = regexp.MustCompile(`\b(PROXY|HTTPS?|SOCKS5?)[ \t]+([\w.-]+:\d+|\[[\da-fA-F:]+\]:\d+)`)
	pacSchemes = map[string]string{"PROXY": "http", "HTTP": "http", "HTTPS": "https", "SOCKS": "socks5", "SOCKS5": "socks5"}
)

// pacProxies returns the proxies that a PAC file names. It does not run the file: trying
// them all finds the one that works, and keeps a stranger's JavaScript out of the agent.
func pacProxies(ctx context.Context, file, _ string) ([]*url.URL, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, file, nil)
	if err != nil {
		return nil, errors.Unwrap(err) // which leaves out the address, and any password in it
	}
	var transport http.RoundTripper = &http.Transport{DisableKeepAlives: true}
	if request.URL.Scheme == "file" {
		transport = http.NewFileTransport(http.Dir("/"))
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the answer is %.80q", response.Status)
	}
	script, _ := io.ReadAll(io.LimitReader(response.Body, maxPACBytes)) // a part may be enough
	return proxiesNamedIn(string(script)), nil
}

// proxiesNamedIn starts from the end, where a PAC file has its rule for the rest of the internet.
func proxiesNamedIn(script string) []*url.URL {
	var names []string
	for _, match := range slices.Backward(pacProxy.FindAllStringSubmatch(script, -1)) {
		if name := pacSchemes[match[1]] + "://" + match[2]; len(names) < maxPACProxies && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return parseAll(names...)
}
