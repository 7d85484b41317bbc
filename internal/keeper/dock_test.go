package keeper

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type responseOn struct {
	http.ResponseWriter
	conn net.Conn
}

func (r responseOn) SetReadDeadline(at time.Time) error { return r.conn.SetReadDeadline(at) }

func TestAShipmentIsCutOnlyIfItStands(t *testing.T) {
	shipment := bytes.Repeat([]byte("tide"), 1<<18)
	for bytesPerSecond, arrives := range map[int]bool{3000: true, 10: false} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for part := range slices.Chunk(shipment, bytesPerSecond) {
					if _, err := far.Write(part); err != nil {
						return
					}
					time.Sleep(time.Second)
				}
			}()
			var dock Dock
			go dock.ServeHTTP(responseOn{httptest.NewRecorder(), near}, httptest.NewRequest(http.MethodPut, "/", near))
			got, began := make([]byte, len(shipment)), time.Now()
			err := dock.receive(0, [][]byte{got}, func() {})
			if (err == nil) != arrives || bytes.Equal(got, shipment) != arrives || !arrives && time.Since(began) > time.Minute/2 {
				t.Errorf("at %d bytes a second it ended after %v with the error %v", bytesPerSecond, time.Since(began), err)
			}
			near.Close()
			time.Sleep(time.Minute)
		})
	}
}
