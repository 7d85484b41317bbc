package gateway

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/disk"

	"github.com/tidepool-compute/tidepool/contract"
)

func fetchFrom(blobs map[contract.Hash][]byte) fetchFunc {
	return func(hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
		rest := blobs[hash][offset:]
		return io.NopCloser(bytes.NewReader(rest)), int64(len(rest)), nil
	}
}

func TestTheCacheLeavesItsDiskToOthersAndServesWhatDoesNotFit(t *testing.T) {
	const diskSize, reserve = 10_000, 2500
	blobs, others := map[contract.Hash][]byte{}, int64(0)
	c, err := openCache(t.TempDir(), DefaultCacheBytes, fetchFrom(blobs))
	if err != nil {
		t.Fatal(err)
	}
	free := func() int64 { return diskSize - others - diskBytes(c.dir) }
	c.measure = func(string) (*disk.UsageStat, error) {
		return &disk.UsageStat{Total: diskSize, Free: uint64(free())}, nil
	}
	for i, size := range []int{2000, 2000, 2000, 2000, 2000, 7000, 9000, 2000, 2000, 2000} {
		blob := append([]byte{1, 2, 3, 4}, bytes.Repeat([]byte{byte(i)}, size-4)...)
		blobs[contract.HashOf(blob)] = blob
		file, err := c.open(t.Context(), 1, contract.HashOf(blob))
		if err != nil {
			t.Fatal(err)
		}
		end, _ := file.Seek(0, io.SeekEnd)
		_, _ = file.Seek(2, io.SeekStart)
		got, _ := io.ReadAll(file)
		if file.Close(); end != int64(size) || !bytes.Equal(got, blob[2:]) || free() < reserve {
			t.Fatalf("of blob %d it gave %d bytes, ending at %d, and left %d free", i, len(got), end, free())
		}
	}
	others = 3000
	if c.trim(); free() != 3000 {
		t.Errorf("another program has taken some of the disk, and %d bytes are free", free())
	}
	for _, e := range c.entries {
		e.used = time.Now().Add(-inUseFor)
	}
	if c.trim(); diskBytes(c.dir) != 2000 {
		t.Errorf("it keeps %d bytes that nobody uses, with %d free", diskBytes(c.dir), free())
	}
}

func TestACacheWhoseDiskFailsStillServesAndSaysSoUntilItIsMended(t *testing.T) {
	blob := []byte("a kernel")
	c, err := openCache(filepath.Join(t.TempDir(), "blobs"), DefaultCacheBytes, fetchFrom(map[contract.Hash][]byte{contract.HashOf(blob): blob}))
	if err != nil {
		t.Fatal(err)
	}
	wantServed := func(troubled bool) {
		t.Helper()
		file, err := c.open(t.Context(), 1, contract.HashOf(blob))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if got, _ := io.ReadAll(file); !bytes.Equal(got, blob) || (c.trouble() != "") != troubled {
			t.Errorf("it gave %q, and says %q", got, c.trouble())
		}
	}
	// A file in the folder's place stops root too.
	if err := errors.Join(os.Remove(c.dir), os.WriteFile(c.dir, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	wantServed(true)
	_ = os.Remove(c.dir)
	wantServed(false)
}
