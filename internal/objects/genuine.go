package objects

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A proxy in front of a bucket may answer any request with a page of its own, under status 200. The S3 client would
// take that for an empty listing, a deletion, a write or an object. So only an answer of S3's own shape counts.

var errNotTheBucket = errors.New("something else answers in its place, such as a proxy")

// genuineOnly turns a success that S3 would not have sent into an error. Reads are checked by [Bucket.blameLength].
type genuineOnly struct{ http.RoundTripper }

func (t genuineOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	if err := checkShape(request, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

func checkShape(request *http.Request, response *http.Response) error {
	switch {
	case request.Method == http.MethodDelete && response.StatusCode != http.StatusNoContent:
		return fmt.Errorf("%w: a deletion was answered with status %d", errNotTheBucket, response.StatusCode)
	case request.Method == http.MethodPut:
		// A page from a file has an ETag too, but S3 sends no body. [Bucket.put] refuses an answer without the ETag.
		// An error from here would have the client send the object again, while this try may still be reading it.
		if _, err := io.ReadFull(response.Body, make([]byte, 1)); !errors.Is(err, io.EOF) {
			response.Header.Del("ETag")
		}
	case request.URL.Query().Has("list-type") && rootOf(response) != "ListBucketResult":
		return fmt.Errorf("%w: a listing was answered with another document", errNotTheBucket)
	}
	return nil
}

// rootOf returns the name of the first XML element in a body, if there is one, and leaves the body unread.
func rootOf(response *http.Response) string {
	const prologBytes = 64 << 10
	var read bytes.Buffer
	body := response.Body
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, body), body}
	for decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(body, prologBytes), &read)); ; {
		token, err := decoder.Token()
		if root, isElement := token.(xml.StartElement); isElement || err != nil {
			return root.Name.Local
		}
	}
}

// statedLength returns that of the whole object which an answer is from, or -1 if it does not say.
func statedLength(info minio.ObjectInfo, header http.Header) int64 {
	_, total, isPart := strings.Cut(header.Get("Content-Range"), "/")
	if !isPart {
		return info.Size
	}
	length, err := strconv.ParseInt(total, 10, 64)
	if err != nil {
		return -1
	}
	return length
}

// blameLength is for a read that has brought something of another length than the object's. That
// is damage only if the bucket's own listing bears it out, since a damaged object can cost its job.
func (b *Bucket) blameLength(ctx context.Context, key string, name Name) error {
	for entry := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: key}) {
		if entry.Err != nil {
			return b.explain(entry.Err)
		} else if entry.Key == key && entry.Size == int64(name.Size) {
			return b.explain(fmt.Errorf("%w: a read was answered with another length than the listing has", errNotTheBucket))
		}
	}
	if ctx.Err() != nil {
		return b.explain(context.Cause(ctx))
	}
	return fmt.Errorf("%s: %w", name, ErrDamaged)
}
