package backup

import (
	"bufio"
	"bytes"
	"io"
	"os"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// headBytes of a backup show its format, and how far its pool had come.
const headBytes = len(backupLine) + groupBytes

// A Head keeps the start of a backup that is written to it.
type Head []byte

func (h *Head) Write(data []byte) (int, error) {
	*h = append(*h, data[:min(len(data), headBytes-len(*h))]...)
	return len(data), nil
}

// MayLack reports whether a file is a backup with confirmed changes that this one may not have.
func (h *Head) MayLack(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	other, err := openSource(replica.Config{}, path)
	if err != nil {
		return false
	}
	defer other.close()
	own := replica.OpenBackup("", func() (io.Reader, error) {
		return snapshotIn(bufio.NewReaderSize(bytes.NewReader(*h), headBytes)), nil
	})
	return own.MayLack(other.Source)
}
