package api

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// columnsFor returns the names that a submission gives its outputs' columns.
func columnsFor(submission client.Submission, terms *contract.Contract) (columns []*schema.Columns, err error) {
	names := map[string][]string{}
	for name, output := range submission.Outputs {
		if len(output.Columns) > 0 {
			names[name] = output.Columns
		}
	}
	if err := jobfile.CheckColumns(terms, names); err != nil {
		return nil, invalid("%v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		columns = append(columns, &schema.Columns{Output: name, Names: names[name]})
	}
	return columns, nil
}

func viewColumns(settings *schema.Settings) map[string][]string {
	names := map[string][]string{}
	for _, columns := range settings.Columns {
		names[columns.Output] = columns.Names
	}
	return names
}
