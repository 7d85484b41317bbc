package client

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"sync"
)

// ReceiptHeader carries the client's receipts to the pool, and the receipt for a change back.
const ReceiptHeader = "Tidepool-Receipt"

// A rollback takes the newest writes, so the newest receipt of each kind finds any that concerns the client.
const (
	lastJob    = iota // the job that was last asked about. An older pool reads only this first one.
	lastSeal          // the job that was sealed last
	lastChange        // the last request that changed anything
	receiptKinds
)

// Each kind has a file of its own, so that commands which run at once lose none of each other's.
var receiptSuffixes = [receiptKinds]string{"", "-seal", "-change"}

// receipts are what the pool has promised. Showing them with each request lets it find out that it has been rolled back.
type receipts struct {
	path string

	mu   sync.Mutex
	kept [receiptKinds]keptReceipt
}

type keptReceipt struct {
	text string
	// date orders only the seals of earlier releases, which have no index.
	date int64
	// index is as [Job.SealOrder].
	index uint64
}

// epoch returns the number that every receipt starts with.
func (k keptReceipt) epoch() uint64 {
	raw, _ := base64.RawURLEncoding.DecodeString(k.text)
	if len(raw) < ed25519.SignatureSize {
		return 0
	}
	return binary.BigEndian.Uint64(raw)
}

// outranks is false across epochs, since a pool that answers in another has given up the kept one's.
func (k keptReceipt) outranks(next keptReceipt) bool {
	return k.epoch() == next.epoch() && cmp.Or(cmp.Compare(k.index, next.index), cmp.Compare(k.date, next.date)) > 0
}

func (r *receipts) load(path string) {
	r.path = path
	for kind := range receiptKinds {
		r.kept[kind] = r.saved(kind)
	}
}

func (r *receipts) saved(kind int) (saved keptReceipt) {
	if r.path == "" {
		return saved
	}
	text, _ := os.ReadFile(r.path + receiptSuffixes[kind])
	if _, _ = fmt.Sscan(string(text), &saved.text, &saved.date, &saved.index); !isWord(saved.text) {
		return keptReceipt{}
	}
	return saved
}

func (r *receipts) show(header http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kept := range r.kept {
		if kept.text != "" {
			header.Add(ReceiptHeader, kept.text)
		}
	}
}

func (r *receipts) keepJob(job Job) {
	r.keep(lastJob, keptReceipt{text: job.Receipt})
	if job.State == Sealed {
		r.keep(lastSeal, keptReceipt{job.Receipt, job.Ended.Unix(), job.SealOrder})
	}
}

func (r *receipts) keep(kind int, receipt keptReceipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if receipt.text == "" || receipt == r.kept[kind] || r.kept[kind].outranks(receipt) {
		return
	}
	r.kept[kind] = receipt
	text := receipt.text
	if kind == lastSeal {
		text = fmt.Sprint(text, " ", receipt.date, " ", receipt.index)
	}
	if r.path != "" && !r.saved(kind).outranks(receipt) {
		// A torn receipt is ignored, so it is not worth an fsync. A config in a read-only folder must still work.
		_ = os.WriteFile(r.path+receiptSuffixes[kind], []byte(text), 0o600)
	}
}
