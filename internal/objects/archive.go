package objects

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
)

// An archive is a backup's objects: each is a heading and its bytes. An empty line ends it.
// If anything that the pool has lost was left out, a note follows, which readers skip. It has no newline at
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
// count, since a restored pool makes them again, as this one does. pinned says whether all pins have held so far,
// and lost counts what the backup lacks already.
func (s *Store) WriteArchive(ctx context.Context, w io.Writer, names, interim []Name, pinned func() bool, lost int) error {
	remade := setOf(interim)
	marked := false
	for name, read := range s.getEach(ctx, slices.Concat(
		slices.DeleteFunc(slices.Clone(names), remade.has),
		slices.DeleteFunc(slices.Clone(names), func(name Name) bool { return !remade.has(name) }),
	)) {
		err := read.err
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
			_, err = w.Write(read.data)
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

// ReadArchive passes on each sound object of an archive, whatever damage or other bytes lie before and between them.
// take must not keep the data. It returns the remnants: stretches that may end with a sound object whose heading is damaged.
func ReadArchive(r io.Reader, take func(name Name, data []byte) error) (remnants []Range, err error) {
	var splitter archiveSplitter
	objects := bufio.NewScanner(r)
	objects.Buffer(make([]byte, 0, 1<<20), MaxBytes+2*maxHeadingBytes) // it grows with what arrives, not with what a name claims
	objects.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		used, object := splitter.next(data, atEnd)
		splitter.offset += uint64(used)
		return used, object, nil
	})
	for objects.Scan() {
		if err := take(splitter.name, objects.Bytes()); err != nil {
			return nil, err
		}
	}
	return splitter.remnants, objects.Err()
}

type archiveSplitter struct {
	name Name
	// offset is that of the data that comes next, and explained is how far all before it is an object or a remnant.
	offset, explained uint64
	remnants          []Range
}

func (s *archiveSplitter) next(data []byte, atEnd bool) (used int, object []byte) {
	for from := 0; ; {
		var start, end int
		if s.name, start, end = nextHeading(data, from); end == 0 {
			if atEnd {
				s.endRemnant(max(0, bytes.LastIndexByte(data, '\n')))
			}
			return max(from, len(data)-maxHeadingBytes), nil
		}
		s.endRemnant(len(bytes.TrimSuffix(data[:start], []byte(interimLine))))
		switch after := end + int(s.name.Size); {
		case after > len(data) && !atEnd:
			return start, nil
		case after <= len(data) && s.name.Check(data[end:after]) == nil:
			if s.explained = s.offset + uint64(after); s.name != filler {
				return after, data[end:after]
			}
		}
		from = end // a copy that has skipped a bad sector has the next heading sooner than this one says
	}
}

func (s *archiveSplitter) endRemnant(at int) {
	if end := s.offset + uint64(at); end > s.explained {
		s.remnants, s.explained = append(s.remnants, Range{s.explained, end - s.explained}), end
	}
}

const maxHeadingBytes = 128

// headingAtEnd may take the last digits of whatever came before for the first of the stamp.
var headingAtEnd = regexp.MustCompile(`(\d{1,20})-[0-9a-f]{64}-\d+ [0-9a-f]{8}\n$`)

// nextHeading returns an end of zero if there is none.
func nextHeading(data []byte, from int) (name Name, start, end int) {
	const sumBytes = len(" 01234567\n")
	end = from
	for line := range bytes.Lines(data[from:]) {
		end, line = end+len(line), line[max(0, len(line)-maxHeadingBytes):]
		if len(line) < 2*len(name.Hash) || line[len(line)-sumBytes] != ' ' { // which is far quicker to see
			continue
		}
		match := headingAtEnd.FindSubmatch(line)
		for digit := 0; match != nil && digit < len(match[1]); digit++ {
			text := string(match[0][digit:])
			if name, err := ParseName(text[:len(text)-sumBytes]); err == nil && heading(name) == text {
				return name, end - len(text), end
			}
		}
	}
	return Name{}, 0, 0
}
