// Package seaweed runs SeaweedFS on loopback ports, as a real S3 server for tests.
package seaweed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// The only credentials that the server takes.
const (
	AccessKey = "tidepool"
	SecretKey = "only-for-tests"
)

const (
	bucket     = "pool"
	identities = `{"identities": [{"name": "pool", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + AccessKey + `", "secretKey": "` + SecretKey + `"}]}]}`
)

// ForTest returns the URL of an empty bucket that lasts as long as the test. It skips the test if `weed` is not installed.
func ForTest(t testing.TB) string {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	dir := t.TempDir()
	server, address, err := start(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // it was killed
	if err := makeBucket(t.Context(), address); err != nil {
		log, _ := os.ReadFile(filepath.Join(dir, "log"))
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, log)
	}
	return "http://" + address + "/" + bucket
}

func start(ctx context.Context, dir string) (server *exec.Cmd, address string, err error) {
	server = exec.CommandContext(ctx, "weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
		"-master.volumeSizeLimitMB=64", "-volume.max=100", "-master.electionTimeout=1s")
	// The last is where clients connect.
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		if address, err = loopback.FreeAddress(); err != nil {
			return nil, "", err
		}
		_, port, _ := net.SplitHostPort(address)
		server.Args = append(server.Args, fmt.Sprintf("-%s=%s", flag, port))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, "", err
	}
	defer log.Close()
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	return server, address, errors.Join(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600), server.Start())
}

// makeBucket returns once the bucket has taken a few objects. After the first, a new server stalls for 15 s.
func makeBucket(ctx context.Context, address string) error {
	const patience = 2 * time.Minute
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	for taken := 0; wait.For(ctx, 100*time.Millisecond); {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // it may exist from the last try
		if _, err = client.PutObject(ctx, bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err != nil {
			continue
		}
		if taken++; taken == 3 {
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}
