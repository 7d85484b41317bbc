package client_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

type largestWrite struct {
	bytes.Buffer
	largest int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.largest = max(w.largest, len(p))
	return w.Buffer.Write(p)
}

func TestAJobsJSONIsStreamedAndReadsBackTheSame(t *testing.T) {
	for _, outputs := range []string{`null`, `{"a": [["1", "-2"]], "none": [], "wide": [[` + strings.Repeat("0.25,", 100_000) + `1]]}`} {
		var job, again client.Job
		var text largestWrite
		if err := json.Unmarshal([]byte(`{"job": "7", "name": "a \"}", "outputs": `+outputs+`}`), &job); err != nil {
			t.Fatal(err)
		}
		if err := job.WriteJSON(&text); err != nil || text.largest > 64<<10 {
			t.Fatalf("it wrote %d bytes at once, or %v", text.largest, err)
		}
		if err := json.Unmarshal(text.Bytes(), &again); err != nil || !reflect.DeepEqual(job, again) {
			t.Errorf("it reads back as another job, or %v", err)
		}
	}
}
