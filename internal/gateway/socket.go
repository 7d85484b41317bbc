package gateway

import (
	"bufio"
	"encoding/binary"
	"math"
	"net"
	"net/http"
	"slices"

	"github.com/coder/websocket"
)

// The gateway frames its own messages to agents, and writes them straight to their sockets. The library would take
// three locks and a buffer for each, all cold in the cache, and make a system call for each of several. It still reads, and
// sends the control frames. Those fit its buffer, so each is one write, which TLS never mixes with another.

// acceptSocket is [websocket.Accept] that also returns the connection beneath.
func acceptSocket(w http.ResponseWriter, r *http.Request) (*websocket.Conn, net.Conn, error) {
	spy := &hijackSpy{ResponseWriter: w}
	conn, err := websocket.Accept(spy, r, nil)
	return conn, spy.socket, err
}

type hijackSpy struct {
	http.ResponseWriter
	socket net.Conn
}

func (h *hijackSpy) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.socket, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	return h.socket, buffers, err
}

// appendFrame appends m as a server's whole binary message, by section 5.2 of RFC 6455.
func appendFrame(data []byte, m message) []byte {
	const finalBinary, twoBytes, eightBytes = 0x82, 126, 127
	size := m.SizeVT()
	switch {
	case size < twoBytes:
		data = append(data, finalBinary, byte(size))
	case size <= math.MaxUint16:
		data = binary.BigEndian.AppendUint16(append(data, finalBinary, twoBytes), uint16(size))
	default:
		data = binary.BigEndian.AppendUint64(append(data, finalBinary, eightBytes), uint64(size))
	}
	data = slices.Grow(data, size)
	return data[:len(data)+len(marshal(data[len(data):], m))]
}
