package keeper

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// Path is where a keeper takes tasks. Let only coordinators in.
// The body of a POST is a [Task], and that of the answer its outcomes, both in gob.
const Path = "/keeper/1"

// A Handler does tasks for the leader.
type Handler func(context.Context, *Task) ([]Outcome, error)

func (do Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var outcomes []Outcome
	task := new(Task)
	err := gob.NewDecoder(r.Body).Decode(task)
	if err == nil {
		outcomes, err = do(r.Context(), task)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = gob.NewEncoder(w).Encode(outcomes) // the leader asks another
}

// Call has the keeper at a URL do a task.
func Call(ctx context.Context, client *http.Client, url string, task *Task) (outcomes []Outcome, err error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(task); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+Path, &encoded)
	if err != nil {
		return nil, err
	}
	answer, err := send(client, request)
	if err != nil {
		return nil, err
	}
	if err = gob.NewDecoder(bytes.NewReader(answer)).Decode(&outcomes); err == nil && len(outcomes) == 0 {
		err = errors.New("it gave no outcome")
	}
	return outcomes, err
}

func send(client *http.Client, request *http.Request) (answer []byte, err error) {
	request.Header["Idempotency-Key"] = nil // lets it be sent again if an idle connection proves dead
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.500s", response.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}
