package client

import (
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
