package tomltext_test

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

type file struct {
	Note  string
	Table struct{ Count int }
}

func TestEditorsChangeNothing(t *testing.T) {
	const plain = "note = '''é\nb'''\n[table]\ncount = 2\n"
	windows := strings.ReplaceAll(plain, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{plain, windows, "\ufeff" + plain, wide} {
		var got file
		if err := tomltext.Decode([]byte(text), &got); err != nil || got.Note != "é\nb" || got.Table.Count != 2 {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"[table]\ncuont = 2":   `line 2: unknown key "table.cuont"`,
		"[table]\ncount = 'x'": "line 2: this key takes another kind of value",
		"\n\nnote = ":          "line 3, column ",
	} {
		if err := tomltext.Decode([]byte(text), new(file)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}
