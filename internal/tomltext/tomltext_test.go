package tomltext_test

import (
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

type file struct {
	Note  string
	Table struct{ Count int }
	Depth *float64
	On    bool
	Names []string
	Host  netip.Addr
	Rows  []struct{ Count uint64 }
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

func TestErrorsNameTheCause(t *testing.T) {
	const noBreak = "a no-break space (U+00A0) is not allowed here: type a plain space, or none"
	for text, want := range map[string]string{
		"\u00a0on = true":         "line 1, column 1: " + noBreak,
		"on\u00a0= true":          "line 1, column 3: " + noBreak,
		"on =\u00a0true":          "line 1, column 5: " + noBreak,
		"\nnote = 'é'\u00a0# why": "line 2, column 11: " + noBreak,
		"depth = 2\u00a0000":      "line 1, column 10: " + noBreak,
		"on = \u200btrue":         "an invisible character (U+200B) is not allowed here: type a plain space, or none",
		"note = “x”":              "unexpected character U+201C '“' at start of value",
		`note = "C:\é"`:           "invalid escape character U+00E9 'é'",
		"note = 'M\xfcller'":      "the byte 0xFC is not UTF-8: save the file as UTF-8",
		"[table]\ncount = 1.5":    `"table.count" has a fraction where a whole number is needed`,
		"table = {count = 'x'}":   `"table" has a text where a whole number is needed`,
		"[[rows]]\ncount = true":  `"rows.count" has true or false where a whole number is needed`,
		"depth = '2'":             `"depth" has a text where a number is needed`,
		"on = 'yes'":              `"on" has a text where true or false is needed`,
		"note = 2027-01-04":       `"note" has a date or time where a text in quotes is needed`,
		"[note]":                  `"note" has a table where a text in quotes is needed`,
		"host = [1]":              `"host" has a list where a text in quotes is needed`,
		"names = 'x'":             `"names" has a text where a list is needed`,
		"names = [1]":             `"names" has a whole number where a text in quotes is needed`,
		"table = 3":               `"table" has a whole number where a table is needed`,
		"[[table]]":               `"table" has a list of tables where a table is needed`,
	} {
		if err := tomltext.Decode([]byte(text), new(file)); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, text := range []string{"note = 'x\n", "[table", "on =\u00a0", "names = [\n1,\n"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(_ *testing.T, text []byte) { _ = tomltext.Decode(text, new(file)) })
}
