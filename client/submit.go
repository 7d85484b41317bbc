package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// Submission is a job file as JSON, with hashes of uploaded files in place of
// paths. The pool admits the kernel and makes the contract itself.
type Submission struct {
	Name string `json:"name,omitempty"`
	// Kernel is the hash of the module as it was built.
	Kernel    contract.Hash            `json:"kernel"`
	Args      []string                 `json:"args,omitempty"`
	Seed      *Scalar                  `json:"seed"`
	Shards    uint64                   `json:"shards"`
	Assurance string                   `json:"assurance,omitempty"`
	Timeout   string                   `json:"timeout,omitempty"`
	Group     string                   `json:"group,omitempty"`
	Vouched   bool                     `json:"vouched,omitempty"`
	Inputs    map[string]contract.Hash `json:"inputs,omitempty"`
	// InputKinds names the inputs whose hash is that of an index.
	InputKinds map[string]contract.Kind `json:"input_kinds,omitempty"`
	Workdir    bool                     `json:"workdir,omitempty"`
	// RevisedSandbox asks for a contract of version 4. The pool never adds it, since its caller may not read one.
	RevisedSandbox bool `json:"revised_sandbox,omitempty"`
	// ShardClocks asks for one of version 5, in the same way.
	ShardClocks bool `json:"shard_clocks,omitempty"`
	// Any of these three makes it one of version 5 too. With OnlyShards, Shards counts how many of them to run.
	MayFail    uint64   `json:"may_fail,omitempty"`
	Stdout     string   `json:"stdout,omitempty"`
	OnlyShards []uint64 `json:"only_shards,omitempty"`
	// Table describes the input [contract.TableInput], and Templates names the inputs that it fills in.
	Table     *contract.Table `json:"table,omitempty"`
	Templates []string        `json:"templates,omitempty"`
	// KeptInputs are further inputs: the files that earlier jobs have kept.
	KeptInputs map[string]KeptInput `json:"kept_inputs,omitempty"`
	Limits     Limits               `json:"limits,omitzero"`
	Outputs    map[string]Output    `json:"outputs"`
	SubmitOptions
}

// KeptInput names the files that a job has kept as one output. With Result, any job that is sealed with that hash will do.
type KeptInput struct {
	Job    string        `json:"job,omitempty"`
	Result contract.Hash `json:"result,omitzero"`
	Output string        `json:"output"`
}

// Limits are a submission's limits on each shard.
type Limits struct {
	// Memory is a size such as "256MiB", or a number of bytes.
	Memory Scalar `json:"memory,omitempty"`
	// Scratch is one too. It needs a working folder.
	Scratch Scalar `json:"scratch,omitempty"`
}

// Output declares one of a submission's outputs, as [contract.Output] does.
type Output struct {
	Type   contract.Type    `json:"type,omitempty"`
	Length uint32           `json:"length,omitempty"`
	Reduce contract.Reducer `json:"reduce"`
	Keep   uint32           `json:"keep,omitempty"`
	// MaxSize bounds a kept file. It is a size such as "4MiB", or a number of bytes.
	MaxSize Scalar `json:"max_size,omitempty"`
	// Columns names them, outside the contract.
	Columns []string `json:"columns,omitempty"`
}

// Scalar is a text. In JSON it may also be an integer, which stands for its decimal text.
type Scalar string

// UnmarshalJSON implements [json.Unmarshaler].
func (s *Scalar) UnmarshalJSON(text []byte) error {
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*s = Scalar(strconv.FormatInt(n, 10))
		return nil
	}
	return json.Unmarshal(text, (*string)(s))
}

// SubmitOptions are the choices that a job file does not hold. All are optional.
type SubmitOptions struct {
	// Key makes a retry safe: an analyst's submissions with one key make one
	// job. The client chooses one at random if it is empty.
	Key      string   `json:"key,omitempty"`
	Labels   []string `json:"labels,omitempty"`
	Priority int32    `json:"priority,omitempty"`
	// MaxBlock is the most shards that a worker gets in one block. Zero leaves it to the pool.
	MaxBlock uint64 `json:"max_block,omitempty"`
	// Abreast runs the job level with the analyst's other such jobs of its size, and not after them, so that
	// they can be compared and stopped early. It is off because none then ends before the rest, and all take
	// memory at once. Turn it on for the variants of a sweep. See journal/sweeps.md.
	Abreast bool `json:"abreast,omitempty"`
	// RestsOn has the result hashes of earlier jobs that went into this one's inputs. The pool seals it only while those
	// are in no doubt, and passes their disputes on to it. Results that the job file names as inputs are added.
	RestsOn []contract.Hash `json:"rests_on,omitempty"`
	// Sources does the same for jobs that are named by their ids, and may be only screened. The job is then sealed only after
	// them, and fails if sealing changes their outputs. Jobs that the job file names as inputs are added.
	Sources []jobfile.Source `json:"sources,omitempty"`
	// Set is the id of the set that the job belongs to, and Place what it stands for there. The answer is an earlier job of that
	// place, if one has the same contract, group and assurance, unless an earlier run left it spoilt or Afresh is set.
	Set    string `json:"set,omitempty"`
	Place  string `json:"place,omitempty"`
	Afresh bool   `json:"afresh,omitempty"`
	// Parameters are those of a sweep's variant.
	Parameters map[string]string `json:"parameters,omitempty"`
	// ConcatBytes is what a shard is expected to write to its concat outputs, for which the pool then keeps room. Zero stands for one row of each.
	ConcatBytes float64 `json:"-"`
	// FileBytes is the same for its kept files, compressed. With zero the job books their room as they come.
	FileBytes float64 `json:"-"`
	// ShardSeconds is how long a shard is expected to take. It is only a hint, with which a large pool starts the job sooner.
	// With zero the pool goes by the analyst's last job, if that was like this one.
	ShardSeconds float64 `json:"-"`
	// OnUpload, if not nil, hears how many bytes of the missing files have been sent, or were there already.
	OnUpload func(sent, total uint64) `json:"-"`
}

// MaxRestsOn bounds [SubmitOptions.RestsOn], and [SubmitOptions.Sources] too.
const MaxRestsOn = 1024

// An Extension asks for a longer job that reuses a sealed one's work.
type Extension struct {
	// Shards is the new total.
	Shards uint64 `json:"shards"`
	Key    string `json:"key,omitempty"`
}

// Blob is an uploaded file.
type Blob struct {
	Hash contract.Hash `json:"hash"`
	Size uint64        `json:"size"`
}

// Submit makes a new job, and returns once it is on a majority of disks. It uploads
// only the chunks that this analyst has not uploaded before, so it resumes any earlier
// upload. After an [*UnknownOutcomeError], submit again with that error's key.
func (c *Client) Submit(ctx context.Context, file *jobfile.Job, options SubmitOptions) (Job, error) {
	if err := file.Local.CheckUnchanged(); err != nil {
		return Job{}, err
	}
	return c.submitChecked(ctx, file, options)
}

// submitChecked is for a job whose inputs were just found unchanged. It looks again only after an upload.
func (c *Client) submitChecked(ctx context.Context, file *jobfile.Job, options SubmitOptions) (Job, error) {
	options.Key = cmp.Or(options.Key, rand.Text())
	submission, asked := newSubmission(file, options)
	return c.withUploads(ctx, []*jobfile.Job{file}, options.OnUpload, func() (Job, error) { return c.create(ctx, "/jobs"+asked, submission, options.Key) })
}

// withUploads submits, and sends whatever the pool then lacks of some jobs' files.
func (c *Client) withUploads(ctx context.Context, files []*jobfile.Job, onUpload func(sent, total uint64), submit func() (Job, error)) (Job, error) {
	for round := 1; ; round++ {
		job, err := submit()
		refused, ok := errors.AsType[*Error](err)
		if ok && strings.HasSuffix(refused.Message, `unknown field "shard_clocks"`) {
			return job, errors.New("the pool is too old for a kernel that reads the clock, or for may_fail, stdout or only_shards: its operator must upgrade it first")
		}
		if !ok || len(refused.Missing) == 0 || round > uploadRounds {
			return job, err
		}
		for i, missing := range shareOut(refused.Missing, files) {
			if len(missing) == 0 {
				continue
			}
			err = c.uploadMissing(ctx, files[i], missing, onUpload)
			if refused, ok := errors.AsType[*Error](err); err != nil && (!ok || refused.Status != http.StatusConflict) { // or its chunks were cleared away
				return Job{}, err
			}
			if err := files[i].Local.CheckUnchanged(); err != nil {
				return Job{}, err
			}
		}
	}
}

// shareOut gives each hash to a job that has that file. The first job gets those that none has, and its upload then fails.
func shareOut(missing []contract.Hash, files []*jobfile.Job) [][]contract.Hash {
	holders := map[contract.Hash]int{}
	for i := len(files) - 1; i >= 0 && len(files) > 1; i-- {
		holders[contract.HashOf(files[i].Submitted)] = i
		for _, input := range files[i].Contract.Inputs {
			holders[input.Hash] = i
		}
	}
	shares := make([][]contract.Hash, len(files))
	for _, hash := range missing {
		shares[holders[hash]] = append(shares[holders[hash]], hash)
	}
	return shares
}

// Extend makes a new job like a sealed one, but with more shards. Its result
// is that of the longer job submitted whole, and only the new shards are run.
func (c *Client) Extend(ctx context.Context, id string, extension Extension) (Job, error) {
	extension.Key = cmp.Or(extension.Key, rand.Text())
	return c.create(ctx, jobPath(id)+"/extend", extension, extension.Key)
}

func (c *Client) create(ctx context.Context, path string, body any, key string) (Job, error) {
	job, err := c.job(ctx, request{method: http.MethodPost, path: path, body: body})
	if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
		unknown.Key = key
	}
	return job, err
}

// newSubmission also returns the query that goes with it.
func newSubmission(file *jobfile.Job, options SubmitOptions) (s Submission, asked string) {
	var sealedAs []string // the jobs that the seals of its first results name
	terms := file.Contract
	s = Submission{
		Name: file.Name, Kernel: contract.HashOf(file.Submitted), Args: terms.Args, Seed: new(Scalar(terms.Seed)),
		Shards: terms.Shards, Limits: Limits{Memory: Scalar(fmt.Sprint(terms.MemoryBytes))},
		Inputs: map[string]contract.Hash{}, InputKinds: map[string]contract.Kind{}, KeptInputs: map[string]KeptInput{}, Outputs: map[string]Output{},
		Assurance: file.Assurance, Timeout: cmp.Or(file.Timeout, jobfile.DefaultTimeout).String(), Group: file.Group, Vouched: file.Vouched,
		Table: terms.Table, RevisedSandbox: terms.RevisedSandbox, ShardClocks: terms.ShardClocks, SubmitOptions: options,
		MayFail: terms.MayFail, Stdout: terms.Stdout, OnlyShards: terms.OnlyShards,
	}
	if s.Workdir = terms.HasWorkdir(); s.Workdir {
		s.Limits.Scratch = Scalar(fmt.Sprint(terms.ScratchBytes))
	}
	s.RestsOn, s.Sources = nil, slices.Concat(file.Sources, options.Sources)
	for _, input := range terms.Inputs {
		result, named := file.InputResults[input.Name]
		if named && result.Job == "" {
			s.RestsOn, sealedAs = append(s.RestsOn, result.Hash), append(sealedAs, file.SealedAs[input.Name])
		}
		if input.Template {
			s.Templates = append(s.Templates, input.Name)
		}
		if input.Kind == contract.Kept {
			s.KeptInputs[input.Name] = KeptInput{cmp.Or(result.Job, file.SealedAs[input.Name]), result.Hash, input.Source.Output}
			continue
		}
		if s.Inputs[input.Name] = input.Hash; input.Kind != contract.Whole {
			s.InputKinds[input.Name] = input.Kind
		}
	}
	for _, o := range terms.Outputs {
		output := Output{Type: o.Type, Length: o.Length, Reduce: o.Reduce, Keep: o.Keep, Columns: file.Columns[o.Name]}
		if o.MaxBytes > 0 {
			output.MaxSize = Scalar(fmt.Sprint(o.MaxBytes))
		}
		s.Outputs[o.Name] = output
	}
	s.RestsOn = append(s.RestsOn, options.RestsOn...)
	return s, query("sealed_as", strings.Join(sealedAs, ","), "concat_bytes", options.ConcatBytes, "file_bytes", options.FileBytes,
		"shard_seconds", options.ShardSeconds, "replay", file.IsReplay)
}
