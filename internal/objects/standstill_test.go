package objects

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A slowLink is a listener whose connections pass 8 KiB a second, until it hangs.
type slowLink struct {
	net.Listener
	dialled chan net.Conn
	ended   <-chan struct{}
	hangs   atomic.Bool
}

func (l *slowLink) Close() error { return nil }

func (l *slowLink) Accept() (net.Conn, error) {
	select {
	case conn := <-l.dialled:
		return conn, nil
	case <-l.ended:
		return nil, net.ErrClosed
	}
}

func (l *slowLink) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.dialled <- slowEnd{far, l}
	return slowEnd{near, l}, nil
}

type slowEnd struct {
	net.Conn
	link *slowLink
}

func (e slowEnd) Read(data []byte) (int, error) {
	n, err := e.Conn.Read(data)
	for err == nil && e.link.hangs.Load() {
		n, err = e.Conn.Read(data)
	}
	time.Sleep(time.Duration(n>>10) * time.Second / 8)
	return n, err
}

func TestACopyHasAllItsTimeOnlyWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := func() Group { return Group{Members: []Member{{Name: "c1", Address: "c1", Voter: true}}} }
		far := must(Open(t.Context(), Config{Name: "c1", Folder: must(OpenFolder(vfs.Default, t.TempDir())), Inventory: NewInventory(), Group: group}))
		link, near := &slowLink{dialled: make(chan net.Conn), ended: t.Context().Done()}, OpenRemote(group, nil, nil)
		near.client.Transport.(*http.Transport).DialContext = link.dial
		defer near.client.CloseIdleConnections()
		go func() { _ = http.Serve(link, far) }()

		ctx, data := context.WithValue(t.Context(), doublingsKey{}, mostDoublings), make([]byte, 2<<20)
		name := NameOf(1, data)
		copyBothWays := func() (put, get error) {
			put = near.Put(ctx, name, data)
			_, get = near.Get(ctx, name)
			return put, get
		}
		if err := errors.Join(copyBothWays()); err != nil {
			t.Errorf("a slow copy was cut off: %v", err)
		}
		link.hangs.Store(true)
		began := time.Now()
		if put, get := copyBothWays(); put == nil || get == nil || time.Since(began) > 3*time.Minute {
			t.Errorf("two copies that never moved were given %v: %v, %v", time.Since(began), put, get)
		}
	})
}
