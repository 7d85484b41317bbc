package proof

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
)

// quoted is how many bytes a message shows on each side of a difference.
const quoted = 40

// compareFigures quotes the first place where a stated file is not what write gives. It holds neither, since a map may have gigabytes.
func compareFigures(name string, write func(io.Writer) error, stated io.Reader) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(write(writer)) }()
	if err := compareStreams(bufio.NewReader(stated), bufio.NewReader(reader)); err != nil {
		return &LinkError{"figures in " + name, err}
	}
	return nil
}

func compareStreams(stated, rebuilt *bufio.Reader) error {
	var before []byte // the end of what is the same
	for line := 1; ; {
		got, statedErr := stated.Peek(stated.Size())
		want, rebuiltErr := rebuilt.Peek(rebuilt.Size())
		for _, err := range []error{statedErr, rebuiltErr} {
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		if len(got) == 0 && len(want) == 0 {
			return nil
		}
		same := len(got)
		if !bytes.Equal(got, want) {
			for same = 0; same < min(len(got), len(want)) && got[same] == want[same]; {
				same++
			}
		}
		if same == 0 {
			return fmt.Errorf("line %d has %#q, but the raw files and the jobs give %#q", line, excerpt(before, got), excerpt(before, want))
		}
		line, before = line+bytes.Count(got[:same], []byte("\n")), append(before[max(len(before)-quoted, 0):], got[max(same-quoted, 0):same]...)
		_, _ = stated.Discard(same) // which were peeked at
		_, _ = rebuilt.Discard(same)
	}
}

// excerpt returns the part of a line around where two texts meet.
func excerpt(before, after []byte) string {
	before = before[max(len(before)-quoted, bytes.LastIndexByte(before, '\n')+1):]
	after, _, _ = bytes.Cut(after[:min(quoted, len(after))], []byte("\n"))
	return strings.TrimSpace(string(before) + string(after))
}
