package sheet

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

func TestASweepsTableRepeatsNoHeading(t *testing.T) {
	values := Sheet{Header: []string{"rain", "loss", "state"}, Rows: [][]string{{"1", "2", "3"}}}
	got := values.framed([]client.Variant{{Parameters: map[string]string{"rain": "40"}}}).Header
	if strings.Join(got, " ") != "variant rain state shards output.rain loss output.state job result_hash" {
		t.Errorf("got %q", got)
	}
}
