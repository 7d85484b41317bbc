package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// BucketConfig says where an S3-compatible bucket is. No credentials are taken from the
// environment, or asked of any other address. HTTPS_PROXY and SSL_CERT_FILE are heeded.
type BucketConfig struct {
	URL       string `toml:"url" comment:"The server, the bucket and an optional prefix, as in https://s3.example.org/bucket/prefix."`
	Region    string `toml:"region" comment:"Empty is the one in an Amazon url, or else us-east-1."`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

// A Bucket is a shelf that all coordinators share. It is safe for concurrent use.
//
// Each epoch of a pool has a prefix of its own, and deletes only there. So a copy
// that is restored from a backup cannot harm the pool that it was taken from.
type Bucket struct {
	client         *minio.Client
	bucket, prefix string
	epoch          func() uint64
	// restoring, if set, is the group for which a restore writes. That cannot know the next epoch.
	restoring uint64
	// silencePatience is how long a listing or a read may bring nothing.
	silencePatience time.Duration
	// hedging is full while a second try at a write runs.
	hedging chan struct{}
}

const defaultRegion = "us-east-1"

// OpenBucket checks the settings, but does not call the server.
func OpenBucket(config BucketConfig) (*Bucket, error) {
	at, err := url.Parse(config.URL)
	if err != nil || at.Scheme != "https" && at.Scheme != "http" || strings.Trim(at.Path, "/") == "" {
		return nil, fmt.Errorf("the bucket's url %.200q is not of the form https://host/bucket/prefix", config.URL)
	}
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("the bucket needs an access_key and a secret_key")
	}
	b := &Bucket{epoch: func() uint64 { return 0 }, silencePatience: 3 * transferPatience, hedging: make(chan struct{}, 1)}
	b.bucket, b.prefix, _ = strings.Cut(strings.Trim(at.Path, "/"), "/")
	const idleConnections, tries = 256, 3
	transport, err := minio.DefaultTransport(at.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleConnections
	transport.ResponseHeaderTimeout = 0 // each request has its own limit, and on a slow link that is longer
	region := cmp.Or(config.Region, s3utils.GetRegionFromURL(*at), defaultRegion)
	b.client, err = minio.New(at.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""),
		Secure: at.Scheme == "https", Region: region, Transport: genuineOnly{transport}, MaxRetries: tries,
	})
	if err != nil {
		return nil, err
	}
	// Or the client swaps Amazon's host for another, which a firewall or a private endpoint does not know.
	b.client.SetS3EnableDualstack(strings.Contains(at.Host, ".dualstack."))
	return b, b.keepToRegion(*at, region)
}

// keepToRegion is for a region of Amazon's that is newer than the client's table, whose requests it would send to us-east-1.
// The endpoint for accelerated transfers is the only one that it uses as it is given.
func (b *Bucket) keepToRegion(at url.URL, region string) error {
	if !s3utils.IsAmazonEndpoint(at) {
		return nil
	}
	// Signing an address sends nothing.
	signed, err := b.client.PresignedGetObject(context.Background(), b.bucket, "x", time.Minute, nil)
	if err != nil || region == defaultRegion || !strings.HasSuffix(signed.Host, "."+defaultRegion+".amazonaws.com") {
		return err
	} else if strings.Contains(b.bucket, ".") {
		return fmt.Errorf("in the region %s, this program can only use a bucket that has no dot in its name", region)
	}
	b.client.SetS3TransferAccelerate(strings.Replace(strings.TrimPrefix(signed.Host, b.bucket+"."), defaultRegion, region, 1))
	return nil
}

// location names the bucket and prefix, without the keys.
func (b *Bucket) location() string { return path.Join(b.client.EndpointURL().Host, b.bucket, b.prefix) }

func (b *Bucket) folder() string {
	if b.restoring != 0 {
		return fmt.Sprintf("%srestore-%016x/", b.root(), b.restoring)
	}
	return b.folderOf(b.epoch())
}

func (b *Bucket) folderOf(epoch uint64) string { return b.root() + strconv.FormatUint(epoch, 10) + "/" }

// root starts every key. It is cleaned as a path is, since S3 would take each slash of "team//data" as it stands.
func (b *Bucket) root() string { return strings.TrimSuffix(path.Join(b.prefix, "x"), "x") }

// Write implements [Shelf].
func (b *Bucket) Write(ctx context.Context, name Name, data []byte) error {
	key := b.folder() + name.String()
	return b.writeHedged(ctx, name.Size, func(ctx context.Context) error { return b.put(ctx, key, data) })
}

// WritePatiently tries again with more time for as long as that may help. It is for a restore, which nothing repeats.
func (b *Bucket) WritePatiently(ctx context.Context, pace *Pace, name Name, data []byte) (err error) {
	for tries, tooSlow := 0, true; tooSlow && tries <= mostDoublings; tries++ {
		pace.Do(ctx, patienceFor(name.Size), func(ctx context.Context) bool {
			err = b.Write(ctx, name, data)
			tooSlow = errors.Is(err, context.DeadlineExceeded) && b.probe(ctx) == nil
			return tooSlow
		})
	}
	return err
}

func (b *Bucket) put(ctx context.Context, key string, data []byte) error {
	ctx, stop := context.WithTimeout(ctx, patienceIn(ctx, uint64(len(data))))
	defer stop()
	// The server checks the MD5, so it cannot acknowledge other bytes.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	stored, err := b.client.PutObject(ctx, b.bucket, key, bytes.NewReader(data), int64(len(data)), options)
	if err == nil && stored.ETag == "" {
		err = fmt.Errorf("%w: a write was answered with a body, or without an ETag", errNotTheBucket)
	}
	return b.explain(err)
}

// Read implements [Source].
func (b *Bucket) Read(ctx context.Context, name Name, part Range) ([]byte, error) {
	return b.read(ctx, b.folder(), name, part)
}

// whileItMoves ends a transfer that stands still, which is then not taken for one that only needs more time.
func (b *Bucket) whileItMoves(ctx context.Context, what string) (_ context.Context, moved, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(b.silencePatience, func() { cancel(fmt.Errorf("%s stood still for %v", what, b.silencePatience)) })
	return ctx, func() { silence.Reset(b.silencePatience) }, func() { silence.Stop(); cancel(nil) }
}

func (b *Bucket) read(ctx context.Context, folder string, name Name, part Range) ([]byte, error) {
	ctx, moved, stop := b.whileItMoves(ctx, "the reading of "+name.String())
	defer stop()
	var options minio.GetObjectOptions
	if part.Length > 0 && part != name.Whole() {
		if err := options.SetRange(int64(part.Offset), int64(part.Offset+part.Length-1)); err != nil {
			return nil, err
		}
	}
	key := folder + name.String()
	body, info, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, key, options)
	switch refusal := minio.ToErrorResponse(err); {
	case isNoSuchKey(err):
		return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
	case refusal.Code == minio.NoSuchKey:
		return nil, b.explain(fmt.Errorf("%w: a read got status 404 without S3's error", errNotTheBucket))
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, b.blameLength(ctx, key, name)
	case err != nil:
		return nil, b.explain(cmp.Or(context.Cause(ctx), err))
	}
	defer body.Close()
	var before int64
	if header.Get("Content-Range") == "" { // a proxy may answer a range with the whole
		before = int64(part.Offset)
	}
	length := statedLength(info, header)
	if length >= 0 && length != int64(name.Size) {
		return nil, b.blameLength(ctx, key, name)
	}
	data := make([]byte, before+int64(part.Length))
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, err := io.ReadFull(body, piece); err != nil {
			return nil, b.explain(cmp.Or(context.Cause(ctx), err))
		}
		moved()
	}
	if length < 0 && header.Get("Content-Range") == "" { // the whole comes in chunks, so only its end shows its length
		rest := int64(name.Size) - int64(len(data))
		if more, err := io.Copy(io.Discard, io.LimitReader(body, rest+1)); err != nil {
			return nil, b.explain(cmp.Or(context.Cause(ctx), err))
		} else if more != rest {
			return nil, b.blameLength(ctx, key, name)
		}
	}
	return data[before:], nil
}

// isNoSuchKey needs S3's own error, since the client makes that code up for any 404.
func isNoSuchKey(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.Code == minio.NoSuchKey && refusal.XMLName.Local != ""
}

// Delete implements [Shelf].
func (b *Bucket) Delete(ctx context.Context, name Name) error {
	return b.remove(ctx, b.folder()+name.String())
}

func (b *Bucket) remove(ctx context.Context, key string) error {
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	if err := b.client.RemoveObject(ctx, b.bucket, key, minio.RemoveObjectOptions{}); !isNoSuchKey(err) { // which some stores send
		return b.explain(err)
	}
	return nil
}

func namesAmong(keys []string) (names []Name) {
	for _, key := range keys {
		if name, err := ParseName(path.Base(key)); err == nil {
			names = append(names, name)
		}
	}
	return names
}

// keys returns the objects and folders that lie directly in a folder. A listing may take any time while it makes progress.
func (b *Bucket) keys(ctx context.Context, folder string) (keys []string, err error) {
	ctx, moved, stop := b.whileItMoves(ctx, "a listing")
	defer stop()
	for entry := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: folder}) {
		if entry.Err != nil {
			return nil, b.explain(cmp.Or(context.Cause(ctx), entry.Err))
		}
		keys = append(keys, entry.Key)
		moved()
	}
	return keys, b.explain(context.Cause(ctx))
}

func (b *Bucket) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("bucket %s at %s: %w", b.bucket, b.client.EndpointURL().Host, err)
}

// folders returns those of all epochs.
func (b *Bucket) folders(ctx context.Context) ([]string, error) {
	keys, err := b.keys(ctx, b.root())
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.HasSuffix(key, "/") }), err
}

// A bucketFolder is that of any epoch.
type bucketFolder struct {
	bucket *Bucket
	path   string
}

func (f bucketFolder) Read(ctx context.Context, name Name, part Range) ([]byte, error) {
	return f.bucket.read(ctx, f.path, name, part)
}

// Copies are the places that list each object.
type Copies map[Name][]Source

// Get returns the first sound copy.
func (c Copies) Get(ctx context.Context, name Name) ([]byte, error) {
	return readAny(ctx, c[name], name, name.Whole())
}

// InAnyFolder lists the objects of all epochs.
func (b *Bucket) InAnyFolder(ctx context.Context) (Copies, error) {
	folders, err := b.folders(ctx)
	if err != nil {
		return nil, err
	}
	copies := Copies{}
	for _, folder := range folders {
		keys, err := b.keys(ctx, folder)
		if err != nil {
			return nil, err
		}
		for _, name := range namesAmong(keys) {
			copies[name] = append(copies[name], bucketFolder{b, folder})
		}
	}
	return copies, nil
}

// otherEpochs is where a restored pool finds what it had before.
type otherEpochs struct{ *Bucket }

func (b otherEpochs) Read(ctx context.Context, name Name, part Range) ([]byte, error) {
	folders, err := b.folders(ctx)
	if err != nil {
		return nil, err
	}
	var others []Source
	for _, folder := range folders {
		if folder != b.folder() {
			others = append(others, bucketFolder{b.Bucket, folder})
		}
	}
	return readAny(ctx, others, name, part)
}
