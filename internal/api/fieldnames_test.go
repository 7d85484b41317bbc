package api

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidepool-compute/tidepool/client"
)

func FuzzAMisspeltFieldIsFoundAtAnyDepth(f *testing.F) {
	into := reflect.TypeFor[*client.NewVariants]()
	for body, want := range map[string]string{
		`{"forms": [{"seed": 1, "limits": {}, "outputs": {"Any": {"reduce": "sum"}}}], "variants": [{"parameters": {"A": "b"}}]}`: "",
		`{"forms": null, "variants": [{"args": []}, {"Args": ["a"]}]}`:                                                            "Args",
		`{"forms": [{"outputs": {"a": {"length": 1}, "b": {"LENGTH": 1}}}]}`:                                                      "LENGTH",
		`{"forms": [{"limits": {"memory": 1}, "Key": "k"}]}`:                                                                      "Key",
	} {
		if got := misspeltField([]byte(body), into); got != want {
			f.Errorf("%s gave %q", body, got)
		}
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var decoded client.NewVariants
		decoder := json.NewDecoder(bytes.NewReader(body))
		if decoder.DisallowUnknownFields(); decoder.Decode(&decoded) != nil || !jsontext.Value(body).IsValid() {
			return
		}
		misspeltField(body, into) // which must end
		if respelt, err := json.Marshal(decoded); err == nil && misspeltField(respelt, into) != "" {
			t.Errorf("it found a fault in %s", respelt)
		}
	})
}
