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
		"storm,rain,source (gauge; radar)\nÉlise,1.5,a; b\n" + bob + ",0.125,c\n",
		"storm,rain,note\n\ufeffÉlise,1.5,\"wet\nand cold\"\n" + bob + ",0.125,\n",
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
		"\n":                                             "it is empty",
		"rain\n":                                         "no rows",
		"PK\x03\x04":                                     "workbook",
		"Storms of 2026\nrain\n1\n":                      `args has {rain}, but the table's first row names only ["Storms of 2026"]`,
		"rain,rain\n1,2\n":                               "two of its columns",
		"id,rain\n1,2\n3\n":                              "row 3 has 1 cells",
		"rain\n1\n1,5\n":                                 "row 3 has 2 cells",
		"rain\n\"1,250\"\n":                              `row 2, column "rain": a model could misread "1,250"`,
		"id\train\n1\t2,5\n":                             `could misread "2,5"`,
		"id;rain\n1;1.250,5\n":                           `could misread "1.250,5"`,
		"id;rain\n1;1\u00a0250\n":                        "could misread",
		"id;rain\n1;1.250\n2;0,5\n":                      "the point in row 2 may mark thousands",
		"id;rain\n1;800\n2;1.250\n":                      "the point in row 3 may mark thousands",
		"id,rain\na,1\nb,2\nTotal,3\n\n":                 "row 4 looks like a row of totals",
		"rain\n1\n#DIV/0!\n":                             `row 3, column "rain": "#DIV/0!" is`,
		"id;rain\n1;#N/A\n":                              "a spreadsheet's error",
		"rain\n\xe9\n":                                   "save the file as UTF-8",
		"rain\n1\n\"2\n3\n":                              "row 3: ",
		"rain\nmm\n40\n":                                 `row 2, column "rain": "mm" is no number`,
		"rain\nm3\n40\n":                                 "is no number",
		"rain\ndry\ndry\ndry\n40\n":                      "is no number",
		"rain\n4 cm\nabout 50\n60\n":                     "is no number",
		"rain, mm;storm\n12,5;Ada\n":                     `names only ["rain, mm" "storm"]`,
		"no,id,rain\n1,a,4\n2,Total,\n":                  "row 3 looks like a row of totals",
		"rain\n12k\n40\n":                                "could misread",
		"rain\n12a\n4.5\n":                               "is no number",
		"rain\nwet\n\ufeffrain\ndry\n":                   "row 3 repeats the header",
		"id,rain\na,7\nb,5\nc,9\nd,6\ne,8\nSum,36\n":     "row 7 looks like a row of totals",
		"id,area,rain\na,north,40\nb,all,60\nSum,,100\n": "row 4 looks like a row of totals",
		"id,rain\na,50.0\nb,31.3\nc,18.7\ncatchment,100.0\n":        "row 5 looks like a row of totals",
		"rain,id\n1,a\n2,b\n3,Total\n":                              "row 4 looks like a row of totals",
		"id;rain\na;1,5\nb;2\nSumme;3,5\nMittel;1,75\n":             "row 4 looks like a row of totals",
		"id,rain\n1,40\n2,60\n,100\n":                               "row 4 looks like a row of totals",
		"id,rain\na,1\nb,2\nc,7\nd,4\ne,5\nJumla,19\n":              "row 7 looks like a row of totals",
		"id,rain\na,41.3\nb,92.7\nc,50.2\nJumla,184.2\n":            "row 5 looks like a row of totals",
		"id,rain\na,40\nb,90\nc,50\nwhole basin,180\n":              "row 5 looks like a row of totals",
		"id,rain\na,40\nb,60\nAll dikes,80\nTotal loss,180\n":       "row 5 looks like a row of totals",
		"id,rain\na,0.2\nb,0.1\nc,0.3\nSum,0.7\n":                   "row 5 looks like a row of totals",
		"id,rain\nTotal,100\na,40\nb,60\n":                          "row 2 looks like a row of totals",
		"id,rain\na,40\nb,60\nc,75\nAverage,58.3\n":                 "row 5 looks like a row of averages",
		"id,rain\na,40\nb,0\nc,80\nAverage,40\n":                    "row 5 looks like a row of averages",
		"id,rain\na,4\nb,7\nc,9\nAverage,7\n":                       "row 5 looks like a row of averages",
		"id,rain\na,0.2\nb,0.5\nc,0.6\nMean,0.4\n":                  "row 5 looks like a row of averages",
		"id,rain\nTotal,31\na,12\nb,9\nc,9\n":                       "row 2 looks like a row of totals",
		"id,rain\na,4\nb,8\nc,9\nAverage,7\nMin,4\nMax,9\n":         "row 5 looks like a row of averages",
		"id,rain\na,4\nb,5\nc,90\nMax,90\nMean,33\nStd dev,49\n":    "row 6 looks like a row of averages",
		"id,rain\na,4\nb,8\nc,9\nAverage rain,7\n":                  "row 5 looks like a row of averages",
		"id,rain\nmin,10\nlow,20\nhigh,70\nmax,100\nAverage,50\n":   "row 6 looks like a row of averages",
		"id,rain\na,4\nb,8\nc,9\nAverage,7\nRange,5\n":              "row 5 looks like a row of averages",
		"id,rain\nmean,4\nmean,8\nmean,9\nAverage,7\n":              "row 5 looks like a row of averages",
		"id,soil,rain\na,Average,4\nb,dry,8\nc,wet,9\nAverage,,7\n": "row 5 looks like a row of averages",
		"rain, note\nwet, \"old\ndry, pipe of 12\"\n":               "row 2: a quote mark joins",
		"rain,note\n40,\"old\n50, pipe of 12\"\n":                   "row 2: a quote mark joins",
		"rain,from\n1,gauge\n2,\"\n4,\"\n":                          "row 3: a quote mark joins",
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

func TestNoFormattedNumberOrErrorReachesAModel(t *testing.T) {
	for _, cell := range []string{
		"12 500", "1.250.000", "12,5%", "5 %", "1.250,00 €", "1,250 m3", "$12", "R$ 5", "EUR 1.250,00", "(40)", "40-", "−3", "1'250", "1,25,000",
		"CHF 500.00", "$1.2M", "500k", "1.2E−03", "500 k€", "1.2M €", "US$1.2M", "$1.2 million", "1.2 million", "kr 500.00", "CHF500.00", "EUR 500", "3 Mio. €",
		"#NV", "#N/B", "#¡DIV/0!", "#ЗНАЧ!", "Err:502", "Fehler:502", "####",
	} {
		for _, separator := range []string{",", ";", "\t"} {
			for _, other := range []string{"900", cell} {
				text := strings.ReplaceAll("id|rain\na|\""+cell+"\"\nb|\""+other+"\"\n", "|", separator)
				if _, err := rowsOf(text, "{rain}"); err == nil || !strings.Contains(err.Error(), `row 2, column "rain"`) {
					t.Errorf("%q gave %v", text, err)
				}
				spec, _, err := Spec{Table: []byte(text), Args: []string{"{rain}"}, TextColumns: []string{"rain"}}.withTable()
				if err != nil || !bytes.Contains(spec.Inputs[contract.TableInput], []byte(cell)) {
					t.Errorf("as text, %q gave %v", text, err)
				}
			}
		}
	}
}

func TestOrdinaryColumnsPassAsTheyAreWritten(t *testing.T) {
	for _, cells := range []string{
		"Ada|Bea|1953", "12|12a|13|J-7", "2027-01-04|04.01.2027|1/4/27|12:30", "1.5||NA|nan|-|-9999|1e-3|1.0D+03", "1|2|3|6", "1|2|3|6|12|24", "5|10|15|30|60|120", "10|20|30", "24|48|72|144", "12.5|37.5|25|75", "123|456|579", "1e308|1e-9|1.7e308",
		"10 min|6h", "1|2|3|6|12|24|48|96|192", "10m|30m", "100-year|RCP 4.5|12 500 Main St", "1.2.3|10.0.0.1|1,2,3", "EPSG:4326|host:500|#north", "RS 12.34|km 10.25|TOP 10|CAD2|kr1|Fr. 13.05.2022", "raise the $5 levy|plan B for €2",
	} {
		text, want := "id,x\n", contract.Encoder{}
		for cell := range strings.SplitSeq(cells, "|") {
			text += "summer,\"" + cell + "\"\n"
			want.Text(cell)
		}
		if got, err := rowsOf(text, "{x}"); err != nil || !bytes.HasSuffix(got, want) {
			t.Errorf("%s gave %q, %v", cells, got, err)
		}
	}
	for _, text := range []string{"season,x\nwinter,10\nspring,20\nsummer,30\n", "x,breach\n5,none\n5,partial\n5,total\n", "x,note\n10,light\n20,usual\n30,\n",
		"pumps,x\nall pumps,3\ntwo pumps,2\none pump,1\n", "year,x\ndry,10\nwet,30\naverage,20\n", "tide,x\nlow,1\nhigh,3\nspring,4\nmean,2\n", "breach,x\ntotal,100\npartial,50\nnone,0\n",
		"year,x\ndry,5\naverage,5\nwet,5\ndry,5\naverage,5\nwet,5\n", "tide,x\nmin,1\nlow,2\nhigh,4\nmean,3\nmax,5\n",
		"run,x\na,5\nb,5\nc,5\nmin,5\nmax,5\n", "run,x\na,2\nb,3\nc,4\nmin,1\nmax,4\n", "tide,x\nlow,1\nmid,2\nhigh,3\nmean high water,2\n"} {
		if _, err := rowsOf(text, "{x}"); err != nil {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAMeanTideForEachSiteIsACase(t *testing.T) {
	for _, rows := range []string{
		"min,2,0.03\nmean,3,0.03\nmax,4,0.03\nmin,5,0.03\nmean,6,0.03\nmax,7,0.03\nmin,1,0.03\nmean,4,0.03\nmax,8,0.03\n",
		"mean,2,0.03\nmean,3,0.03\nmean,5,0.03\nmean,9,0.03\n",
		"low,2,0.03\nlow,1,0.03\nlow,3,0.03\nmean,2,0.03\nmean,1,0.03\nmean,3,0.03\n",
	} {
		if _, err := rowsOf("tide,level,n\n"+rows, "{level}", "{n}"); err != nil {
			t.Errorf("%q gave %v", rows, err)
		}
	}
}

func TestATextColumnIsNeverHalfRewritten(t *testing.T) {
	for _, text := range []string{"id;x\na;1.250\nb;1,250\n", "id;x\na;3,4\nb;1,2,3\n"} {
		if _, _, err := (Spec{Table: []byte(text), Args: []string{"{x}"}, TextColumns: []string{"x"}}).withTable(); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}

func TestAnAccentedPlaceholderIsFilledOrRefused(t *testing.T) {
	for _, heading := range []string{"débit", "de\u0301bit", "d\xe9bit"} {
		for _, name := range []string{"débit", "de\u0301bit", "d\xe9bit"} {
			for _, unit := range []string{"", " [mm]"} {
				_, table, err := Spec{Table: []byte("id," + heading + unit + "\na,1\n"), Templates: map[string][]byte{"t": []byte("{id} {" + name + unit + "}")}}.withTable()
				if isUTF8 := !strings.Contains(heading+name, "\xe9"); isUTF8 && (err != nil || len(table.Columns) != 2) || !isUTF8 && (err == nil || !strings.Contains(err.Error(), "UTF-8")) {
					t.Errorf("%q for %q gave %v, %v", name+unit, heading, table, err)
				}
			}
		}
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
