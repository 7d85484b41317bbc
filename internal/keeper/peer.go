package keeper

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// Path is where a keeper takes tasks. Let only coordinators in.
//
// The body of a POST is a heading in gob, followed by the bytes of each value that was sent.
// That of the answer is the outcomes, in gob.
const Path = "/keeper/1"

// A Handler does tasks for the leader.
type Handler func(context.Context, *Task) ([]Outcome, error)

func (do Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var outcomes []Outcome
	task, err := readTask(bufio.NewReader(r.Body))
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
	parts, err := encodeTask(task)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+Path, nil)
	if err != nil {
		return nil, err
	}
	request.GetBody = func() (io.ReadCloser, error) {
		readers := make([]io.Reader, len(parts))
		for i, part := range parts {
			readers[i] = bytes.NewReader(part)
		}
		return io.NopCloser(io.MultiReader(readers...)), nil
	}
	request.Body, _ = request.GetBody()
	for _, part := range parts {
		request.ContentLength += int64(len(part))
	}
	request.Header["Idempotency-Key"] = nil // lets it be sent again if an idle connection proves dead
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.500s", response.Status, bytes.TrimSpace(body))
	}
	if err = gob.NewDecoder(bytes.NewReader(body)).Decode(&outcomes); err == nil && len(outcomes) == 0 {
		err = errors.New("it gave no outcome")
	}
	return outcomes, err
}

// A heading is a task that has only the sizes of its sent values. Gob would copy their bytes several times.
type heading struct {
	Task  Task
	Sizes []int
}

// encodeTask returns the parts of a request's body.
func encodeTask(task *Task) ([][]byte, error) {
	h, parts := heading{Task: *task}, make([][]byte, 1)
	h.Task.Plans = slices.Clone(task.Plans)
	for i, plan := range task.Plans {
		h.Task.Plans[i].Sent = nil
		for _, sent := range plan.Sent {
			h.Task.Plans[i].Sent = append(h.Task.Plans[i].Sent, Sent{RawBytes: sent.RawBytes})
			h.Sizes, parts = append(h.Sizes, len(sent.Packed)), append(parts, sent.Packed)
		}
	}
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(h)
	parts[0] = encoded.Bytes()
	return parts, err
}

func readTask(body *bufio.Reader) (*Task, error) {
	var h heading
	if err := gob.NewDecoder(body).Decode(&h); err != nil {
		return nil, err
	}
	for _, plan := range h.Task.Plans {
		for i := range plan.Sent {
			plan.Sent[i].Packed, h.Sizes = make([]byte, h.Sizes[0]), h.Sizes[1:]
			if _, err := io.ReadFull(body, plan.Sent[i].Packed); err != nil {
				return nil, err
			}
		}
	}
	return &h.Task, nil
}
