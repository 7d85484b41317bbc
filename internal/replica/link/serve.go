package link

import (
	"bytes"
	"fmt"
	"net/http"
	"time"
)

// ServeHTTP takes one stream from a peer.
func (l *Links[M]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path := r.URL.Path
	if path != controlPath && path != entriesPath && path != snapshotPath {
		http.NotFound(w, r)
		return
	}
	if r.Header.Get("Upgrade") != protocol {
		http.Error(w, "this coordinator speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	raw, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	conn := l.own(raw, buffered.Reader)
	defer conn.Close()
	const response = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
	if _, err := fmt.Fprintf(conn, response, protocol); err != nil {
		return
	}
	go conn.pulse()
	if path == snapshotPath {
		l.receiveSnapshot(conn)
	} else {
		l.receiveMessages(conn)
	}
}

// pulse ends when the connection does. A dead peer makes a write fail in the end.
func (c *peerConn) pulse() {
	defer c.Close()
	for {
		time.Sleep(pulseInterval)
		if _, err := c.Write([]byte{pulseAlive}); err != nil {
			return
		}
	}
}

// receiveMessages takes a peer for lost once the last of its streams has ended,
// since a message still on its way would undo that.
func (l *Links[M]) receiveMessages(conn *peerConn) {
	var buffer bytes.Buffer
	m, err := l.cfg.Read(conn.reader, &buffer)
	if err != nil {
		return
	}
	from := l.cfg.Sender(m)
	l.countStreams(from, +1)
	for ; err == nil; m, err = l.cfg.Read(conn.reader, &buffer) {
		l.cfg.Receive(m)
	}
	if l.countStreams(from, -1) == 0 {
		l.cfg.Lost(from)
	}
}

func (l *Links[M]) countStreams(from string, change int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.incoming[from] += change
	return l.incoming[from]
}

func (l *Links[M]) receiveSnapshot(conn *peerConn) {
	if err := l.cfg.ReceiveSnapshot(impatientReader{conn}); err != nil {
		l.cfg.Logger.Info("took no snapshot", "error", err)
		return
	}
	_, _ = conn.Write([]byte{pulseStored}) // if this is lost, Raft's answer says the same
}

// An impatientReader gives up on a paused sender, so that another can take its place.
type impatientReader struct{ conn *peerConn }

func (r impatientReader) Read(data []byte) (int, error) {
	const patience = 5 * linkTimeout
	if err := r.conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return 0, err
	}
	return r.conn.reader.Read(data)
}
