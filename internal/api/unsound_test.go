package api_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestARequestThatCouldBeMisreadIsRefused(t *testing.T) {
	tier.Long(t)
	u := startPool(t, smallPool(0)).analyst
	upload := func(data []byte) contract.Hash {
		u.send("PUT", "/blobs/"+contract.HashOf(data).String(), string(data))
		return contract.HashOf(data)
	}
	job := fmt.Sprintf(`{"kernel": "%v", "seed": 1, "shards": 4, "outputs": {"made": {"reduce": "files"`, upload(must(os.ReadFile("../../docs/vectors/kernel/echo.wasm"))))
	for _, c := range []struct{ method, path, body, want string }{
		{"GET", "/jobs?label=10%", "", "invalid URL escape"},
		{"GET", "/jobs?label=a;b", "", "semicolon"},
		{"GET", "/jobs?label=a&label=b", "", "more than once"},
		{"GET", "/jobs?labels=a", "", "labels"},
		{"POST", "/jobs", job + `}}, "shards": 2}`, "twice"},
		{"POST", "/jobs", job + "}}, \"args\": [\"d\xe9bit\"]}", "UTF-8"},
		{"POST", "/jobs", job + `}}, "Shards": 2}`, "Shards"},
		{"POST", "/jobs", job + `, "Max_size": 9}}}`, "Max_size"},
		{"POST", "/jobs", job + fmt.Sprintf(`}}, "inputs": {"tiles": "%v"}, "input_kinds": {"tiles": "folder"}}`, upload(new(inputs.Index).Encode())), "holds no file"},
	} {
		if got := u.send(c.method, c.path, c.body); got.StatusCode != http.StatusBadRequest {
			t.Errorf("%s %s gave %d", c.path, c.body, got.StatusCode)
		} else {
			contains(t, got.body, c.want)
		}
	}
}
