package jobfile

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

var onlyShardsKey = regexp.MustCompile(`(?m)^[ \t]*only_shards[ \t]*=[ \t]*\[[^\]]*\].*\n`)

// Narrow returns the job of a file, and the text of one that runs just the shards with some indices, in place of any that the file lists.
// The text is the file's own under one more line, so it must be saved in the same folder.
func (l Loader) Narrow(path string, shards []uint64) (whole *Job, narrowed []byte, err error) {
	whole, err = loadWith(path, func(text []byte) (*Job, error) {
		job, err := l.load(text, path)
		if err != nil {
			return nil, err
		}
		indices := make([]string, len(shards))
		for i, shard := range shards {
			indices[i] = fmt.Sprint(shard)
		}
		if text = bytes.TrimPrefix(text, []byte("\uFEFF")); len(job.Contract.OnlyShards) > 0 {
			text = onlyShardsKey.ReplaceAll(text, nil)
		}
		narrowed = fmt.Appendf(nil, "only_shards = [%s]\n%s", strings.Join(indices, ", "), text)
		_, err = l.load(narrowed, path)
		return job, err
	})
	return whole, narrowed, err
}
