package jobfile

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidepool-compute/tidepool/contract"
)

const cleanTable = "storm,rain\nÉlise,1.5\n\"Bob, the \"\"2nd\"\"\",0.125\n"

func rowsOf(text string, args ...string) ([]byte, error) {
	spec, _, err := Spec{Table: []byte(text), Args: args}.withTable()
	return spec.Inputs[contract.TableInput], err
}

func TestATableIsTheSameHoweverItWasSaved(t *testing.T) {
	want, err := rowsOf(cleanTable, "{storm}", "--rain={rain}")
	if err != nil || !bytes.HasSuffix(want, []byte("0.125\x00\x00\x00\x00\x00\x00\x00\x0eBob, the \"2nd\"")) {
		t.Fatalf("got %q, %v", want, err)
	}
	const bob = `"Bob, the ""2nd"""`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("storm\train\r\nÉlise\t1.5\r\n" + bob + "\t0.125\r\n")
	for _, text := range []string{
		wide, "\ufeff" + strings.ReplaceAll(cleanTable, "\n", "\r\n"), strings.ReplaceAll(cleanTable, "\n", "\r"), strings.TrimSpace(cleanTable),
		"storm;rain;notes, if any\nÉlise;1,5;\n" + bob + ";0,125;\xe9\n",
		"sep=|\nstorm|rain\nÉlise|1.5\n" + bob + "|0.125\n",
		",,\n Rain , Storm ,,\n1.5, Élise,,\n\n0.125, " + bob + ",,\n,,,\n",
		"\"\",\"storm\",\"rain\"\n\"1\",\"Élise\",1.5\n\"2\"," + bob + ",0.125\n",
	} {
		if got, err := rowsOf(text, "{storm}", "--rain={rain}"); !bytes.Equal(got, want) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestAnUnclearTableIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"\n":                             "it is empty",
		"rain\n":                         "no rows",
		"PK\x03\x04":                     "workbook",
		"Storms of 2026\nrain\n1\n":      `args has {rain}, but the table's first row names only ["Storms of 2026"]`,
		"rain,rain\n1,2\n":               "two of its columns",
		"id,rain\n1,2\n3\n":              "row 3 has 1 cells",
		"rain\n1\n1,5\n":                 "row 3 has 2 cells",
		"rain\n\"1,250\"\n":              `row 2, column "rain": a model could misread "1,250"`,
		"id\train\n1\t2,5\n":             `could misread "2,5"`,
		"id;rain\n1;1.250,5\n":           `could misread "1.250,5"`,
		"id;rain\n1;1\u00a0250\n":        "could misread",
		"id;rain\n1;1.250\n2;0,5\n":      "the point in row 2 may mark thousands",
		"id;rain\n1;800\n2;1.250\n":      "the point in row 3 may mark thousands",
		"id,rain\na,1\nb,2\nTotal,3\n\n": "row 4 looks like a row of totals",
		"rain\n1\n#DIV/0!\n":             `row 3, column "rain": "#DIV/0!" is`,
		"id;rain\n1;#N/A\n":              "a spreadsheet's error",
		"rain\n\xe9\n":                   "save the file as UTF-8",
		"rain\n1\n\"2\n3\n":              "row 3: ",
	} {
		if _, err := rowsOf(text, "{rain}"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	if _, err := rowsOf("loss,rain\ntotal,#1\ntotal loss,#FFF\n", "{rain}"); err != nil {
		t.Error(err)
	}
	if _, err := rowsOf(cleanTable, "{{}rain}", `{"a": 1}`); err == nil || !strings.Contains(err.Error(), "changes nothing") {
		t.Errorf("got %v", err)
	}
}

func FuzzTable(f *testing.F) {
	f.Add(cleanTable, "{{}{rain}{{storm}}{")
	f.Add("sep=;\ra;b\r1,5;\"x\ny\"", "{ A }")
	f.Fuzz(func(t *testing.T, text, arg string) {
		spec, table, err := Spec{Table: append([]byte{}, text...), Args: []string{arg}}.withTable()
		if err != nil {
			if strings.ContainsAny(err.Error(), "\n\r\x1b") {
				t.Errorf("%q is not one plain line", err)
			}
			return
		}
		d := contract.Decoder{Rest: spec.Inputs[contract.TableInput][8*(table.Rows+1):]}
		for range int(table.Rows) * len(table.Columns) {
			d.Text()
		}
		filled, _ := table.Fill([]byte(arg), slices.Repeat([]string{"\x00"}, len(table.Columns)), len(arg))
		if d.Short || len(d.Rest) > 0 || bytes.Count(filled, []byte{0}) < len(table.Columns) {
			t.Errorf("%+v has the rows %q, and fills in %q", table, spec.Inputs[contract.TableInput], filled)
		}
	})
}
