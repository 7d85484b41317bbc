package node

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func hosts(t *testing.T, texts ...string) (parsed []Host) {
	for _, text := range texts {
		name, address, _ := strings.Cut(text, "=")
		parsed = append(parsed, Host{Name: name, Address: address, Data: t.TempDir()})
	}
	return parsed
}

func TestEachHostGetsOnlyWhatItNeeds(t *testing.T) {
	plan, err := NewPlan(t.TempDir(), hosts(t, "c1=localhost:7401"), hosts(t, "g1=pool.example.org:443"))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]struct{ files, listen, monitor string }{
		"c1": {"ca.key ca.pem node.toml signing.key", "localhost:7401", "127.0.0.1:17401"},
		"g1": {"ca.pem node.key node.pem node.toml", ":443", "127.0.0.1:10443"},
	} {
		entries, _ := os.ReadDir(plan.Folder(name))
		var files []string
		for _, entry := range entries {
			files = append(files, entry.Name())
		}
		config, err := LoadConfig(plan.Folder(name))
		if err != nil {
			t.Fatal(err)
		}
		var listen string
		if config.Gateway != nil {
			listen = config.Gateway.Listen
		} else {
			listen = config.Coordinator.Listen
		}
		if strings.Join(files, " ") != want.files || listen != want.listen || config.Monitor != want.monitor {
			t.Errorf("%s has %v, and listens on %s and %s", name, files, listen, config.Monitor)
		}
	}
	if _, err := NewPlan(plan.dir, plan.Coordinators, plan.Gateways); err == nil {
		t.Error("a second pool overwrote the first one's keys")
	}
	if err := plan.Add(nil, hosts(t, "c1=localhost:7400")); err == nil {
		t.Error("a name was given out twice")
	}
}

func TestABadPlanLeavesNothing(t *testing.T) {
	for want, coordinators := range map[string][]Host{
		"needs a coordinator": nil,
		"lower-case":          hosts(t, "../c1=a:1"),
		"host:port":           hosts(t, "c1=a"),
		"not of the form":     hosts(t, "c1=a:70000"),
		"c1 is taken":         hosts(t, "c1=a:1", "c1=b:1"),
		"given twice":         hosts(t, "c1=g:1"),
	} {
		parent := t.TempDir()
		_, err := NewPlan(filepath.Join(parent, "pool"), coordinators, hosts(t, "g1=g:1"))
		if left, _ := os.ReadDir(parent); err == nil || !strings.Contains(err.Error(), want) || len(left) > 0 {
			t.Errorf("got %v and left %v, want %q", err, left, want)
		}
	}
}

func TestSettingsAreReadAsEditorsSaveThem(t *testing.T) {
	plan, err := NewPlan(t.TempDir(), hosts(t, "c1=localhost:7401"), hosts(t, "c1=localhost:7400"))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(plan.Folder("c1"), ConfigFile)
	sound, _ := os.ReadFile(path)
	for _, edit := range []struct{ old, new, want string }{
		{"\n", "\r\n", ""},
		{"format", "\uFEFFformat", ""},
		{"format = 1", "format = 2", "format is 2"},
		{"max_agents", "max_agent", `unknown key "gateway.max_agent"`},
		{"name = 'c1'", "name = c1", "node.toml: line 2, column 8"},
		{"name = 'c1'", "name = 'c2'", "lacks this one"},
		{"listen = 'localhost:7400'", "", "listen is missing"},
	} {
		_ = os.WriteFile(path, []byte(strings.ReplaceAll(string(sound), edit.old, edit.new)), 0o600)
		_, err := LoadConfig(plan.Folder("c1"))
		if (err == nil) != (edit.want == "") || err != nil && !strings.Contains(err.Error(), edit.want) {
			t.Errorf("%q for %q: got %v, want %q", edit.new, edit.old, err, edit.want)
		}
	}
}

func FuzzHostsAndSettings(f *testing.F) {
	f.Add("c1=[::1]:7401")
	f.Add("format = 1\nname = 'c1'\ndata = 'd'\n[coordinators]\nc1 = 'a:1'\n[gateway]\nlisten = ':1'")
	f.Fuzz(func(t *testing.T, text string) {
		if host, err := ParseHost(text); err == nil {
			for _, address := range []string{host.listen(), host.monitor()} {
				if _, _, err := net.SplitHostPort(address); err != nil || filepath.Base(host.Name) != host.Name {
					t.Errorf("%+v gives %q: %v", host, address, err)
				}
			}
		}
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, ConfigFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if config, err := LoadConfig(dir); err == nil && (!filepath.IsAbs(config.Data) || len(config.Coordinators) == 0) {
			t.Errorf("let through %+v", config)
		}
	})
}

func TestAnAddedHostIsToldWhereACoordinatorHasMoved(t *testing.T) {
	plan, err := NewPlan(t.TempDir(), hosts(t, "c1=old.example.org:7401"), hosts(t, "g1=localhost:7400"))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(plan.Folder("c1"), ConfigFile)
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "old.example", "new.example")), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := plan.Add(nil, hosts(t, "g2=localhost:7500")); err != nil {
		t.Fatal(err)
	}
	if config, err := LoadConfig(plan.Folder("g2")); err != nil || config.Coordinators["c1"] != "new.example.org:7401" {
		t.Errorf("got %+v and %v", config, err)
	}
}
