package client

import (
	"bytes"
	"context"
	"fmt"
	"net/url"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// AsSource returns the job as a later one names it, which has read the outputs that it has here.
func (j Job) AsSource() jobfile.Source { return jobfile.Source{Job: j.ID, OutputsHash: j.OutputsHash} }

// Result returns the contract and the outputs of a job that is sealed or screened, and not disputed. It serves a [jobfile.Loader].
func (c *Client) Result(ctx context.Context, id string) (*contract.Contract, *reduce.Value, error) {
	var encoded bytes.Buffer
	if err := c.download(ctx, jobPath(id)+"/root", &download{to: &encoded, sameEachTime: true}); err != nil {
		return nil, nil, err
	}
	terms, err := c.Contract(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	root, err := reduce.DecodeRoot(terms, encoded.Bytes())
	if err != nil {
		return nil, nil, fmt.Errorf("the outputs of job %s: %w", id, err)
	}
	return terms, root, nil
}

// KeptOutput lets this machine read the files that a job has kept, each when a shard opens it. It serves a [jobfile.Loader].
func (c *Client) KeptOutput(id string, input contract.Input) inputs.Kept {
	return c.keptAt(jobPath(id) + "/outputs/" + url.PathEscape(input.Source.Output))
}

// KeptInput does the same for one of a job's own inputs.
func (c *Client) KeptInput(id string, input contract.Input) inputs.Kept {
	return c.keptAt(jobPath(id) + "/inputs/" + url.PathEscape(input.Name))
}

func (c *Client) keptAt(path string) inputs.Kept {
	return inputs.KeptElsewhere(func(ctx context.Context, part inputs.KeptPart) ([]byte, error) {
		var data bytes.Buffer
		err := c.download(ctx, path+"/"+part.String(), &download{to: &data, sameEachTime: true})
		return data.Bytes(), err
	})
}
