package jobfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// maxFileBytes holds the most inputs and arguments that a contract can have.
const maxFileBytes = 512 << 10

// A Loader reads job files. One that names a pool's job as an input needs these, as a [Spec] does.
type Loader struct {
	Fetch     Fetch
	FetchKept FetchKept
	// AtHand has any inputs that are not to be looked for where the file says.
	AtHand map[string]*inputs.Content
}

// Load is [Loader.Load] without a pool.
func Load(path string) (*Job, error) { return Loader{}.Load(path) }

// Load reads a job file, and checks it as [New] does.
func (l Loader) Load(path string) (*Job, error) {
	return loadWith(path, func(text []byte) (*Job, error) { return l.load(text, path) })
}

func loadWith[T any](path string, load func(text []byte) (T, error)) (loaded T, err error) {
	text, err := readFile(path, maxFileBytes)
	if err != nil {
		return loaded, fmt.Errorf("job file: %w", err)
	}
	if loaded, err = load(text); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return loaded, err
}

func (l Loader) load(text []byte, path string) (*Job, error) {
	file, err := parseFile(text, path)
	if err != nil {
		return nil, err
	}
	if len(file.sweep) > 0 {
		return nil, ErrSweep
	}
	file.Fetch, file.FetchKept, file.atHand = l.Fetch, l.FetchKept, l.AtHand
	return file.job()
}

// A file is a job file as it was written. Its kernel's and inputs' paths may still be relative.
type file struct {
	Spec
	path          string
	kernelPath    string
	tablePath     string
	casesByTable  map[string]uint64
	templatePaths map[string]string
	sweep         []map[string]string
	loadedFrom    []string
}

// read returns a file that the job file names.
func (f *file) read(path string, limit uint64) ([]byte, error) {
	path = syspath.Beside(f.path, path)
	f.loadedFrom = append(f.loadedFrom, path)
	return readFile(path, limit)
}

func (f file) job() (job *Job, err error) {
	if f.Kernel, err = f.read(f.kernelPath, contract.MaxKernelBytes); err != nil {
		return nil, fmt.Errorf("kernel: %w", err)
	}
	for name, path := range f.InputPaths {
		f.InputPaths[name] = syspath.Beside(f.path, path)
	}
	if err := f.readTable(); err != nil {
		return nil, err
	}
	if job, err = New(f.Spec); err == nil {
		job.loadedFrom = append([]string{f.path}, f.loadedFrom...)
	}
	return job, err
}

// readTable reads the templates too.
func (f *file) readTable() (err error) {
	f.Templates = map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(f.templatePaths)) {
		if f.Templates[name], err = f.read(f.templatePaths[name], contract.MaxTemplateBytes); err != nil {
			return fmt.Errorf("input %q: %w", name, err)
		}
	}
	if f.tablePath == "" {
		return nil
	}
	if f.Table, err = f.read(f.tablePath, maxTableBytes); err != nil {
		return fmt.Errorf("table: %w", err)
	}
	if f.casesByTable != nil {
		f.Cases, f.casesKey = f.casesByTable[f.tablePath], fmt.Sprintf("cases.%q", f.tablePath)
	}
	if len(f.sweep) == 0 {
		return nil
	}
	sheet, unreadable := f.openSheet() // which [New] reports
	for _, name := range slices.Sorted(maps.Keys(f.sweep[0])) {
		if unreadable == nil && sheet.find(name) != nil {
			return fmt.Errorf("sweep.%s is also a column of the table: rename one", name)
		}
	}
	return nil
}

// parseFile reads no other file.
func parseFile(text []byte, path string) (f file, err error) {
	values, err := decodeTOML(text)
	if err != nil {
		return f, err
	}
	top := table{values: values, err: &err}
	top.allow("name", "kernel", "args", "seed", "shards", "assurance", "timeout", "group", "vouched", "inputs", "whole_inputs", "limits", "outputs", "table", "cases", "text_columns", "workdir", "shard_clocks",
		"may_fail", "stdout", "only_shards", "sweep")
	top.require("kernel", "seed")
	if f.tablePath = top.text("table"); f.tablePath == "" {
		top.refuse("table", "the path of a CSV file")
		top.require("shards")
	}
	top.require("outputs")
	limits := top.table("limits")
	limits.allow("memory", "scratch")
	f.Spec = Spec{
		Name:         cmp.Or(top.text("name"), strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))),
		Assurance:    top.text("assurance"),
		Timeout:      readTimeout(top),
		Group:        top.text("group"),
		Vouched:      top.flag("vouched"),
		Args:         top.texts("args"),
		Seed:         readSeed(top),
		Shards:       top.count("shards", contract.MaxShards),
		MemoryBytes:  readSize(limits, "memory", ParseMemory, MemoryForm),
		TextColumns:  top.texts("text_columns"),
		Workdir:      top.flag("workdir"),
		ScratchBytes: readSize(limits, "scratch", ParseScratch, ScratchForm),
		WholeInputs:  top.flag("whole_inputs"),
		MayFail:      top.between("may_fail", 0, contract.MaxMayFail),
		Stdout:       top.text("stdout"),
		OnlyShards:   top.shards("only_shards"),
	}
	if f.Stdout == "" {
		top.refuse("stdout", "the name of a file in /out")
	}
	if values["shard_clocks"] != nil {
		f.ShardClocks = new(top.flag("shard_clocks"))
	}
	f.readCases(top)
	f.Outputs, f.Columns = readOutputs(top.table("outputs"))
	f.InputPaths, f.templatePaths, f.InputResults = readInputs(top.table("inputs"), path)
	f.path, f.kernelPath, f.sweep = path, top.text("kernel"), readSweep(top)
	return f, err
}

// readCases takes one number, or one for the path of each table of a sweep.
func (f *file) readCases(top table) {
	_, isByTable := top.values["cases"].(map[string]any)
	sweepsTables := top.values["sweep"] != nil && placeholder.MatchString(f.tablePath)
	if !sweepsTables || top.values["cases"] != nil && !isByTable {
		f.Cases = top.count("cases", contract.MaxShards)
		return
	}
	f.casesByTable = map[string]uint64{}
	counts := top.table("cases")
	for _, path := range counts.keys() {
		f.casesByTable[path] = counts.count(path, contract.MaxShards)
	}
}

func decodeTOML(text []byte) (values map[string]any, err error) {
	if err := tomltext.Decode(text, &values); err != nil {
		return nil, errors.New(escape(err.Error())) // it may quote a key
	}
	return values, nil
}

func readSeed(t table) string {
	switch seed := t.values["seed"].(type) {
	case int64:
		return strconv.FormatInt(seed, 10)
	case string:
		return seed
	}
	t.refuse("seed", "an integer or a text")
	return ""
}

// What [ParseTimeout], [ParseMemory], [ParseFileSize] and [ParseScratch] want, for messages.
const (
	TimeoutForm  = `a time such as "90s", "20m" or "1h"`
	MemoryForm   = `a size such as "256MiB", at least 64KiB and below 4GiB`
	FileSizeForm = `a size such as "16MiB", of at most 64MiB`
	ScratchForm  = `a size such as "1GiB", of at most 2GiB`
)

// ParseTimeout reads a job's timeout.
func ParseTimeout(text string) (timeout time.Duration, ok bool) {
	timeout, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	return timeout, err == nil && timeout > 0
}

// ParseMemory reads a job's memory limit.
func ParseMemory(text string) (size uint64, ok bool) {
	return parseSize(text, contract.PageBytes, contract.MaxMemoryBytes+contract.PageBytes-1)
}

// ParseFileSize reads the bound on a kept file.
func ParseFileSize(text string) (size uint64, ok bool) {
	return parseSize(text, 1, contract.MaxFileBytes)
}

// ParseScratch reads a job's limit on scratch space.
func ParseScratch(text string) (size uint64, ok bool) {
	return parseSize(text, 1, contract.MaxScratchBytes)
}

func parseSize(text string, least, most uint64) (size uint64, ok bool) {
	size, err := humanize.ParseBytes(text)
	// The library drops commas, and would read "1,5 MiB" as 15.
	if err != nil || strings.Contains(text, ",") || size < least || size > most {
		return 0, false
	}
	return size, true
}

func readTimeout(t table) time.Duration {
	text, _ := t.values["timeout"].(string)
	timeout, ok := ParseTimeout(text)
	if !ok {
		t.refuse("timeout", TimeoutForm)
	}
	return timeout
}

func readSize(t table, key string, parse func(string) (uint64, bool), form string) uint64 {
	size, ok := parse(fmt.Sprint(t.values[key]))
	if !ok {
		t.refuse(key, form)
	}
	return size
}

func readInputs(t table, jobFile string) (paths, templates map[string]string, results map[string]Result) {
	paths, templates, results = map[string]string{}, map[string]string{}, map[string]Result{}
	for _, name := range t.keys() {
		keys, isTable := t.values[name].(map[string]any)
		switch {
		case keys["template"] != nil:
			t.table(name).allow("template")
			templates[name] = t.table(name).text("template")
			continue
		case keys["result"] != nil || keys["export"] != nil || keys["job"] != nil || keys["output"] != nil && keys["files"] != nil:
			results[name] = readResult(t.table(name), jobFile)
			continue
		case isTable:
			t.refuse(name, `a path (put a name with a dot in quotes: "terrain.asc" = …)`)
		}
		paths[name] = t.text(name)
	}
	return paths, templates, results
}

func readOutputs(t table) (outputs []contract.Output, columns map[string][]string) {
	columns = map[string][]string{}
	for _, name := range t.keys() {
		o := t.table(name)
		o.allow("type", "length", "reduce", "keep", "columns", "max_size")
		if names := o.texts("columns"); len(names) > 0 {
			columns[name] = names
		}
		if reduce := contract.Reducer(o.text("reduce")); reduce == "" || reduce.OneRow() || reduce == contract.Top || reduce == contract.Concat {
			o.require("type", "length", "reduce")
		}
		outputs = append(outputs, contract.Output{
			Name:     name,
			Type:     contract.Type(o.text("type")),
			Length:   uint32(o.count("length", contract.MaxOutputValues)),
			Reduce:   contract.Reducer(o.text("reduce")),
			Keep:     uint32(o.count("keep", contract.MaxOutputValues)),
			MaxBytes: readSize(o, "max_size", ParseFileSize, FileSizeForm),
		})
	}
	return outputs, columns
}
