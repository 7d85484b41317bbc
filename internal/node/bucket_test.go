package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnAddedCoordinatorHasThePoolsBucket(t *testing.T) {
	plan, err := NewPlan(t.TempDir(), hosts(t, "c1=localhost:7401"), hosts(t, "g1=localhost:7400"))
	if err != nil {
		t.Fatal(err)
	}
	first := filepath.Join(plan.Folder("c1"), ConfigFile)
	text, err := os.ReadFile(first)
	text = append(text, "[coordinator.bucket]\nurl = 'https://s3.example.org/pool'\nsecret_key = 'secret'\n"...)
	if err := errors.Join(err, os.WriteFile(first, text, 0o600), plan.Add(hosts(t, "c2=localhost:7402"), nil)); err != nil {
		t.Fatal(err)
	}
	added, err := LoadConfig(plan.Folder("c2"))
	if err != nil || added.Coordinator.Bucket == nil || added.Coordinator.Bucket.SecretKey != "secret" || added.mode() != 0o600 {
		t.Fatalf("got %+v, %v", added, err)
	}
}
