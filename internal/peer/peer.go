// Package peer makes HTTP requests from one of a pool's servers to another. Any of them may be sent twice.
package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// A Client is safe for concurrent use.
type Client struct {
	*http.Client
	scheme string
	name   string // of the server that must answer, if any
	tells  *Directory
}

// To returns a client that takes answers only from the server with that name. Otherwise one that has
// come to have another's address would be counted twice, as two copies of an object or two words on a value.
func (c Client) To(name string) Client {
	c.name = name
	return c
}

// Telling returns a client whose requests carry the directory's [Memory].
func (c Client) Telling(d *Directory) Client {
	c.tells = d
	return c
}

// WithAtMost returns a client that keeps its own connections, and only so many to each server. Further calls wait for one.
func (c Client) WithAtMost(connections int) Client {
	transport := c.Transport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = connections
	c.Client = &http.Client{Transport: transport}
	return c
}

// NewClient dials in the clear without a configuration. It speaks HTTP/1.1, since one HTTP/2 connection would carry all bytes on one core.
func NewClient(config *tls.Config) Client {
	const dialPatience, idleConnections, bufferBytes = 2 * time.Second, 128, 64 << 10
	scheme := "http://"
	if config != nil {
		config, scheme = config.Clone(), "https://"
		config.NextProtos = []string{"http/1.1"}
	}
	return Client{&http.Client{Transport: &http.Transport{
		TLSClientConfig: config, DialContext: (&net.Dialer{Timeout: dialPatience}).DialContext, TLSHandshakeTimeout: dialPatience,
		MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute / 2, WriteBufferSize: bufferBytes, DisableCompression: true,
	}}, scheme, "", nil}
}

// A Refusal is an answer with another status than 200.
type Refusal struct {
	Status int
	Reason string
}

func (r Refusal) Error() string { return fmt.Sprintf("status %d: %s", r.Status, r.Reason) }

// Send makes a request to an address and a path, and passes the answer to read, unless that is nil.
func (c Client) Send(ctx context.Context, method, target string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if c.tells != nil {
		request.Header = c.tells.Header()
	}
	tellDate(request)
	request.Header["Idempotency-Key"] = nil // lets it be sent again if an idle connection proves dead
	response, err := c.Do(askingForNews(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if c.name != "" && response.TLS != nil {
		if answered := response.TLS.PeerCertificates[0].Subject.CommonName; answered != c.name {
			return fmt.Errorf("%s answers at the address of %s", answered, c.name)
		}
	}
	if response.StatusCode != http.StatusOK {
		const maxReasonBytes = 500
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes))
		return Refusal{response.StatusCode, string(bytes.TrimSpace(reason))}
	} else if read == nil {
		return nil
	}
	return read(response.Body)
}

// Call posts a question to a [Handler], and fills in its answer.
func (c Client) Call(ctx context.Context, target string, question, answer any) error {
	encoded, err := encode(question)
	if err != nil {
		return err
	}
	return c.Send(ctx, http.MethodPost, target, encoded, func(body io.Reader) error {
		defer func() { _, _ = io.Copy(io.Discard, body) }() // or the connection would not be used again
		return decode(body, answer)
	})
}

// Handler answers calls. Questions and answers travel in gob, so let only the pool's own servers in.
func Handler[Question, Answer any](answerTo func(*http.Request, Question) (Answer, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var question Question
		var answer Answer
		err := decode(r.Body, &question)
		if err == nil {
			PassingNews(w, r, func(ctx context.Context) { answer, err = answerTo(r.WithContext(ctx), question) })
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		encoded, _ := encode(answer) // the caller asks again, or asks another
		_, _ = w.Write(encoded)
	})
}
