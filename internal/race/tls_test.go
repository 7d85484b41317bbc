package race_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// answerDNS gives any name the addresses 127.0.0.2 and 127.0.0.1, in that order.
func answerDNS(conn net.Conn) {
	defer conn.Close()
	var size uint16
	var message dnsmessage.Message
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
	if message.Unpack(query) != nil {
		return
	}
	message.Response, message.RecursionAvailable = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
		for _, last := range []byte{2, 1} {
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last}}})
		}
	}
	answer := must(message.Pack())
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

// twoGateways serves a name's second address, and returns the name and the first address's listener.
func twoGateways(t *testing.T) (sound *httptest.Server, address string, other net.Listener) {
	system := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = system })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerDNS(far)
		return near, nil
	}}
	sound = httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(sound.Close)
	_, port, _ := net.SplitHostPort(sound.Listener.Addr().String())
	other = must(net.Listen("tcp", "127.0.0.2:"+port))
	t.Cleanup(func() { other.Close() })
	return sound, "example.com:" + port, other // the name in the test server's certificate
}

// command returns a client that connects afresh each time, through no proxy.
func command(server *httptest.Server) *http.Client {
	transport := pki.NewTransport(server.Client().Transport.(*http.Transport).TLSClientConfig, nil)
	transport.Proxy, transport.DisableKeepAlives = nil, true
	return &http.Client{Transport: transport, Timeout: 30 * time.Second}
}

func status(t *testing.T, c *http.Client, address string) int {
	t.Helper()
	response, err := c.Get("https://" + address)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return response.StatusCode
}

func TestAFrozenAddressOfANameIsPassedOver(t *testing.T) {
	sound, address, _ := twoGateways(t) // the other accepts connections, and says nothing
	for range 8 {
		if got := status(t, command(sound), address); got != http.StatusOK {
			t.Errorf("got %d", got)
		}
	}
}

func TestAnAddressThatRefusesIsNotAskedEveryTime(t *testing.T) {
	sound, address, other := twoGateways(t)
	cutOff := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	cutOff.Listener.Close()
	cutOff.Listener = other
	cutOff.StartTLS()
	defer cutOff.Close()
	for tries := 1; status(t, command(sound), address) != http.StatusOK; tries++ {
		if tries == 64 {
			t.Fatal("the sound one was never asked")
		}
	}
}
