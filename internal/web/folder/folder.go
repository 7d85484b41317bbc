// Package folder keeps the web page's cookie from the other servers on its host.
//
// A browser gives one host's cookies to the servers on all its ports, but only for the paths under a cookie's own.
// So the page's cookie is for a folder with a random name, which only the page is told.
package folder

import (
	"crypto/rand"
	"net/http"
	"regexp"
)

var pattern = regexp.MustCompile(`^/session-\w+`)

// Of returns the folder that a request was sent to, or nothing. It looks past [http.StripPrefix].
func Of(r *http.Request) string { return pattern.FindString(r.RequestURI) }

// Confine gives a new cookie a folder of its own, and names that in the answer's header. An empty cookie ends the request's.
func Confine(cookie *http.Cookie, r *http.Request, answer http.Header) {
	if cookie.Path = Of(r); cookie.Value != "" {
		cookie.Path = "/session-" + rand.Text()
		answer.Set("Tidepool-Folder", cookie.Path)
	}
}
