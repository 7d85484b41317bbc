package jobfile

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidepool-compute/tidepool/contract"
)

const sample = `name = "levee"
kernel = "model.wasm"
args = ["--years", """1
00"""]
seed = 16
shards = 2_000_000

[inputs]
"terrain.asc" = "data/dem.asc"

[limits]
memory = "256MiB"

[outputs.worst]
type = "f64"
length = 2
reduce = "top"
keep = 1000

[outputs.loss]
type = "i64"
length = 682
reduce = "sum"
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func kernel() []byte { return must(os.ReadFile("../docs/vectors/kernel/kernel.wasm")) }

func loadText(t *testing.T, text string) (*Job, error) {
	t.Helper()
	dir := t.TempDir()
	_ = os.Mkdir(filepath.Join(dir, "data"), 0o700)
	for name, data := range map[string][]byte{"job.toml": []byte(text), "model.wasm": kernel(), "data/dem.asc": []byte("dem")} {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(filepath.Join(dir, "job.toml"))
}

func edit(from, to string) string {
	if !strings.Contains(sample, from) {
		panic("the sample lacks " + from)
	}
	return strings.Replace(sample, from, to, 1)
}

func TestAFileAndGoGiveOneContract(t *testing.T) {
	file := must(loadText(t, sample))
	want := &contract.Contract{
		Kernel: contract.HashOf(file.Admitted), Args: []string{"--years", "1\n00"}, Seed: "16", Shards: 2_000_000, MemoryBytes: 256 << 20,
		Inputs: []contract.Input{{Name: "terrain.asc", Hash: contract.HashOf([]byte("dem")), Size: 3}},
		Outputs: []contract.Output{
			{Name: "loss", Type: contract.I64, Length: 682, Reduce: contract.Sum},
			{Name: "worst", Type: contract.F64, Length: 2, Reduce: contract.Top, Keep: 1000},
		},
	}
	want.UseShardClocks() // since this kernel reads the clock
	fromGo := must(New(Spec{
		Name: "levee", Kernel: kernel(), Args: want.Args, Seed: "16", Shards: 2_000_000,
		Inputs: map[string][]byte{"terrain.asc": []byte("dem")}, Outputs: []contract.Output{want.Outputs[1], want.Outputs[0]},
	}))
	for _, job := range []*Job{file, fromGo} {
		if !reflect.DeepEqual(job.Contract, want) || job.Name != "levee" || job.Assurance != "standard" || job.Timeout != 24*time.Hour {
			t.Errorf("got %+v of %q, %q, %v", job.Contract, job.Name, job.Assurance, job.Timeout)
		}
		for _, hash := range []contract.Hash{want.Kernel, contract.HashOf(kernel()), want.Inputs[0].Hash} {
			blob := must(job.OpenBlob(hash))
			if contract.HashOf(must(io.ReadAll(blob))) != hash {
				t.Errorf("OpenBlob(%v) gave another file", hash)
			}
			blob.Close()
		}
	}
}

func TestSpellingsOfOneContract(t *testing.T) {
	want := must(loadText(t, sample)).Contract.Hash()
	for name, text := range map[string]string{
		"CRLF":            strings.ReplaceAll(sample, "\n", "\r\n"),
		"byte order mark": "\uFEFF" + sample,
		"UTF-16":          must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)),
		"text seed":       edit("16", `"16"`),
		"hex seed":        edit("16", "0x10"),
		"exponent":        edit("2_000_000", "2e6"),
		"default memory":  edit(`memory = "256MiB"`, ""),
		"memory in bytes": edit(`"256MiB"`, "268435457"),
		"spaced memory":   edit("256MiB", "0.25 gib"),
		"other path":      edit("data/dem.asc", "./data/../data/dem.asc"),
		"labels":          edit(`name = "levee"`, "assurance = 'strict'\ntimeout = '1h 30m'\ngroup = 'office'"),
	} {
		job, err := loadText(t, text)
		if err != nil || job.Contract.Hash() != want {
			t.Errorf("%s: another contract, or %v", name, err)
		} else if name == "labels" && (job.Name != "job" || job.Assurance != "strict" || job.Timeout != 90*time.Minute || job.Group != "office") {
			t.Errorf("got %q, %q, %v, %q", job.Name, job.Assurance, job.Timeout, job.Group)
		}
	}
}

func TestRefusalsAreOneLineAndNameTheKey(t *testing.T) {
	for text, want := range map[string]string{
		"":                                        "kernel is missing",
		edit("seed = 16", ""):                     "seed is missing",
		edit("seed = 16", "seed = 1\nseed = 2"):   "seed",
		strings.Repeat(`"\n" = 1`+"\n", 2):        `line 2, column 1: key \n is already defined`,
		edit("seed", "Seed"):                      "unknown key Seed",
		edit("seed", `"a\u001b\n"`):               `unknown key a\x1b\n`,
		edit("memory", "cores"):                   "unknown key limits.cores",
		edit("keep", "shards"):                    "unknown key outputs.worst.shards",
		edit("16", "1.5"):                         "seed is the decimal number 1.5",
		edit("16", "2027-01-04"):                  "seed is 2027-01-04, but must be an integer or a text",
		edit("2_000_000", "-1"):                   "shards is -1",
		edit("2_000_000", "2.5"):                  "shards is the decimal number 2.5",
		edit("2_000_000", "1e30"):                 "shards is the decimal number 1e+30",
		edit("2_000_000", "2,000,000"):            "line 6, column 11",
		edit("682", "4294967297"):                 "outputs.loss.length is 4294967297",
		edit(`"--years"`, "7"):                    "args: item 1 must be a text",
		edit(`"256MiB"`, "256"):                   "limits.memory is 256, but",
		edit("256MiB", "4GiB"):                    `limits.memory is "4GiB"`,
		edit("256MiB", "1,5MiB"):                  `limits.memory is "1,5MiB"`,
		edit(`name = "levee"`, "timeout = 60"):    "timeout is 60, but must be a time",
		edit(`name = "levee"`, "timeout = '0s'"):  `timeout is "0s"`,
		edit(`name = "levee"`, "assurance = 'x'"): `assurance is "x"`,
		edit("levee", `a\nb`):                     "name must be one line",
		edit(`"terrain.asc"`, "terrain.asc"):      "put a name with a dot in quotes",
		edit(`"terrain.asc"`, `"../x"`):           `input "../x": a name has only`,
		edit("model.wasm", "data"):                "is not a plain file",
		edit("data/dem.asc", "gone"):              "there is no file or folder",
		edit("model.wasm", "gone.wasm"):           "kernel: there is no file",
		edit("keep = 1000", ""):                   `output "worst": keep must be`,
		edit(`"sum"`, `"mean"`):                   `output "loss": reduce is "mean"`,
		edit("[limits]", "[[limits]]"):            "limits is a list",
		sample + strings.Repeat("#", 1<<20):       "over the limit of 512 KiB",
		"a = " + strings.Repeat("[", 400_000):     "job.toml: ",
		strings.Repeat("a.", 200_000) + "a = 1":   "job.toml: ",
	} {
		_, err := loadText(t, text)
		if err == nil || !strings.Contains(err.Error(), want) || strings.ContainsAny(err.Error(), "\n\x1b") {
			t.Errorf("got %v, want one line with %q", err, want)
		}
	}
}

func TestAnInputThatChangesIsNoticed(t *testing.T) {
	job := must(loadText(t, sample))
	if got := must(job.Inputs()); string(got["terrain.asc"]) != "dem" {
		t.Errorf("got %q", got)
	}
	_ = os.WriteFile(job.InputPaths["terrain.asc"], []byte("DEM"), 0o600)
	if _, err := job.Inputs(); err == nil {
		t.Error("another input was read")
	}
}

func TestAnInputThatNamesAJobNeedsItsIDAndAPool(t *testing.T) {
	for input, want := range map[string]string{
		`{ job = " 5F0C2A9BE1D4773A " }`:                 "it is job 5f0c2a9be1d4773a, so",
		`{ job = "5f0c" }`:                               "16 hex digits in quotes",
		`{ job = 1234567890123456 }`:                     "16 hex digits in quotes",
		`{ job = "5f0c2a9be1d4773a", export = "a.zip" }`: "export",
	} {
		if _, err := loadText(t, strings.Replace(sample, `"data/dem.asc"`, input, 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", input, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte(sample + "\n[[sweep]]\nrate = [1, 0.5, \"a\"]\nwall = true\n"))
	f.Add([]byte(strings.Replace(sample, `"data/dem.asc"`, `{ job = "5f0c2a9be1d4773a" }`, 1)))
	f.Add([]byte("table = 'a.csv'\nworkdir = true\n" + strings.Replace(sample, `"data/dem.asc"`, `{ template = "a" }`, 1)))
	f.Add([]byte(strings.Replace(sample, `"data/dem.asc"`, `{ export = "a.zip", output = "a", files = "b" }`, 1) + "\n[outputs.made]\nreduce = 'files'\nmax_size = '1MiB'\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		spec, err := parseFile(text, "job.toml")
		if err == nil {
			err = spec.Outline().Validate()
		}
		if err != nil && strings.ContainsAny(err.Error(), "\n\r\x1b") {
			t.Errorf("%q is not one plain line", err)
		}
	})
}
