package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestOverHTTP10AnAnswerHasALengthOrIsRefused(t *testing.T) {
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 1}).ID
	local, _ := serve(t, p.analyst.Client)
	for way, dial := range map[string]func() (net.Conn, error){
		"a gateway": func() (net.Conn, error) {
			return tls.Dial("tcp", p.Analyst.Gateways[0], pki.ClientTLS(pki.Pin(p.Analyst.CAPin)))
		},
		"the web command": func() (net.Conn, error) { return net.Dial("tcp", strings.TrimPrefix(local, "http://")) },
	} {
		for size, want := range map[int]int{10_000: http.StatusOK, 1 << 20: http.StatusHTTPVersionNotSupported} {
			must(p.analyst.AttachReport(t.Context(), job, noise(size, 1)))
			conn := must(dial())
			fmt.Fprintf(conn, "GET %s/jobs/%s/report?raw=true HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", client.Prefix, job, p.Analyst.Token)
			got, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			if got.StatusCode != want || want == http.StatusOK && got.ContentLength != int64(size) {
				t.Errorf("%d bytes through %s: %s, of length %d", size, way, got.Status, got.ContentLength)
			}
			conn.Close()
			got.Body.Close()
		}
	}
}

func TestStalledExportsHoldUpNobodysOutputs(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path := writeJob(t, kernels.Job{Shards: 1, Input: noise(24<<20, 1)}) // more than the sockets on the way hold
	writeFile(t, path, strings.Replace(string(must(os.ReadFile(path))), `reduce = 'sum'`, `reduce = 'concat'`, 1))
	own := p.analyst.job("submit", path, "--wait")
	contains(t, p.analyst.send(http.MethodGet, "/jobs/"+own.ID+"/contract", "").body, "concat")
	for _, name := range []string{"bob", "carol"} {
		reader := p.addAccount(name)
		p.analyst.run("job", "share", own.ID, name)
		for range 3 {
			must(reader.begin(http.MethodGet, "/jobs/"+own.ID+"/export", nil).Body.Read(make([]byte, 1)))
		}
	}
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second) // the exports are ended after a minute
	defer stop()
	if _, err := p.analyst.Outputs(ctx, own.ID); err != nil {
		t.Error(err)
	}
}
