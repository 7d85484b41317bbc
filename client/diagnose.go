package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Diagnose checks each gateway from here, and then asks the pool to check
// itself. A pool that cannot answer is a finding, not an error. It is for operators.
func (c *Client) Diagnose(ctx context.Context) (Diagnosis, error) {
	var findings []Finding
	var checks sync.WaitGroup
	checks.Go(func() { findings = c.checkGateways(ctx) })
	inner, err := call[Diagnosis](ctx, c, request{method: http.MethodGet, path: "/diagnosis", lively: true})
	ownClock := checkOwnClock(inner.Date, time.Now())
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
	return Diagnosis{slices.Concat(findings, ownClock, inner.Findings), inner.Date}, nil
}

// checkOwnClock is the only check that can find the coordinators' clocks wrong all together.
func checkOwnClock(pools, own time.Time) []Finding {
	const tolerance = 2 * time.Minute
	if pools.IsZero() || pools.Sub(own).Abs() <= tolerance {
		return nil
	}
	return []Finding{{Warning, "date", fmt.Sprintf("the pool takes the date to be %s, and this machine %s: set this clock right, or else the coordinators'",
		pools.UTC().Format(time.RFC3339), own.UTC().Format(time.RFC3339))}}
}

func (c *Client) checkGateways(ctx context.Context) []Finding {
	findings := make([]Finding, len(c.config.Gateways))
	var checks sync.WaitGroup
	for i, gateway := range c.config.Gateways {
		checks.Go(func() { findings[i] = c.checkGateway(ctx, gateway) })
	}
	checks.Wait()
	return findings
}

// addGateways completes the diagnosis that the web page shows. The pool cannot know which gateways this machine reaches.
func (c *Client) addGateways(response *http.Response) error {
	defer response.Body.Close()
	var inner Diagnosis
	if err := json.NewDecoder(response.Body).Decode(&inner); err != nil {
		return err
	}
	ownClock := checkOwnClock(inner.Date, time.Now())
	text, err := json.Marshal(Diagnosis{slices.Concat(c.checkGateways(response.Request.Context()), ownClock, inner.Findings), inner.Date})
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(text)), int64(len(text))
	response.Header.Set("Content-Length", strconv.Itoa(len(text)))
	return err
}

func (c *Client) checkGateway(ctx context.Context, gateway string) Finding {
	subject := "gateway " + gateway
	got := c.askLeader(ctx, gateway, quickSilence)
	if got.err != nil {
		return Finding{Problem, subject, got.err.Error()}
	}
	return Finding{Fine, subject, "answers, and reaches the leader"}
}
