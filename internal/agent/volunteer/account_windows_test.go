package volunteer

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/sys/windows/registry"
)

func TestAServicesAccountHasTheIdentifierThatWindowsGivesIt(t *testing.T) {
	if sid := serviceSID("TrustedInstaller"); sid != "S-1-5-80-956008885-3418522649-1831038044-1853292631-2271478464" {
		t.Errorf("got %s", sid)
	}
}

func TestAUserWithNoRightsCanStartAtLoginAndStop(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home, invite := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	item := loginItem{must(home.installation())}
	item.machine = false
	if err := item.Install(); err != nil {
		t.Fatal(err)
	}
	key := must(registry.OpenKey(registry.CURRENT_USER, loginKey, registry.QUERY_VALUE))
	defer key.Close()
	if command, _, err := key.GetStringValue(item.name); !strings.Contains(command, "agent --detach --dir") {
		t.Errorf("the command is %q: %v", command, err)
	}

	ended := make(chan error)
	go func() {
		ended <- home.Run(t.Context(), Options{Invite: &invite, Logger: slog.New(slog.DiscardHandler)})
	}()
	awaitStatus(t, home, Waiting, "")
	if err := errors.Join(item.Remove(), <-ended); err != nil {
		t.Error(err)
	}
	if _, _, err := key.GetStringValue(item.name); !errors.Is(err, registry.ErrNotExist) {
		t.Errorf("the command is still there: %v", err)
	}
}
