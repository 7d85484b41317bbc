package backup

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"
)

func inBlocks(t testing.TB, snapshot []byte) []byte {
	file := bytes.NewBufferString(backupLine)
	blocks := &parityWriter{w: file}
	_, err := blocks.Write(snapshot)
	if err := errors.Join(err, blocks.Close()); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// A badSector cannot be read.
type badSector struct {
	*bytes.Reader
	start int
}

func (b badSector) Read(data []byte) (int, error) {
	at := int(b.Size()) - b.Len()
	if at < b.start {
		data = data[:min(len(data), b.start-at)]
	} else if at < b.start+4096 {
		return 0, &fs.PathError{Op: "read", Err: syscall.EIO}
	}
	return b.Reader.Read(data)
}

func TestARunOfBadBytesCostsASnapshotNothing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		snapshot := make([]byte, 1+random.IntN(3*groupBytes))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(snapshot)
		file := inBlocks(t, snapshot)
		at := random.IntN(len(file)) >> random.IntN(2) >> (random.IntN(2) * 16)
		var backup io.Reader = failingFile{badSector{bytes.NewReader(file), at &^ 4095}}
		if seed%2 == 0 {
			clear(file[at:min(len(file), at+1+random.IntN(28<<10))])
			backup = bytes.NewReader(file)
		}
		if read, err := io.ReadAll(snapshotIn(bufio.NewReaderSize(backup, headBytes))); err != nil || !bytes.HasPrefix(read, snapshot) {
			t.Fatalf("seed %d: damage at %d has spoilt it: %v", seed, at, err)
		}
	}
}

func FuzzBlocks(f *testing.F) {
	f.Add([]byte("a snapshot"), uint32(20), uint32(5000))
	f.Fuzz(func(t *testing.T, snapshot []byte, flip, cut uint32) {
		file := inBlocks(t, snapshot)
		file[int(flip)%len(file)] ^= 1
		if read, _ := io.ReadAll(snapshotIn(bufio.NewReaderSize(bytes.NewReader(file), headBytes))); !bytes.HasPrefix(read, snapshot) {
			t.Error("one bad bit has spoilt it")
		}
		for _, broken := range [][]byte{snapshot, file[:int(cut)%len(file)]} {
			if _, err := io.ReadAll(snapshotIn(bufio.NewReaderSize(bytes.NewReader(broken), headBytes))); err != nil {
				t.Error(err)
			}
		}
	})
}
