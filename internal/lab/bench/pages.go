package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const pageRefresh = 2 * time.Second

// pagePaths are what an open web page asks for at each refresh.
var pagePaths = map[client.Role][]string{
	client.Analyst:  {"/me", "/fleet", "/jobs?limit=25"},
	client.Operator: {"/me", "/fleet", "/diagnosis", "/pool", "/workers?standing=caught&limit=10"},
}

// openPages keeps the setup's web pages open, every other one an operator's, until the function that it returns is called.
func (r *Rig) openPages(ctx context.Context) (closePages func()) {
	ctx, stop := context.WithCancel(ctx)
	var pages sync.WaitGroup
	for page := range r.setup.Pages {
		as := client.Analyst
		if page%2 == 1 && r.Operator != nil {
			as = client.Operator
		}
		pages.Go(func() {
			for pause := pageRefresh * time.Duration(page) / time.Duration(r.setup.Pages); wait.For(ctx, pause); pause = pageRefresh {
				for _, path := range pagePaths[as] {
					_, _ = (&caller{rig: r}).request(ctx, as, []string{http.MethodGet, path}, "") // a page rides out a fault
				}
			}
		})
	}
	return func() {
		stop()
		pages.Wait()
	}
}
