package wait

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAReaderThatCrawlsIsGivenUpOn(t *testing.T) {
	for bytesPerSecond, want := range map[int64]error{0: os.ErrDeadlineExceeded, 10_000: os.ErrDeadlineExceeded, 20_000: nil} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			go func() {
				for For(t.Context(), time.Second) {
					_, _ = io.CopyN(io.Discard, far, bytesPerSecond)
				}
			}()
			w := &Impatient{To: near, SetDeadline: near.SetWriteDeadline, Patience: time.Minute}
			var err error
			for i := 0; i < 30 && err == nil; i++ {
				time.Sleep(time.Minute) // the writer's own slowness is not held against the reader
				_, err = w.Write(make([]byte, 100_000))
			}
			if !errors.Is(err, want) {
				t.Errorf("at %d bytes a second: %v", bytesPerSecond, err)
			}
		})
	}
}
