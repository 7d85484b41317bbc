package client_test

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

var me = answer(http.StatusOK, struct{}{})

func variantJob(id string, shards, done uint64, labels ...string) client.Job {
	return client.Job{ID: id, State: client.Running, Shards: shards, Accepted: done, Screened: done, Labels: append(labels, "sweep:s", "variant:1/1", "year=1990")}
}

func TestASweepIsCutAfterAnExtensionButOnlyOnce(t *testing.T) {
	for name, test := range map[string]struct {
		shardsBefore                    uint64
		extends, stoppedAs, stoppedFrom string
		want                            uint64
	}{
		"an extension":                      {shardsBefore: 8, extends: "1", want: 60},
		"an extension that is done shorter": {shardsBefore: 5000, extends: "0", want: 60},
		"a stop of a job that had ended":    {shardsBefore: 5000, want: 1000},
		"a stop":                            {shardsBefore: 5000, stoppedAs: "2", want: 1000},
		"a stop of a job that is deleted":   {shardsBefore: 8, extends: "1", stoppedFrom: "3", want: 1000},
	} {
		before, newest := variantJob("1", test.shardsBefore, 8), variantJob("2", 1000, 60)
		before.StoppedAs, newest.StoppedFrom, newest.Extends = test.stoppedAs, test.stoppedFrom, test.extends
		pool := must(client.New(gateways(t, inTurn(me, answer(http.StatusOK, client.JobPage{Jobs: []client.Job{newest, before}}), running))))
		if _, kept, err := pool.StopSweep(t.Context(), "s", 0); kept != test.want || err != nil {
			t.Errorf("after %s it keeps %d: %v", name, kept, err)
		}
	}
}

func TestACancelledSweepIsNotCalledSubmitted(t *testing.T) {
	another := func(http.ResponseWriter, *http.Request) { t.Error("the refused sweep made a job") }
	pool := must(client.New(gateways(t, inTurn(answer(http.StatusOK, client.Job{ID: "1", State: client.Cancelled}), another))))
	if _, err := pool.SubmitSweep(t.Context(), "s", []jobfile.Variant{{Job: jobFile(t)}, {Job: jobFile(t)}}, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "another id") {
		t.Errorf("got %v", err)
	}
}

func TestASweepWhoseTableWouldBeRefusedIsNotSubmitted(t *testing.T) {
	for second, clashes := range map[string]bool{"a=2": true, "a=1": false, "b=2": false} {
		options := client.SubmitOptions{Labels: []string{"a=1", second}}
		if _, err := must(client.New(gateways(t, running))).SubmitSweep(t.Context(), "s", []jobfile.Variant{{Job: jobFile(t)}}, options); (err != nil) != clashes {
			t.Errorf("with a=1 and %s: %v", second, err)
		}
	}
}

// A listing of a large folder for each of 500 variants would take minutes.
func TestASweepListsSharedInputsBeforeItsFirstVariantAndNotForEach(t *testing.T) {
	file := jobFile(t)
	pool := must(client.New(gateways(t, func(w http.ResponseWriter, r *http.Request) {
		for _, path := range file.InputPaths {
			_ = os.Remove(path) // which a further listing would show
		}
		running(w, r)
	})))
	variants := []jobfile.Variant{{Job: file}, {Job: file}}
	if _, err := pool.SubmitSweep(t.Context(), "s", variants, client.SubmitOptions{}); err != nil {
		t.Error(err)
	}
	if _, err := pool.SubmitSweep(t.Context(), "t", variants, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("got %v", err)
	}
}

func TestALabelCannotPassForAParameter(t *testing.T) {
	variants := []jobfile.Variant{{Job: jobFile(t), Parameters: map[string]string{"year": "1990"}}}
	for label, clashes := range map[string]bool{"year=2027": true, "year": false, "by=me": false} {
		_, err := must(client.New(gateways(t, running))).SubmitSweep(t.Context(), "s", variants, client.SubmitOptions{Labels: []string{label}})
		if (err != nil) != clashes {
			t.Errorf("submitting with %s: %v", label, err)
		}
		jobs := client.JobPage{Jobs: []client.Job{variantJob("1", 8, 8, label)}}
		read, _, err := must(client.New(gateways(t, inTurn(me, answer(http.StatusOK, jobs))))).Sweep(t.Context(), "s")
		if err != nil || (read[0].CheckParameters() != nil) != clashes {
			t.Errorf("reading with %s: %v", label, err)
		}
	}
}

func TestAnInputThatGrowsAfterItWasHashedMakesNoJob(t *testing.T) {
	file := jobFile(t)
	for _, path := range file.InputPaths {
		if err := os.WriteFile(path, []byte("terrain, and more"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := must(client.New(gateways(t, running))).Submit(t.Context(), file, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("got %v", err)
	}
}

func TestOutputsKnowWhetherTheyAreSums(t *testing.T) {
	terms := jobFile(t).Contract
	terms.Outputs = []contract.Output{{Name: "a.mean", Type: contract.F64, Length: 3, Reduce: contract.Max}}
	outputs := answer(http.StatusOK, json.RawMessage(`{"job": "1", "outputs": {"a.mean": [[1, 2, 3]]}}`))
	pool := func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/contract") {
			answer(http.StatusOK, terms)(w, r)
		} else {
			outputs(w, r)
		}
	}
	job, err := must(client.New(gateways(t, pool))).Outputs(t.Context(), "1")
	if err != nil || job.Outputs["a.mean"].MayBeSum() {
		t.Errorf("got %+v, %v", job.Outputs, err)
	}
}

func TestCancellingASweepGoesOnPastAVariantThatHasJustEnded(t *testing.T) {
	first, second := variantJob("1", 8, 7), variantJob("2", 8, 0)
	second.Labels = []string{"sweep:s", "variant:2/2"}
	refused := answer(http.StatusConflict, map[string]string{"error": "refused"})
	for state, goesOn := range map[client.State]bool{client.Sealed: true, client.Running: false} {
		pool := must(client.New(gateways(t, inTurn(me, answer(http.StatusOK, client.JobPage{Jobs: []client.Job{second, first}}),
			refused, answer(http.StatusOK, client.Job{ID: "1", State: state}), answer(http.StatusOK, client.Job{ID: "2", State: client.Cancelled})))))
		variants, cancelled, err := pool.CancelSweep(t.Context(), "s")
		if (err == nil) != goesOn || goesOn && (cancelled != 1 || variants[0].State != client.Sealed || variants[1].State != client.Cancelled) {
			t.Errorf("with the first %s, it cancelled %d of %+v: %v", state, cancelled, variants, err)
		}
	}
}
