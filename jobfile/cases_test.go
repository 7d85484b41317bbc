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
	return declaredRows(text, 2, nil, args...)
}

func declaredRows(text string, cases uint64, textColumns []string, args ...string) ([]byte, error) {
	spec, _, err := Spec{Table: []byte(text), Cases: cases, TextColumns: textColumns, Args: args}.withTable()
	return spec.Inputs[contract.TableInput], err
}

func TestATableIsTheSameHoweverItWasSaved(t *testing.T) {
	want, err := declaredRows(cleanTable, 2, []string{"storm"}, "{storm}", "--rain={rain}")
	if err != nil || !bytes.HasSuffix(want, []byte("0.125\x00\x00\x00\x00\x00\x00\x00\x0eBob, the \"2nd\"")) {
		t.Fatalf("got %q, %v", want, err)
	}
	const bob = `"Bob, the ""2nd"""`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("storm\train\r\nÉlise\t1.5\r\n" + bob + "\t0.125\r\n")
	for _, text := range []string{
		wide, "\ufeff" + strings.ReplaceAll(cleanTable, "\n", "\r\n"), strings.ReplaceAll(cleanTable, "\n", "\r"), strings.TrimSpace(cleanTable),
		"storm;rain;notes, if any\nÉlise;1,5;\n" + bob + ";0,125;\xe9\n",
		"storm,rain,source (gauge; radar)\nÉlise,1.5,a; b\n" + bob + ",0.125,c\n",
		"storm,rain,note\n\ufeffÉlise,1.5,\"wet\nand cold\"\n" + bob + ",0.125,\n",
		"Storms of 2026,\n,\n" + cleanTable,
		"sep=|\nstorm|rain\nÉlise|1.5\n" + bob + "|0.125\n",
		",,\n Rain , Storm ,,\n1.5, Élise,,\n\n0.125, " + bob + ",,\n,,,\n",
		"\"\",\"storm\",\"rain\"\n\"1\",\"Élise\",1.5\n\"2\"," + bob + ",0.125\n",
	} {
		if got, err := declaredRows(text, 2, []string{"storm"}, "{storm}", "--rain={rain}"); !bytes.Equal(got, want) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestAnUnclearTableIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"\n":                                          "it is empty",
		"rain\n":                                      "no rows",
		"PK\x03\x04":                                  "workbook",
		"Storms of 2026\nran\n1\n":                    `args has {rain}, but the table's header names only ["Storms of 2026"]`,
		"Rain,\nid,rain\n1,5\n":                       `row 2 names the column "Rain", and so does a row above`,
		"rain,mm\nid,rain\n1,5\n":                     "row 2 names the column",
		"rain,rain\n1,2\n":                            "two of its columns",
		"id,rain\n1,2\n3\n":                           "row 3 has 1 cells",
		"rain\n1\n1,5\n":                              "row 3 has 2 cells",
		"rain\n\"1,250\"\n":                           `row 2, column "rain": "1,250" is not a plain number`,
		"id\train\n1\t2,5\n":                          `"2,5" is not a plain`,
		"id;rain\n1;1.250,5\n":                        `"1.250,5" is not a plain`,
		"id;rain\n1;1\u00a0250\n":                     "could misread",
		"id;rain\n1;1.250\n2;0,5\n":                   "the point in row 2 may mark thousands",
		"id;rain\n1;800\n2;1.250\n":                   "the point in row 3 may mark thousands",
		"rain\n1\n#DIV/0!\n":                          `row 3, column "rain": "#DIV/0!" is`,
		"id;rain\n1;#N/A\n":                           "is not a plain number",
		"rain\n\xe9\n":                                "save the file as UTF-8",
		"rain\n1\n\"2\n3\n":                           "row 3: ",
		"rain\nmm\n40\n":                              `row 2, column "rain": "mm" is not a plain number`,
		"rain, mm;storm\n12,5;Ada\n":                  `names only ["rain, mm" "storm"]`,
		"rain\n12k\n40\n":                             "could misread",
		"rain\n1\n\ufeffrain\n2\n":                    "row 3 repeats the header",
		"rain, note\nwet, \"old\ndry, pipe of 12\"\n": "row 2: a quote mark joins",
		"rain,note\n40,\"old\n50, pipe of 12\"\n":     "row 2: a quote mark joins",
		"rain,from\n1,gauge\n2,\"\n4,\"\n":            "row 3: a quote mark joins",
	} {
		if _, err := rowsOf(text, "{rain}"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	if _, err := rowsOf(cleanTable, "{{}rain}", `{"a": 1}`); err == nil || !strings.Contains(err.Error(), "changes nothing") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAPlainNumberReachesAModelThatReadsNumbers(t *testing.T) {
	for _, cell := range []string{
		"12 500", "1.250.000", "12,5%", "5 %", "1.250,00 €", "1,250 m3", "$12", "R$ 5", "EUR 1.250,00", "(40)", "40-", "−3", "1'250", "1,25,000",
		"CHF 500.00", "$1.2M", "500k", "1.2E−03", "500 k€", "1.2M €", "US$1.2M", "$1.2 million", "1.2 million", "kr 500.00", "CHF500.00", "EUR 500", "3 Mio. €",
		"#NV", "#N/B", "#¡DIV/0!", "#ЗНАЧ!", "Err:502", "Fehler:502", "####",
		"", "NA", "nan", "inf", "-", ".", "30 min", "12a", "1.0D+03", "0x10", "Ada", "2027-01-04",
	} {
		for _, separator := range []string{",", ";", "\t"} {
			for _, other := range []string{"900", cell} {
				text := strings.ReplaceAll("id|rain\na|\""+cell+"\"\nb|\""+other+"\"\n", "|", separator)
				if _, err := rowsOf(text, "{rain}"); err == nil || !strings.Contains(err.Error(), `row 2, column "rain"`) || !strings.HasSuffix(err.Error(), `text_columns = ["rain"]`) {
					t.Errorf("%q gave %v", text, err)
				}
				if rows, err := declaredRows(text, 2, []string{"rain"}, "{rain}"); err != nil || !bytes.Contains(rows, []byte(cell)) {
					t.Errorf("as text, %q gave %v", text, err)
				}
			}
		}
	}
}

func TestPlainNumbersPassAsTheyAreWritten(t *testing.T) {
	cells := []string{"1", "2", "3", "6", "007", "-9999", "+.5", "4.", "1e-3", "1.7E+308"}
	var want contract.Encoder
	for _, cell := range cells {
		want.Text(cell)
	}
	if got, err := declaredRows("id,x\nTotal,"+strings.Join(cells, "\nmean,"), uint64(len(cells)), nil, "{x}"); err != nil || !bytes.HasSuffix(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestARowThatIsNoCaseIsRefused(t *testing.T) {
	const header, cases = "district,rain\n", "north,40\neast,90\nsouth,50\n"
	for text, want := range map[string]string{
		cases + "basin,180":           `4 rows below its header, from "north,40" to "basin,180"`,
		cases + "Average,71":          "cases is 3",
		cases + "Min,40\nMax,90":      "cases = 5",
		cases + "Source: Met Office,": `row 5, column "rain": the cell is empty`,
		"weight,1\n" + cases:          `from "weight,1"`,
		"north,40\n,\nsouth,50\n":     "It has 2 rows",
	} {
		if _, err := declaredRows(header+text, 3, nil, "{rain}"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	if _, err := declaredRows(header+cases, 0, nil, "{rain}"); err == nil || !strings.HasSuffix(err.Error(), "job file: cases = 3") {
		t.Errorf("with no count, got %v", err)
	}
}

func TestATextColumnIsNeverHalfRewritten(t *testing.T) {
	for _, text := range []string{"id;x\na;1.250\nb;1,250\n", "id;x\na;3,4\nb;1,2,3\n"} {
		if _, _, err := (Spec{Table: []byte(text), Cases: 2, Args: []string{"{x}"}, TextColumns: []string{"x"}}).withTable(); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}

func TestAnAccentedPlaceholderIsFilledOrRefused(t *testing.T) {
	for _, heading := range []string{"débit", "de\u0301bit", "d\xe9bit"} {
		for _, name := range []string{"débit", "de\u0301bit", "d\xe9bit"} {
			for _, unit := range []string{"", " [mm]"} {
				_, table, err := Spec{Table: []byte("id," + heading + unit + "\n7,1\n"), Cases: 1, Templates: map[string][]byte{"t": []byte("{id} {" + name + unit + "}")}}.withTable()
				if isUTF8 := !strings.Contains(heading+name, "\xe9"); isUTF8 && (err != nil || len(table.Columns) != 2) || !isUTF8 && (err == nil || !strings.Contains(err.Error(), "UTF-8")) {
					t.Errorf("%q for %q gave %v, %v", name+unit, heading, table, err)
				}
			}
		}
	}
}

func FuzzTable(f *testing.F) {
	f.Add(cleanTable, "{{}{rain}{{rain}}{", uint64(2))
	f.Add("sep=;\ra;b\r1,5;\"x\ny\"", "{ A }", uint64(1))
	f.Fuzz(func(t *testing.T, text, arg string, cases uint64) {
		spec, table, err := Spec{Table: append([]byte{}, text...), Cases: cases % 4, Args: []string{arg}}.withTable()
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
