package client

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// NewVariants is all the jobs of a sweep. Those that differ only in their arguments share a form.
type NewVariants struct {
	// Forms have no key, set, place or parameters.
	Forms []Submission `json:"forms"`
	// Variants are in the order of their places, which count from 1.
	Variants []NewVariant `json:"variants"`
}

// NewVariant is one job of a sweep.
type NewVariant struct {
	// Form counts from 0. Args replace that form's, and are as many.
	Form       int               `json:"form"`
	Args       []string          `json:"args,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
}

// errNotAtOnce says that the variants can only be submitted one by one.
var errNotAtOnce = errors.New("the pool cannot take these variants at once")

// submitAtOnce returns the set once it has every variant.
func (c *Client) submitAtOnce(ctx context.Context, set Job, variants []jobfile.Variant, options SubmitOptions) (Job, error) {
	var wanted NewVariants
	var files []*jobfile.Job
	var asked string
	formsOf := map[*inputs.Local][]int{}
	for _, v := range variants {
		at := slices.IndexFunc(formsOf[v.Local], func(form int) bool { return differOnlyInArgs(files[form], v.Job) })
		if at < 0 {
			form, query := newSubmission(v.Job, options)
			if len(files) > 0 && query != asked {
				return Job{}, errNotAtOnce
			}
			at, formsOf[v.Local] = len(formsOf[v.Local]), append(formsOf[v.Local], len(files))
			wanted.Forms, files, asked = append(wanted.Forms, form), append(files, v.Job), query
		}
		wanted.Variants = append(wanted.Variants, NewVariant{formsOf[v.Local][at], v.Contract.Args, v.Parameters})
	}
	whole, err := c.withUploads(ctx, files, options.OnUpload, func() (Job, error) {
		return c.postVariants(ctx, request{method: http.MethodPost, path: "/sets" + segment(set.ID) + "/variants" + asked, body: wanted, lively: true})
	})
	if refused, ok := errors.AsType[*Error](err); ok {
		isOldPool := refused.Status == http.StatusNotFound || strings.HasPrefix(refused.Message, "this needs newer rules")
		// The jobs that it has may be of an earlier release, whose contracts differ. Only a single submission allows for that.
		isRepeat := refused.Status == http.StatusConflict && set.Members != nil && set.Members.Count > 0
		if isOldPool || isRepeat || refused.Status == http.StatusRequestEntityTooLarge {
			return Job{}, errNotAtOnce
		}
	}
	if err == nil && whole.Members == nil {
		err = errors.New("the pool's answer is no sweep")
	}
	return whole, err
}

// postVariants asks again if it loses contact. Thousands of variants can keep a slow leader from showing life, and a repeat makes no job twice.
func (c *Client) postVariants(ctx context.Context, r request) (Job, error) {
	const repeats = 2
	whole, err := c.job(ctx, r)
	_, unknown := errors.AsType[*UnknownOutcomeError](err)
	for try := 0; unknown && try < repeats && ctx.Err() == nil; try++ {
		if again, failure := c.job(ctx, r); failure == nil {
			return again, nil
		}
	}
	return whole, err
}

func differOnlyInArgs(a, b *jobfile.Job) bool {
	if a.Contract.Shards != b.Contract.Shards || len(a.Contract.Args) != len(b.Contract.Args) {
		return false
	}
	other := *b
	other.Contract = new(*b.Contract)
	other.Contract.Args = a.Contract.Args
	return reflect.DeepEqual(a, &other) // which is quick for the kernel and the inputs, since variants share those
}
