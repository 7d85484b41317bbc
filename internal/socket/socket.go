// Package socket is the WebSocket between agents, gateways and coordinators.
//
// It stands between the library and the connection, for two reasons. The library takes the connection's end for the end
// of a message, and a protobuf message that is cut between two fields reads as a shorter one. And once the library has
// begun its closing handshake, which a peer can stall for ever, it can no longer be told to close the connection.
package socket

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/coder/websocket"
)

// stepBytes of a message count as progress, however long all of it takes.
const stepBytes = 4 << 10

var errHungUp = errors.New("the other side hung up")

// A Conn reads only whole messages.
type Conn struct {
	*websocket.Conn
	stream io.Closer
}

// Accept upgrades a request. If it fails, it has answered.
func Accept(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	c := new(Conn)
	var err error
	if c.Conn, err = websocket.Accept(hijacker{w, c}, r, nil); err != nil {
		return nil, err
	}
	return c, nil
}

// Dial is [websocket.Dial]. The client must name its transport.
func Dial(ctx context.Context, client http.Client, url string, header http.Header) (_ *Conn, response *http.Response, err error) {
	c := new(Conn)
	client.Transport = upgrader{client.Transport, c}
	if c.Conn, response, err = websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: &client, HTTPHeader: header}); err != nil {
		return nil, response, err
	}
	return c, response, nil
}

// Receive replaces the buffer's contents with the next message, and calls moved whenever some of it has come.
func (c *Conn) Receive(buffer *bytes.Buffer, moved func()) error {
	_, body, err := c.Reader(context.Background())
	for buffer.Reset(); err == nil; {
		if _, err = io.CopyN(buffer, body, stepBytes); err == nil || errors.Is(err, io.EOF) {
			moved()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

// Send writes a message, and calls moved whenever the connection has taken some of it.
func (c *Conn) Send(message []byte, moved func()) error {
	const partBytes = 16 * stepBytes
	if len(message) <= partBytes {
		return c.Write(context.Background(), websocket.MessageBinary, message)
	}
	w, err := c.Writer(context.Background(), websocket.MessageBinary)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(message, partBytes) {
		if _, err := w.Write(part); err != nil {
			return err
		}
		moved()
	}
	return w.Close()
}

// HangUp closes the connection, and makes all other methods return.
func (c *Conn) HangUp() {
	_ = c.stream.Close()
	_ = c.CloseNow()
}

func withoutEOF(n int, err error) (int, error) {
	if errors.Is(err, io.EOF) {
		err = errHungUp
	}
	return n, err
}

type hijacker struct {
	http.ResponseWriter
	of *Conn
}

func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffer, err := http.NewResponseController(h.ResponseWriter).Hijack()
	h.of.stream = conn
	return acceptedStream{conn}, buffer, err
}

type acceptedStream struct{ net.Conn }

func (s acceptedStream) Read(p []byte) (int, error) { return withoutEOF(s.Conn.Read(p)) }

type upgrader struct {
	http.RoundTripper
	of *Conn
}

func (u upgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := u.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if stream, switched := response.Body.(io.ReadWriteCloser); switched {
		u.of.stream, response.Body = stream, dialledStream{stream}
	}
	return response, nil
}

type dialledStream struct{ io.ReadWriteCloser }

func (s dialledStream) Read(p []byte) (int, error) { return withoutEOF(s.ReadWriteCloser.Read(p)) }
