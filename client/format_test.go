package client

import (
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const goodConfig = "gateways = ['pool.example.org:443']\nca_pin = 'web-pki'\ntoken = 'SECRET'\n"

func TestAConfigIsReadAsEditorsSaveItOrRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"\uFEFF" + strings.ReplaceAll(goodConfig, "\n", "\r\n"):  "",
		strings.Replace(goodConfig, "pool.", "https://pool.", 1): "host:port",
		strings.Replace(goodConfig, ":443", "", 1):               "host:port",
		strings.Replace(goodConfig, "token", "tokne", 1):         `line 3: unknown key "tokne"`,
		strings.Replace(goodConfig, "token =", "#", 1):           "token is missing",
		strings.Replace(goodConfig, "SECRET", "SEC RET", 1):      "token has a space",
		strings.Replace(goodConfig, "web-pki", "abc", 1):         "pin",
	} {
		_, err := parseConfig([]byte(text))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(goodConfig))
	f.Fuzz(func(t *testing.T, text []byte) {
		if config, err := parseConfig(text); err == nil {
			if _, err := New(config); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestASeedIsAnIntegerOrAText(t *testing.T) {
	for text, want := range map[string]Scalar{`16`: "16", `"16"`: "16", `-0`: "0", `"016"`: "016", `1.5`: "", `1e3`: "", `[]`: ""} {
		var got Scalar
		if err := json.Unmarshal([]byte(text), &got); got != want || (err == nil) != (want != "") {
			t.Errorf("%s: got %q and %v", text, got, err)
		}
	}
}

func TestNoNameBecomesAFormula(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringOf(rapid.RuneFrom([]rune(`=+-@;," a1`))).Draw(t, "name")
		var out strings.Builder
		if err := (JobPage{Jobs: []Job{{Name: name, Labels: []string{name}}}}).WriteCSV(&out); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || strings.ReplaceAll(rows[1][1], "'", "") != name {
			t.Fatalf("%q came back as %q, %v", name, rows, err)
		}
		for _, cell := range append(rows[1], strings.Split(out.String(), ";")...) {
			if strings.IndexAny(strings.TrimLeft(cell, ` "`), "=+-@") == 0 {
				t.Fatalf("%q is a formula", cell)
			}
		}
	})
}

func TestOutputsAsCSVKeepEveryDigit(t *testing.T) {
	var job Job
	if err := json.Unmarshal([]byte(`{"outputs": {"loss": [["-36893488147419103232", "7"]], "none": [], "top": [[0.1], [-0.0]]}}`), &job); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	want := "output,row,column,value\nloss,0,0,-36893488147419103232\nloss,0,1,7\ntop,0,0,0.1\ntop,1,0,-0.0\n"
	if err := job.WriteCSV(&out); err != nil || out.String() != want {
		t.Fatalf("got %q, %v", out.String(), err)
	}
}
