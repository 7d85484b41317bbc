package jobfile

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// MaxVariants is half of those that one analyst may have open on a pool.
const MaxVariants = 10_000

// ErrSweep is [Load]'s answer to a file that describes many jobs.
var ErrSweep = errors.New("this is a sweep of many jobs: use `tidepool sweep run` or `tidepool sweep submit`")

// A Variant is one job of a sweep. All have one seed, and so share their random numbers.
type Variant struct {
	*Job
	// Parameters has the text that took the place of each {NAME}.
	Parameters map[string]string
}

var (
	parameterName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,39}$`)
	placeholder   = regexp.MustCompile(`\{\w+\}`)
	// loneName matches an argument or an option's value that is only a name in braces, and keptName one that is meant so.
	loneName = regexp.MustCompile(`^([\w.-]+=)?\{([A-Za-z_]\w*)\}$`)
	keptName = regexp.MustCompile(`^([\w.-]+=)?\{\{\}(\w+)\}$`)
)

// LoadSweep is [Loader.LoadSweep] without a pool.
func LoadSweep(path string) ([]Variant, error) { return Loader{}.LoadSweep(path) }

// LoadSweep reads a job file that has a [sweep], and checks every variant as [New] does.
func (l Loader) LoadSweep(path string) ([]Variant, error) {
	return loadWith(path, func(text []byte) ([]Variant, error) {
		file, err := parseFile(text, path)
		if err != nil {
			return nil, err
		}
		if len(file.sweep) == 0 {
			return nil, errors.New("it has no [sweep]: `tidepool run` or `tidepool submit` takes a single job")
		}
		file.Fetch, file.FetchKept = l.Fetch.remembering(), l.FetchKept
		return file.variants()
	})
}

func (f file) variants() (variants []Variant, err error) {
	texts := slices.Concat(f.Args, slices.Collect(maps.Values(f.InputPaths)), slices.Collect(maps.Values(f.templatePaths)), []string{f.kernelPath, f.tablePath})
	for _, name := range slices.Sorted(maps.Keys(f.sweep[0])) {
		if !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, "{"+name+"}") }) {
			return nil, fmt.Errorf("sweep.%s changes nothing: put {%[1]s} in args, in an input's path or in the kernel's", name)
		}
	}
	if err := f.checkSlips(); err != nil {
		return nil, err
	}
	byFiles := map[string]*Job{}
	for i, parameters := range f.sweep {
		job, err := f.filled(parameters).jobSharing(byFiles)
		if err != nil {
			return nil, fmt.Errorf("variant %d (%s): %w", i+1, strings.Join(Assignments(parameters), ", "), err)
		}
		variants = append(variants, Variant{job, parameters})
	}
	return variants, nil
}

// checkSlips refuses a parameter that was left out of the sweep, which a model would read as 0. A table checks its job's names itself.
func (f file) checkSlips() error {
	for _, arg := range f.Args {
		if found := loneName.FindStringSubmatch(arg); found != nil && f.tablePath == "" {
			if _, isParameter := f.sweep[0][found[2]]; !isParameter {
				return fmt.Errorf("args has {%s}, but [sweep] gives it no values. To keep that text as it is, write {{}%[1]s}", found[2])
			}
		}
	}
	return nil
}

// filled leaves other text in braces as it is, and does not look into what it has put in.
func (f file) filled(parameters map[string]string) file {
	fill := func(text string) string {
		return placeholder.ReplaceAllStringFunc(text, func(found string) string {
			if value, ok := parameters[strings.Trim(found, "{}")]; ok {
				return value
			}
			return found
		})
	}
	f.kernelPath, f.Args, f.InputPaths = fill(f.kernelPath), slices.Clone(f.Args), maps.Clone(f.InputPaths)
	for i, arg := range f.Args {
		if f.Args[i] = fill(arg); f.tablePath == "" && keptName.MatchString(arg) {
			f.Args[i] = strings.Replace(arg, "{{}", "{", 1)
		}
	}
	for name, path := range f.InputPaths {
		f.InputPaths[name] = fill(path)
	}
	f.tablePath, f.templatePaths = fill(f.tablePath), maps.Clone(f.templatePaths)
	for name, path := range f.templatePaths {
		f.templatePaths[name] = fill(path)
	}
	return f
}

// jobSharing reads and hashes files once for all the variants that differ only in their arguments.
func (f file) jobSharing(byFiles map[string]*Job) (job *Job, err error) {
	var columns []string // which the arguments choose
	if f.tablePath != "" {
		contract.EachPlaceholder([]byte(strings.Join(f.Args, " ")), func(name []byte, _, _ int) { columns = append(columns, string(name)) })
	}
	files := fmt.Sprintf("%q %q %q %q %q", f.kernelPath, f.InputPaths, f.tablePath, f.templatePaths, columns)
	if byFiles[files] == nil {
		byFiles[files], err = f.job()
		return byFiles[files], err
	}
	job = new(*byFiles[files])
	job.Contract = new(*job.Contract)
	job.Contract.Args = f.Args
	return job, job.Contract.Validate()
}

// Assignments returns each parameter as NAME=VALUE, in the order of their names.
func Assignments(parameters map[string]string) (list []string) {
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		list = append(list, name+"="+parameters[name])
	}
	return list
}

// readSweep returns the variants of one [sweep], or of several [[sweep]] in turn.
func readSweep(top table) (variants []map[string]string) {
	grids, several := top.values["sweep"].([]any)
	if !several && top.values["sweep"] != nil {
		grids = []any{top.values["sweep"]}
	}
	for _, values := range grids {
		grid := table{values: map[string]any{"sweep": values}, err: top.err}.table("sweep")
		if len(grid.values) == 0 {
			top.fail("sweep needs a parameter, such as rate = [0.1, 0.2]")
		} else if len(variants) > 0 && !slices.Equal(grid.keys(), slices.Sorted(maps.Keys(variants[0]))) {
			top.fail("each [[sweep]] must have the same parameters")
		}
		if variants = append(variants, combinations(grid, MaxVariants-len(variants))...); *top.err != nil {
			return nil
		}
	}
	return variants
}

// combinations goes through the last name's values fastest.
func combinations(grid table, most int) []map[string]string {
	all := []map[string]string{{}}
	for _, name := range grid.keys() {
		values := readParameter(grid, name)
		if len(all)*len(values) > most {
			grid.fail("the sweep has over %d variants, which is the limit", MaxVariants)
			return nil
		}
		var longer []map[string]string
		for _, earlier := range all {
			for _, value := range values {
				longer = append(longer, maps.Clone(earlier))
				longer[len(longer)-1][name] = value
			}
		}
		all = longer
	}
	return all
}

func readParameter(grid table, name string) (texts []string) {
	key := grid.name(name)
	if !parameterName.MatchString(name) {
		grid.fail("%s: a parameter's name is up to 40 letters, digits and _, and starts with no digit", key)
	}
	if slices.Contains([]string{"variant", "state", "shards", "failed_shards", "job", "result_hash"}, name) {
		grid.fail("%s: the sweep's table has a column of its own with that name", key)
	}
	values, isList := grid.values[name].([]any)
	if !isList {
		values = []any{grid.values[name]}
	}
	if len(values) == 0 {
		grid.fail("%s has no values", key)
	}
	for i, value := range values {
		text := fmt.Sprint(value)
		switch value := value.(type) {
		case string, int64, bool:
		case float64:
			text = strconv.FormatFloat(value, 'f', -1, 64)
		default:
			grid.fail("%s: item %d must be a number, true, false or a text in quotes", key, i+1)
		}
		if err := CheckLabel(key+" with its value", name+"="+text); err != nil {
			grid.fail("%v", err)
		}
		texts = append(texts, text)
	}
	return texts
}

// CheckUnchanged is [inputs.Local.CheckUnchanged] for a sweep. It reads the inputs that variants share only once.
func CheckUnchanged(variants []Variant) error {
	checked := map[*inputs.Local]bool{}
	for _, v := range variants {
		if checked[v.Local] {
			continue
		}
		if err := v.Local.CheckUnchanged(); err != nil {
			return err
		}
		checked[v.Local] = true
	}
	return nil
}
