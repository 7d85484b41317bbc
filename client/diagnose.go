package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
)

// Diagnose checks each gateway from here, and then asks the pool to check
// itself. A pool that cannot answer is a finding, not an error. It is for operators.
func (c *Client) Diagnose(ctx context.Context) (Diagnosis, error) {
	findings := make([]Finding, len(c.config.Gateways))
	var checks sync.WaitGroup
	for i, gateway := range c.config.Gateways {
		checks.Go(func() { findings[i] = c.checkGateway(ctx, gateway) })
	}
	inner, err := call[Diagnosis](ctx, c, request{method: http.MethodGet, path: "/diagnosis", lively: true})
	checks.Wait()
	if errors.Is(err, ErrUnavailable) {
		inner.Findings = []Finding{{Problem, "coordinators", "no leader answers through any gateway: see what the gateways say above, that a majority of the coordinators is running, and their logs"}}
	} else if err != nil {
		return Diagnosis{}, err
	}
	if c.config.CoordinatorPin == "" {
		findings = append(findings, Finding{Warning, "token", "gateways can read this token, and act with it. Once the whole pool is upgraded, " +
			"add coordinator_pin to the config file, with the pool's pin, and replace the token"})
	}
	return Diagnosis{append(findings, inner.Findings...)}, nil
}

func (c *Client) checkGateway(ctx context.Context, gateway string) Finding {
	subject := "gateway " + gateway
	got := c.askLeader(ctx, gateway, quickSilence)
	if got.err != nil {
		return Finding{Problem, subject, got.err.Error()}
	}
	return Finding{Fine, subject, "answers, and reaches the leader"}
}
