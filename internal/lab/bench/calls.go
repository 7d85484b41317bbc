package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

const (
	// The small pool has a smallerBy-th of the large one's agents, jobs and shards.
	smallerBy = 1000
	// A pool holds one old job for every agentsPerJob agents.
	agentsPerJob  = 4
	callRounds    = 5
	fillersAtOnce = 64
)

// Call is the times of one command or API request.
type Call struct {
	Name  string `json:"name"`
	Small Times  `json:"small"`
	Large Times  `json:"large"`
}

// Times sums up the rounds of a call on one pool.
type Times struct {
	MedianSeconds float64 `json:"median_seconds"`
	WorstSeconds  float64 `json:"worst_seconds"`
}

func (t Times) String() string {
	return fmt.Sprintf("%.1f (%.1f)", 1000*t.MedianSeconds, 1000*t.WorstSeconds)
}

func writeCalls(table io.Writer, calls []Call) {
	if len(calls) > 0 {
		fmt.Fprintln(table, "median (worst) ms\tsmall pool\tlarge pool")
	}
	for _, call := range calls {
		fmt.Fprintf(table, "%s\t%v\t%v\n", call.Name, call.Small, call.Large)
	}
}

// Calls times commands and API requests on a pool with 40,000 agents and 10,000 jobs, and on one a thousandth its size.
func Calls() Scenario {
	s := undisturbed(Full())
	s.Name, s.study = "calls", studyCalls
	s.Job.Shards, s.Fleet.ShardTime.Duration = 200_000, 500*time.Millisecond
	return s
}

func studyCalls(ctx context.Context, large Scenario, setup Setup) (Result, error) {
	const leastAgents = 8 // enough owners for a quorum
	small := large
	small.Fleet.Agents, small.Job.Shards = max(large.Fleet.Agents/smallerBy, leastAgents), large.Job.Shards/smallerBy
	_, onSmall, err := small.timeCalls(ctx, setup.within("small"))
	if err != nil {
		return Result{}, err
	}
	result, onLarge, err := large.timeCalls(ctx, setup.within("large"))
	if err != nil {
		return Result{}, err
	}
	for i, line := range script {
		result.Calls = append(result.Calls, Call{line.call, onSmall[i], onLarge[i]})
	}
	result.Calls = append(result.Calls, Call{"PATCH /jobs/$JOB, under overload", onSmall[len(script)], onLarge[len(script)]})
	return result, nil
}

// timeCalls returns the times of each line of the script, and last those of a change to a job that runs flat out.
func (s Scenario) timeCalls(ctx context.Context, setup Setup) (result Result, times []Times, err error) {
	seconds := make([][]float64, len(script))
	// The first job offers a large pool more votes than it can take, and a change must not wait behind them all.
	var changes []float64
	s.Steps = []Step{{Name: "cold", During: func(r *Rig, job client.Job) error {
		began := time.Now()
		_, err := r.Analyst.Change(ctx, job.ID, client.Change{Name: new(fmt.Sprint(len(changes)))})
		changes = append(changes, time.Since(began).Seconds())
		return err
	}}}
	result, err = s.onRig(ctx, setup, func(r *Rig, result *Result) error {
		if err := s.fill(ctx, r); err != nil {
			return err
		}
		c, err := s.newCaller(r, result.Runs[0])
		if err != nil {
			return err
		}
		for round := range callRounds {
			c.words["ROUND"], c.words["MORE"] = fmt.Sprint(round), fmt.Sprint(2*result.Runs[0].job.Shards)
			for i, line := range script {
				took, err := c.time(ctx, line)
				if err != nil {
					return fmt.Errorf("%s: %w", line.call, err)
				}
				seconds[i] = append(seconds[i], took.Seconds())
			}
		}
		return nil
	})
	if err != nil {
		return Result{}, nil, err
	}
	for _, rounds := range append(seconds, changes) {
		slices.Sort(rounds)
		times = append(times, Times{rounds[len(rounds)/2], rounds[len(rounds)-1]})
	}
	return result, times, nil
}

// fill gives the pool a history of one-shard jobs.
func (s Scenario) fill(ctx context.Context, r *Rig) error {
	file, err := r.loadJob(s.job("old", 1))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillersAtOnce)
	for range s.Fleet.Agents / agentsPerJob {
		group.Go(func() error {
			job, err := submit(ctx, r.Analyst, file)
			if err == nil {
				_, err = r.Analyst.Cancel(ctx, job.ID)
			}
			return err
		})
	}
	return group.Wait()
}

// A caller runs the script on one rig.
type caller struct {
	rig   *Rig
	words map[string]string
}

func (s Scenario) newCaller(r *Rig, sealed Run) (*caller, error) {
	path, err := s.job("new", s.Job.Shards).Write(r.path("new"))
	if err != nil {
		return nil, err
	}
	config, seed := r.Operator.Config(), client.Scalar("1")
	submission := client.Submission{Kernel: contract.HashOf(kernels.Sums), Seed: &seed, Shards: sealed.job.Shards, Outputs: map[string]client.Output{}}
	submission.Args = sealed.job.Contract().Args
	for _, o := range sealed.job.Contract().Outputs {
		submission.Outputs[o.Name] = client.Output{Type: o.Type, Length: o.Length, Reduce: o.Reduce, Keep: o.Keep}
	}
	body, err := json.Marshal(submission)
	return &caller{r, map[string]string{
		"SEALED": sealed.Job, "FILE": path, "SUBMISSION": string(body), "BLOB": contract.HashOf([]byte(blobText)).String(),
		"GATEWAY": config.Gateways[0], "PIN": config.CAPin,
	}}, err
}

// time fails unless the call succeeds.
func (c *caller) time(ctx context.Context, l line) (time.Duration, error) {
	expand := func(text string) string { return os.Expand(text, func(word string) string { return c.words[word] }) }
	do, began := c.request, time.Now()
	words := strings.Fields(l.call)
	if words[0] == "tidepool" {
		do = c.command
	}
	for i := range words {
		words[i] = expand(words[i])
	}
	answer, err := do(ctx, l.as, words, expand(l.body))
	took := time.Since(began)
	if err != nil || l.makes == "" {
		return took, err
	}
	var made struct{ Job, ID string }
	err = json.Unmarshal(answer, &made)
	c.words[l.makes] = made.Job + made.ID
	return took, err
}

func (c *caller) command(ctx context.Context, as client.Role, words []string, _ string) ([]byte, error) {
	config := map[client.Role]string{client.Analyst: launch.AnalystFile, client.Operator: launch.OperatorFile}[as]
	program, err := filepath.Abs(c.rig.setup.Tidepool)
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, program, append(words[1:], "--json")...)
	command.Dir, command.Stderr = c.rig.setup.Dir, &complaint
	command.Env = append(os.Environ(), client.ConfigVariable+"="+filepath.Join(c.rig.Pool.Dir, config))
	answer, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s%s", err, answer, &complaint)
	}
	return answer, nil
}

func (c *caller) request(ctx context.Context, as client.Role, words []string, body string) ([]byte, error) {
	pool := map[client.Role]*client.Client{client.Analyst: c.rig.Analyst, client.Operator: c.rig.Operator}[as]
	request, response := httptest.NewRequestWithContext(ctx, words[0], client.Prefix+words[1], strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+pool.Config().Token)
	pool.Proxy().ServeHTTP(response, request)
	if response.Code >= http.StatusBadRequest {
		return nil, fmt.Errorf("status %d: %s", response.Code, response.Body)
	}
	return response.Body.Bytes(), nil
}
