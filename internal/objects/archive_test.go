package objects

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestInterimObjectsComeLastInAnArchive(t *testing.T) {
	holders := startHolders(t, 1, nil)
	value, input, other := keepEverywhere(t, holders, []byte("value")), keepEverywhere(t, holders, []byte("input")), keepEverywhere(t, holders, []byte("other"))
	var archive bytes.Buffer
	must(0, holders[0].WriteArchive(t.Context(), &archive, []Name{value, input, other}, []Name{value, other}, func() bool { return true }, 0))
	var read []Name
	must(ReadArchive(bufio.NewReader(&archive), func(name Name, _ []byte) error { read = append(read, name); return nil }))
	if !slices.Equal(read, []Name{input, value, other}) {
		t.Errorf("a restore that runs out of room would have taken them in the order %v", read)
	}
}

func TestAnArchiveIsNotSilentOverLostObjects(t *testing.T) {
	var archive strings.Builder
	lost := []Name{NameOf(1, []byte("a")), NameOf(1, []byte("b"))}
	must(0, startHolders(t, 1, nil)[0].WriteArchive(t.Context(), &archive, lost, lost[:1], func() bool { return true }, 0))
	if lines := strings.Count(archive.String(), heading(filler)); lines != len(lost) {
		t.Errorf("the archive is %q", archive.String())
	}
	must(ReadArchive(bufio.NewReader(strings.NewReader(archive.String())), func(name Name, _ []byte) error {
		return fmt.Errorf("a restore is given %v", name)
	}))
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
