package client

import (
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAskingAboutAnOlderJobKeepsTheReceiptOfTheNewestSeal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.receipt")
	var first, second, later receipts // the first two run at once
	first.load(path)
	second.load(path)
	first.keep(lastChange, keptReceipt{text: "change"})
	first.keepJob(Job{State: Sealed, Ended: time.Unix(2000, 0), Receipt: "new"})
	second.keepJob(Job{State: Sealed, Ended: time.Unix(1000, 0), Receipt: "old"})
	later.load(path)
	header := http.Header{}
	if later.show(header); !slices.Equal(header.Values(ReceiptHeader), []string{"old", "new", "change"}) {
		t.Errorf("it shows %v", header)
	}
}

func TestTheNewestSealKeepsItsReceiptWhateverTheClocksSay(t *testing.T) {
	now := time.Now()
	sealed := func(epoch, order uint64, ended time.Time) Job {
		raw := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), order)
		return Job{State: Sealed, Ended: ended, SealOrder: order, Receipt: base64.RawURLEncoding.EncodeToString(append(raw, make([]byte, 81)...))}
	}
	newest, old := sealed(2, 50, now), sealed(2, 0, now.Add(time.Minute))
	for name, kept := range map[string]Job{
		"a fast clock": sealed(2, 40, now.Add(time.Hour)), "the same second": sealed(2, 49, now), "an earlier epoch": sealed(1, 900, now.Add(time.Hour)),
	} {
		path, header := filepath.Join(t.TempDir(), "config.receipt"), http.Header{}
		var command receipts
		for _, job := range []Job{kept, newest, old} {
			command.load(path)
			command.keepJob(job)
		}
		if command.show(header); !slices.Contains(header.Values(ReceiptHeader), newest.Receipt) {
			t.Errorf("after %s, the pool could lose its newest seal unseen", name)
		}
	}
}
