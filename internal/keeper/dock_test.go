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

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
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
			err := dock.receive(0, [][]byte{got}, func() error { return nil })
			if (err == nil) != arrives || bytes.Equal(got, shipment) != arrives || !arrives && time.Since(began) > time.Minute/2 {
				t.Errorf("at %d bytes a second it ended after %v with the error %v", bytesPerSecond, time.Since(began), err)
			}
			near.Close()
			time.Sleep(time.Minute)
		})
	}
}

func TestAKeeperTellsOfOneShipmentWhileAnotherIsComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard := make(chan peer.News, 2)
		k := Keeper{Goroutines: 2, listener: func(news peer.News) { heard <- news }, Receive: func(ticket uint64, _ [][]byte) error {
			time.Sleep(time.Duration(ticket) * time.Hour)
			return nil
		}}
		sent := Sent{PackedBytes: 2, Parcels: []Parcel{{Length: 1, Gateway: 1}, {Offset: 1, Length: 1, Gateway: 2}}}
		task, began := &Task{Plans: []Plan{{Plan: ledger.Plan{Pieces: make([]ledger.Piece, 1)}, Sent: []Sent{sent}}}}, time.Now()
		go func() { _, _ = k.collect(task) }()
		if news := <-heard; news != Shipped(1) || time.Since(began) != time.Hour {
			t.Errorf("after %v the news was %q", time.Since(began), news)
		}
		<-heard
	})
}
