package objects

import (
	"bufio"
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestOnlyInterimObjectsMayBeLeftOutOfAFullDisk(t *testing.T) {
	holders := startHolders(t, 1, nil)
	value, input, other := keepEverywhere(t, holders, []byte("value")), keepEverywhere(t, holders, []byte("input")), keepEverywhere(t, holders, []byte("other"))
	var archive bytes.Buffer
	if err := holders[0].WriteArchive(t.Context(), &archive, []Name{value, input, other}, []Name{value, other}, func() bool { return true }); err != nil {
		t.Fatal(err)
	}
	for room := range 4 {
		var disk []Name
		leftOut, err := ReadArchive(bufio.NewReader(bytes.NewReader(archive.Bytes())), func(name Name, _ []byte) error {
			if len(disk) == room {
				return ErrFull
			}
			disk = append(disk, name)
			return nil
		})
		if room == 0 && !errors.Is(err, ErrFull) || room > 0 && (err != nil || leftOut != 3-room || !slices.Contains(disk, input)) {
			t.Errorf("with room for %d it took %v and left out %d: %v", room, disk, leftOut, err)
		}
	}
}

func FuzzReadArchive(f *testing.F) {
	name := NameOf(7, []byte("x"))
	f.Add([]byte(heading(name) + "x" + interimLine + heading(name) + "x\n"))
	f.Fuzz(func(t *testing.T, archive []byte) {
		_, _ = ReadArchive(bufio.NewReader(bytes.NewReader(archive)), func(name Name, data []byte) error {
			if err := name.Check(data); err != nil {
				t.Error(err)
			}
			return nil
		})
	})
}
