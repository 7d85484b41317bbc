// Package web is the pool's web page: a few static files that hold no data.
//
// The page reads everything from the HTTP API with a session cookie, so rights
// are checked in one place. It builds its elements without ever parsing text as
// HTML, and its content security policy makes the browser insist on that.
package web

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'none'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page at / and its files beside it, and leaves all else to api.
// It needs nothing of the pool, so in front of a gateway the page loads even without a leader.
func Handler(api http.Handler) http.Handler {
	static, err := fs.Sub(files, "static")
	if err != nil {
		panic(err)
	}
	server := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, missing := fs.Stat(static, path.Join(".", r.URL.Path)); {
		case missing == nil:
			header := w.Header()
			header.Set("Content-Security-Policy", policy)
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Referrer-Policy", "no-referrer")
			header.Set("Cache-Control", "no-store")
			server.ServeHTTP(w, r)
		case r.Header.Get("Sec-Fetch-Mode") == "navigate":
			catcher := &refusalCatcher{ResponseWriter: w}
			api.ServeHTTP(catcher, r)
			catcher.finish()
		default:
			api.ServeHTTP(w, r)
		}
	})
}
