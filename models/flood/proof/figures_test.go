package proof

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestTheFirstDifferenceInAFigureIsQuoted(t *testing.T) {
	start := strings.Repeat("a line that is the same\n", 1000)
	write := func(w io.Writer) error {
		_, err := io.WriteString(w, start+"loss: 1234\nend")
		return err
	}
	for stated, want := range map[string]string{
		"loss: 1234\nend":  "<nil>",
		"loss: 1284\nend":  "figures in f: line 1001 has `loss: 1284`, but the raw files and the jobs give `loss: 1234`",
		"loss: 12":         "figures in f: line 1001 has `loss: 12`, but the raw files and the jobs give `loss: 1234`",
		"loss: 1234\nends": "figures in f: line 1002 has `ends`, but the raw files and the jobs give `end`",
	} {
		if got := fmt.Sprint(compareFigures("f", write, strings.NewReader(start+stated))); got != want {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
}
