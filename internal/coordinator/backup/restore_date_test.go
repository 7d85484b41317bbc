package backup

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/mockbucket"
	"github.com/tidepool-compute/tidepool/internal/objects"
)

func TestARestoreIsDatedAfterEveryFolderThatAPoolHasUsed(t *testing.T) {
	bucket, began := mockbucket.Start(t), time.Now().Unix()
	ahead, name := began+36000, objects.NameOf(1, []byte("depths"))
	config := coordinator.Config{Bucket: &objects.BucketConfig{URL: bucket.URL + "pool", AccessKey: "a", SecretKey: "s"}}
	for _, step := range []struct {
		key  string
		want int64
	}{
		{fmt.Sprintf("pool/%d/%s", ahead, name), ahead + 1},
		{fmt.Sprintf("pool/%d/floor-1", ahead+1), ahead + 2},
		{fmt.Sprintf("pool/%d/%d/%s", ahead+9, began, name), ahead + 2}, // a drill's prefix
	} {
		bucket.Put(step.key, "")
		if date, err := restoreDate(t.Context(), config); err != nil || date.Unix() != step.want {
			t.Errorf("after %s: got %d, %v, want %d", step.key, date.Unix(), err, step.want)
		}
	}
	bucket.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusForbidden); return true })
	if date, err := restoreDate(t.Context(), config); err != nil || date.Unix() < began {
		t.Errorf("without a listing: got %v, %v", date, err)
	}
}
