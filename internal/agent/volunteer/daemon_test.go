package volunteer

import (
	"log/slog"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/terms"
)

func TestTheFirstOfferFitsTheDisk(t *testing.T) {
	t.Parallel()
	const vast = 1 << 60
	_, identity := newGatewayIdentity()
	home := Home(t.TempDir())
	if _, _, err := home.accept(fakeGateway(t, identity, welcome)); err != nil {
		t.Fatal(err)
	}
	if err := home.saveSettings(Settings{Terms: terms.Terms{Disk: terms.Size{Bytes: vast}}}); err != nil {
		t.Fatal(err)
	}
	lock := must(home.lock(t.Context()))
	defer lock.release()
	d := &daemon{home: home, lock: lock, options: Options{Logger: slog.New(slog.DiscardHandler)}, network: home.network()}
	if err := d.open(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer d.kernels.Close()
	if offered := d.decision.capacity.DiskBytes; offered > readDisk(string(home), 0).totalBytes {
		t.Errorf("it offers %d bytes", offered)
	}
}
