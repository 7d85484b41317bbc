package frozen

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAProgramWritesOnlyInItsScratchFolder(t *testing.T) {
	const given, scratch, create, writeRight = firstFolder, firstFolder + 1, 1, 1 << 6
	root := t.TempDir()
	s := system{folders: [2]string{filepath.Join(root, "given"), filepath.Join(root, "scratch")}}
	defer s.close()
	if err := errors.Join(os.Mkdir(s.folders[0], 0o700), os.Mkdir(s.folders[1], 0o700), os.WriteFile(filepath.Join(s.folders[0], "a"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		folder, flags, rights uint64
		name                  string
		want                  error
	}{
		{given, 0, 0, "a", nil}, {scratch, create, writeRight, "b", nil}, {given, 0, 0, "b", fs.ErrNotExist},
		{given, 0, writeRight, "a", fs.ErrPermission}, {given, create, 0, "b", fs.ErrPermission}, {scratch, 0, 0, "../given/a", fs.ErrPermission},
	} {
		m := append(make(memory, 8), c.name...)
		if err := s.call("path_open", m, []uint64{c.folder, 0, 8, uint64(len(c.name)), c.flags, c.rights, 0, 0, 0}); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheHeapStartsAfterEveryFunctionsAddress(t *testing.T) {
	const headerBytes, functionSection = 8, 3
	for _, m := range Methods {
		module := bytes.NewBuffer(must(m.program())[headerBytes:])
		for must(module.ReadByte()) != functionSection {
			module.Next(int(must(binary.ReadUvarint(module))))
		}
		must(binary.ReadUvarint(module))
		if end := 0x1000_0000 + must(binary.ReadUvarint(module))<<16; end > heapStart {
			t.Errorf("the functions of method %d end at %#x", m.Number, end)
		}
	}
}
