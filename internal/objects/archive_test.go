package objects

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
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
		leftOut, err := ReadArchive(bufio.NewReader(bytes.NewReader(archive.Bytes())), func(name Name, _ []byte, _ bool) error {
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

func TestAnArchiveIsNotSilentOverLostObjects(t *testing.T) {
	var archive strings.Builder
	lost := []Name{NameOf(1, []byte("a")), NameOf(1, []byte("b"))}
	must(0, startHolders(t, 1, nil)[0].WriteArchive(t.Context(), &archive, lost, lost[:1], func() bool { return true }))
	if lines := strings.Count(archive.String(), heading(filler)); lines != len(lost) {
		t.Errorf("the archive is %q", archive.String())
	}
	must(ReadArchive(bufio.NewReader(strings.NewReader(archive.String())), func(name Name, _ []byte, _ bool) error {
		return fmt.Errorf("a restore is given %v", name)
	}))
}

func FuzzReadArchive(f *testing.F) {
	name := NameOf(7, []byte("x"))
	f.Add([]byte(heading(name) + "x" + interimLine + heading(name) + "x\n"))
	f.Fuzz(func(t *testing.T, archive []byte) {
		_, _ = ReadArchive(bufio.NewReader(bytes.NewReader(archive)), func(name Name, data []byte, _ bool) error {
			if err := name.Check(data); err != nil {
				t.Error(err)
			}
			return nil
		})
	})
}
