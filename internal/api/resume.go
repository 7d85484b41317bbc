package api

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
)

var errOtherStart = refuse(http.StatusPreconditionFailed, "the file does not start with the bytes that you have")

// resumed leaves out the start of a download, if the client says that it has that. An export ends
// with the hash of all its bytes, so the start must still be made, but it need not travel.
func resumed(c *call, file download) download {
	var had int64
	var digits string
	if _, err := fmt.Sscan(c.Header.Get(client.ResumeHeader), &had, &digits); err != nil || had <= 0 {
		return file
	}
	write := file.write
	c.response.Header().Set(client.ResumeHeader, fmt.Sprint(had))
	file.write = func(w io.Writer) error {
		rest := &skipper{to: w, left: had, sum: sha256.New(), want: digits, stop: c.showLife(), gone: c.Context().Err}
		err := write(rest)
		if rest.left > 0 {
			if rest.stop(); err == nil {
				return errOtherStart
			}
		}
		return err
	}
	return file
}

// A skipper drops the first bytes that it is written, and fails unless they have the hash that it wants.
type skipper struct {
	to   io.Writer
	left int64
	sum  hash.Hash
	want string
	stop func() // called when the last is dropped
	gone func() error
}

func (s *skipper) Write(p []byte) (int, error) {
	skipped := min(s.left, int64(len(p)))
	if skipped > 0 {
		s.sum.Write(p[:skipped])
		if s.left -= skipped; s.left > 0 {
			return len(p), s.gone()
		}
		if s.stop(); contract.Hash(s.sum.Sum(nil)).String() != s.want {
			return 0, errOtherStart
		}
	}
	n, err := s.to.Write(p[skipped:])
	return int(skipped) + n, err
}
