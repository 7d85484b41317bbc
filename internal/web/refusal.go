package web

import (
	"bytes"
	"encoding/json"
	"html/template"
	"net/http"
)

var refusalPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<head>
  <meta charset="utf-8">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <title>Tidepool</title>
  <link rel="stylesheet" href="/page.css">
  {{if .SignedOut}}<script type="module" src="/reopen.js"></script>{{end}}
</head>
<body>
  <header><a class="brand" href="/"><img src="/icon.svg" alt="" width="28" height="28">Tidepool</a></header>
  <main><section class="card">
    {{if .SignedOut}}<h1>You are not signed in</h1><p><a href="/">Sign in</a>, and then open this link again.</p>
    {{else}}<h1>The pool cannot give you this</h1><p><bdi>{{.Error}}</bdi></p><p><a href="/">Back to the pool</a></p>{{end}}
  </section></main>
</body>
</html>
`))

// A refusalCatcher holds back an error, so that someone who has followed a link gets a page and not JSON.
type refusalCatcher struct {
	http.ResponseWriter
	status int // zero unless the answer is an error
	body   bytes.Buffer
}

func (c *refusalCatcher) WriteHeader(status int) {
	if status < http.StatusBadRequest {
		c.ResponseWriter.WriteHeader(status)
	} else {
		c.status = status
	}
}

func (c *refusalCatcher) Write(p []byte) (int, error) {
	if c.status != 0 {
		return c.body.Write(p)
	}
	return c.ResponseWriter.Write(p)
}

// FlushError is what [http.ResponseController] calls.
func (c *refusalCatcher) FlushError() error {
	if c.status != 0 {
		return nil
	}
	return http.NewResponseController(c.ResponseWriter).Flush()
}

// Unwrap lets [http.ResponseController] reach the connection.
func (c *refusalCatcher) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// finish sends the error, if there was one. One that is not the API's JSON goes as it is.
func (c *refusalCatcher) finish() {
	if c.status == 0 {
		return
	}
	var refusal struct {
		Error     string
		SignedOut bool
	}
	if json.Unmarshal(c.body.Bytes(), &refusal) == nil {
		refusal.SignedOut = c.status == http.StatusUnauthorized
		c.body.Reset()
		_ = refusalPage.Execute(&c.body, refusal) // into memory, from a fixed template
		c.Header().Del("Content-Length")
		c.Header().Set("Content-Type", "text/html; charset=utf-8")
		c.Header().Set("Content-Security-Policy", policy)
	}
	c.ResponseWriter.WriteHeader(c.status)
	_, _ = c.ResponseWriter.Write(c.body.Bytes())
}
