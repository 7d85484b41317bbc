package objects

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
)

// An archive is a backup's objects: each is a heading and its bytes. An empty line ends it.
// If lost objects were left out, a note follows, which readers skip. It has no newline at
// its end, so no archive without it ends the same way.
const lostNote = "lacks %d lost objects."

// interimLine comes before the objects that a restored pool can make again. They are the last.
const interimLine = "interim\n"

// filler is an empty object that stands for each lost one. The search for thousands would otherwise leave the client in silence.
var filler = NameOf(0, nil)

// errOvertaken is for an object that the pool has rightly deleted, since whoever held it forgot its pin.
var errOvertaken = errors.New("a coordinator was restarted or lost the lead during the backup, and has deleted what that needs: take it again")

// heading is the name and its CRC-32, since the hash does not cover the stamp.
func heading(name Name) string {
	return fmt.Sprintf("%s %08x\n", name, crc32.ChecksumIEEE([]byte(name.String())))
}

// WriteArchive writes the objects to w. It leaves out those that are lost, since
// a pool that has lost one needs a backup of the rest all the more. Those that are interim do not
// count, since a restored pool makes them again, as this one does. pinned says whether all pins have held so far.
func (s *Store) WriteArchive(ctx context.Context, w io.Writer, names, interim []Name, pinned func() bool) error {
	lost, remade := 0, setOf(interim)
	marked := false
	for _, name := range slices.Concat(
		slices.DeleteFunc(slices.Clone(names), remade.has),
		slices.DeleteFunc(slices.Clone(names), func(name Name) bool { return !remade.has(name) }),
	) {
		data, err := s.Get(ctx, name)
		switch {
		case !errors.Is(err, ErrNotFound):
		case !s.Inventory.isWanted(name) && !pinned():
			return errOvertaken
		case remade.has(name):
			name, err = filler, nil
		default:
			s.Logger.Error("a backup lacks an object that is lost", "object", name)
			name, err, lost = filler, nil, lost+1
		}
		if err == nil && remade.has(name) && !marked {
			_, err = io.WriteString(w, interimLine)
			marked = true
		}
		if err == nil {
			_, err = io.WriteString(w, heading(name))
		}
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(w)
	if err == nil && lost > 0 {
		_, err = fmt.Fprintf(w, lostNote, lost)
	}
	return err
}

// ReadArchive checks each of an archive's objects, and passes it on.
func ReadArchive(r *bufio.Reader, take func(name Name, data []byte) error) error {
	for {
		line, err := r.ReadSlice('\n')
		switch {
		case err != nil:
			return fmt.Errorf("it is cut short: %w", err)
		case len(line) == 1:
			return nil
		case string(line) == interimLine:
			continue
		}
		text, _, _ := strings.Cut(string(line), " ")
		name, err := ParseName(text)
		if err != nil || heading(name) != string(line) {
			return fmt.Errorf("%.120q is not the heading of an object", line)
		}
		// Memory grows with what arrives, not with what the name claims.
		data, err := io.ReadAll(io.LimitReader(r, int64(name.Size)))
		if err != nil {
			return err
		} else if uint64(len(data)) < name.Size {
			return errors.New("it is cut short")
		}
		if err := name.Check(data); err != nil {
			return err
		}
		if name == filler {
			continue
		}
		if err := take(name, data); err != nil {
			return err
		}
	}
}
