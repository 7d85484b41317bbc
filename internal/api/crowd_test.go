package api

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A crowd is a leader with many workers and jobs, and its API. An account's token is its name.
type crowd struct {
	testing.TB
	node *coordinator.Coordinator
	api  http.Handler
}

// newCrowd gives the attached agents no memory, so that every job waits, and has to look at them all to say why.
func newCrowd(t testing.TB, enrolled, attached, jobs int) crowd {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	node, err := coordinator.Open(coordinator.Config{
		Replica:           replica.Config{Name: "c1", Peers: map[string]string{"c1": "127.0.0.1:1"}, Dir: t.TempDir()},
		OperatorTokenHash: contract.HashOf([]byte("operator")), SigningKey: key, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = node.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for node.Replica().Found() != nil || node.Peek(func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil }) != nil {
		time.Sleep(10 * time.Millisecond)
	}

	public, _ := New(t.Context(), node, Options{SigningKey: key})
	c, hash := crowd{t, node, public}, contract.HashOf([]byte("analyst"))
	for _, command := range []*schema.Command{
		{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "analyst", TokenHash: hash[:]}}},
		{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: "volunteer", OwnerEach: true, MaxUses: math.MaxUint32}}},
		{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: hash[:]}}},
	} {
		c.doEach(1, func(int) *schema.Command { return command })
	}
	c.doEach(enrolled, func(i int) *schema.Command {
		return &schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: fmt.Append(nil, i), InvitationHash: hash[:]}}}
	})
	terms := contract.Contract{Kernel: hash, Shards: 10, MemoryBytes: 1 << 30, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	c.doEach(jobs, func(i int) *schema.Command {
		order := &schema.Order{Id: uint64(i + 1), Analyst: "analyst", Contract: terms.Encode(), SubmittedKernel: hash[:]}
		return &schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}
	})
	_ = node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		for _, w := range l.Workers()[:attached] {
			d.Attach(0, w, dispatch.Presence{Capacity: dispatch.Capacity{Slots: 4}, Version: "1", Platform: "linux/amd64"}, nil)
		}
		return nil
	})
	return c
}

func (c crowd) doEach(count int, command func(int) *schema.Command) {
	var group errgroup.Group
	group.SetLimit(1000)
	for i := range count {
		group.Go(func() error { _, err := c.node.Do(c.Context(), command(i)); return err })
	}
	if err := group.Wait(); err != nil {
		c.Fatal(err)
	}
}

func (c crowd) get(account, path string) []byte {
	request, response := httptest.NewRequest(http.MethodGet, client.Prefix+path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+account)
	if c.api.ServeHTTP(response, request); response.Code != http.StatusOK {
		c.Errorf("%s: %d %s", path, response.Code, response.Body)
	}
	return response.Body.Bytes()
}

func TestLongListsAreWholeThoughTheyAreReadInSteps(t *testing.T) {
	t.Parallel()
	const enrolled, jobs = manyWorkers + 257, 50
	c := newCrowd(t, enrolled, 3000, jobs)
	var fleet client.Fleet
	var workers client.WorkerPage
	var page client.JobPage
	err := errors.Join(
		json.Unmarshal(c.get("analyst", "/fleet"), &fleet),
		json.Unmarshal(c.get("operator", fmt.Sprint("/workers?owner=volunteer%23", enrolled)), &workers),
		json.Unmarshal(c.get("analyst", fmt.Sprint("/jobs?limit=", jobs-1)), &page),
	)
	if err != nil || fleet.Enrolled != enrolled || fleet.Standings[client.Novice] != enrolled || fleet.Connected != 3000 {
		t.Errorf("the fleet is %+v, %v", fleet, err)
	}
	if len(workers.Workers) != 1 || workers.Workers[0].ID != enrolled || len(page.Jobs) != jobs-1 || page.Next != page.Jobs[jobs-2].ID {
		t.Errorf("got the workers %+v, and %d jobs before %q", workers, len(page.Jobs), page.Next)
	}
}

// BenchmarkStatusInACrowd times `status` while 60 web pages are open, half of them an operator's,
// and one analyst lists all their jobs again and again. Run it for at least 10 s.
func BenchmarkStatusInACrowd(b *testing.B) {
	const pages, refresh = 60, 2 * time.Second
	c := newCrowd(b, 400_000, 40_000, 200)
	ctx, stop := context.WithCancel(b.Context())
	var readers sync.WaitGroup
	repeat := func(first time.Duration, account string, paths ...string) {
		readers.Go(func() {
			for pause := first; wait.For(ctx, pause); pause = refresh {
				for _, path := range paths {
					c.get(account, path)
				}
			}
		})
	}
	repeat(0, "analyst", "/jobs?limit=1000")
	for page := range time.Duration(pages / 2) {
		repeat(page*2*refresh/pages, "analyst", "/me", "/fleet", "/jobs?limit=25")
		repeat(page*2*refresh/pages, "operator", "/me", "/fleet", "/diagnosis", "/pool", "/workers?standing=caught&limit=10")
	}
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		c.get("analyst", "/jobs/1")
		took = append(took, time.Since(began))
		time.Sleep(5 * time.Millisecond)
	}
	stop()
	readers.Wait()
	slices.Sort(took)
	for name, at := range map[string]int{"ms/median": len(took) / 2, "ms/p99": len(took) * 99 / 100, "ms/worst": len(took) - 1} {
		b.ReportMetric(took[at].Seconds()*1000, name)
	}
}
