package pool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// variants returns a request for jobs of one form, which differ in their argument.
func (r *setRig) variants(count int, shards uint64) *schema.SubmitVariants {
	c := contract.Contract{
		Kernel: testKernel, Args: []string{"--rate", ""}, Seed: "a", Shards: shards, MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "sum", Type: contract.I64, Length: 1, Reduce: contract.Sum}},
	}
	form := &schema.Submit{Order: &schema.Order{Analyst: "analyst", Contract: c.Encode(), SubmittedKernel: testKernel[:], Abreast: true}}
	request := &schema.SubmitVariants{Set: r.set, Seed: r.newID(), Forms: []*schema.Submit{form}}
	for i := range count {
		request.Variants = append(request.Variants, &schema.Variant{Args: []*schema.Argument{{Index: 1, Text: fmt.Sprint(i)}}, Parameters: []string{fmt.Sprint("rate=", i)}})
	}
	return request
}

func (r *setRig) submitVariants(request *schema.SubmitVariants) error {
	return r.apply(&schema.Command{Op: &schema.Command_SubmitVariants{SubmitVariants: request}}).Err
}

func TestASweepGetsAllItsVariantsOrNone(t *testing.T) {
	for want, spoil := range map[string]func(*schema.SubmitVariants){
		"does not fit": func(v *schema.SubmitVariants) { v.Variants[2].Form = 1 },
		"variant 3":    func(v *schema.SubmitVariants) { v.Variants[2].Args[0].Index = 2 },
		"arg":          func(v *schema.SubmitVariants) { v.Variants[2].Args[0].Text = "a\x00b" },
		"no such set":  func(v *schema.SubmitVariants) { v.Forms[0].Order.Analyst = "another" },
		"as submitted": func(v *schema.SubmitVariants) { v.Forms[0].Order.SubmittedKernel = nil },
		"to rest on":   func(v *schema.SubmitVariants) { withLastForm(v).RestsOn = []uint64{99} },
		"vouched votes": func(v *schema.SubmitVariants) {
			last := withLastForm(v)
			last.Vouched, last.Assurance = true, screening
		},
	} {
		r := newSetRig(t)
		r.open(&schema.Set{Kind: sweep, Places: 3, Assurance: screening})
		request := r.variants(3, 4)
		spoil(request)
		r.refuses(r.submitVariants(request), want)
		r.stands("")
		r.does(r.submitVariants(r.variants(3, 4)))
		r.stands("1 running 0/4, 2 running 0/4, 3 running 0/4")
	}
}

// withLastForm gives the last variant a form of its own, and returns that one's order.
func withLastForm(request *schema.SubmitVariants) *schema.Order {
	request.Forms = append(request.Forms, request.Forms[0].CloneVT())
	request.Variants[len(request.Variants)-1].Form = 1
	return request.Forms[1].Order
}

func TestARepeatedSweepMakesOnlyTheVariantsThatItLacks(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 3})
	r.does(r.submitVariants(r.variants(3, 4)))
	s := r.ledger.Set(r.set)
	first, second := s.Jobs()[0], s.Jobs()[1]
	if want := []string{"rate=1", "variant:2/3"}; s.Record().MoreToCome || second.Contract().Args[1] != "1" || !slices.Equal(second.Settings().Labels, want) {
		t.Errorf("the sweep is %v, and its second variant %v with %v", s.Record(), second.Contract(), second.Settings())
	}
	r.mustComplete(first.ID(), "")
	r.mustComplete(second.ID(), "")
	r.does(r.remove(second.ID()))
	for range 2 {
		r.does(r.submitVariants(r.variants(3, 4)))
		r.stands("1 sealed 4/4, 2 running 0/4, 3 running 0/4")
	}
	r.refuses(r.submitVariants(r.variants(4, 5)), "another contract")
	r.does(r.cancel(r.set))
	r.refuses(r.submitVariants(r.variants(4, 4)), "variant 2 was stopped or cancelled")
	r.stands("1 sealed 4/4, 2 cancelled 0/4, 3 cancelled 0/4")
}

func BenchmarkASweepOfTenThousand(b *testing.B) {
	for b.Loop() {
		r := newSetRig(b)
		r.open(&schema.Set{Kind: sweep, Places: 10_000})
		request := r.variants(10_000, 2000)
		timed := func(name string, do func() error) {
			began := time.Now()
			r.does(do())
			b.ReportMetric(time.Since(began).Seconds()*1e3, name+"-ms")
		}
		row := func() error { r.ledger.Progress(r.ledger.Set(r.set), "analyst"); return nil }
		timed("submit", func() error { return r.submitVariants(request) })
		timed("repeat", func() error { return r.submitVariants(request) })
		timed("first-row", row)
		timed("row", row)
		timed("pause", func() error { return r.pause(r.set, true) })
		timed("stop", func() error { return r.stopAll(100) })
		timed("stop-again", func() error { return r.stopAll(100) })
		timed("cancel", func() error { return r.cancel(r.set) })
		timed("delete", func() error { return r.remove(r.set) })
	}
}
