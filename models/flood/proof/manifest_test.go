package proof

import (
	"archive/zip"
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Spaces make it as long as that of 2,000 tiles with long paths, which release 0.6.0 wrote. Today's reader comes first, and then that method's.
func TestALongManifestVerifies(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	parts := exporttest.Unpack(t, frozenExports(t, 4).Get("maps.zip"))
	long := parts.With(manifestPart, append(bytes.Repeat([]byte(" "), 2<<20), parts.Get(manifestPart)...))
	if _, err := verify(t, long.Pack(t, zip.Store), false); err != nil {
		t.Error(err)
	}
}
