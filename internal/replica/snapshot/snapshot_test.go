package snapshot

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
)

func FuzzStream(f *testing.F) {
	store, err := folder.Folder{FS: vfs.NewMem()}.OpenPebble("/store", true, func(error) {})
	if err != nil {
		f.Fatal(err)
	}
	defer store.Close()
	batch := store.NewBatch()
	checkpoint.MachineWriter(batch).Set([]byte("key"), []byte("value"))
	if err := batch.Commit(); err != nil {
		f.Fatal(err)
	}
	var sound bytes.Buffer
	if err := Write(&sound, checkpoint.Checkpoint{}, checkpoint.MachineReader(store)); err != nil {
		f.Fatal(err)
	}
	f.Add(sound.Bytes())
	f.Add(sound.Bytes()[:sound.Len()-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		chunks, _, err := Open(bytes.NewReader(data))
		if err == nil && chunks.copyTo(store, func(int) error { return nil }) == nil && !bytes.HasPrefix(data, sound.Bytes()) {
			t.Error("a changed stream passed its checksums")
		}
	})
}
