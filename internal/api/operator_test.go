package api_test

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAnOperatorManagesAccounts(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	hydrology := p.addAccount("hydrology", "--share", "2")
	p.operator.refused("exists", "account", "add", "hydrology")
	p.operator.refused("ASCII letters", "account", "add", "a b")
	p.operator.refused("role is", "account", "add", "root", "--role", "admin")
	p.operator.refused("share is 0", "account", "share", "hydrology", "0")
	p.operator.refused("no account", "account", "revoke", "hydrolgy")
	p.operator.refused("last operator", "account", "revoke", "operator")
	p.operator.refused("lock you out", "account", "token", "operator")
	elsewhere, elsewherePath := client.Config{Gateways: []string{"elsewhere.invalid:7400"}, CAPin: "web-pki", Token: "only-copy"}, filepath.Join(t.TempDir(), "hydrology.toml")
	if err := elsewhere.Save(elsewherePath); err != nil {
		t.Fatal(err)
	}
	p.operator.refused("another pool's token", "account", "token", "hydrology", "-o", elsewherePath)
	p.operator.refused("another account's token", "account", "token", "hydrology", "-o", p.operator.path)
	p.operator.refused("not a plain file", "backup", t.TempDir())
	p.operator.run("account", "share", "hydrology", "2.5")
	if me := must(hydrology.Me(t.Context())); me.Share != 2.5 || me.Role != client.Analyst || me.Token != "" {
		t.Errorf("got %+v", me)
	}

	job := hydrology.submit(kernels.Job{Shards: 1})
	p.operator.run("account", "revoke", "hydrology")
	p.operator.run("account", "share", "hydrology", "3")
	hydrology.refused("revoked", "status", job.ID)
	contains(t, p.operator.run("account", "list"), "revoked")
	p.operator.run("account", "token", "hydrology", "-o", hydrology.path)
	hydrology.run("status", job.ID)
	contains(t, p.operator.run("audit-log"), `set account "hydrology": analyst, share 2.5`, `revoked account "hydrology"`, "submitted job "+job.ID)
}

func TestAnOperatorInvitesExplainsAndBansWorkers(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.operator.refused("host:port", "invite", "create", "office", "--gateway", "nowhere")
	p.join(paced(4, 0), "")
	invitation := must(p.operator.Invitations(t.Context())).Invitations[0]
	if invitation.Uses != 4 || invitation.Word != "" || invitation.Expires.IsZero() {
		t.Errorf("got %+v", invitation)
	}
	contains(t, p.operator.run("invite", "revoke", invitation.ID), "4 of 5000", "revoked")
	p.operator.refused("no invitation", "invite", "revoke", "0")

	p.analyst.finish(kernels.Job{Shards: 2000})
	contains(t, p.operator.run("fleet"), "4 of 4 connected, from 4 owners", "versions")
	trusted := must(p.operator.Workers(t.Context(), client.WorkerFilter{Standing: client.Trusted})).Workers
	if len(trusted) == 0 {
		t.Fatal("nobody earned trust")
	}
	contains(t, trusted[0].Why, "in a row")
	contains(t, p.operator.run("worker", "list", "--limit", "3"), "--after 3")
	if page := decode[client.WorkerPage](t, p.operator.run("worker", "list", "--after", "3", "--json")); len(page.Workers) != 1 || page.Next != "" {
		t.Errorf("got %+v", page)
	}

	p.operator.run("worker", "ban", "2")
	pooltest.Eventually(t, "all agents connected", func() bool { return must(p.operator.Fleet(t.Context())).Connected == 3 })
	contains(t, p.operator.run("worker", "explain", "2"), "an operator banned it", "not connected")
	contains(t, p.operator.run("worker", "unban", "2"), "novice")
	p.operator.refused("no worker", "worker", "ban", "5")

	p.operator.refused("must be from", "pool", "heartbeat", "1h")
	contains(t, p.operator.run("pool", "heartbeat", "1500ms"), "1.5s")
	contains(t, p.operator.run("doctor"), "run 3 or 5", "1 sealed")
}

func TestAnOperatorDrainsAndReplacesACoordinatorWhileAJobRuns(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{})
	job, old := p.analyst.submit(kernels.Job{Shards: 50}), p.withRole("leader")
	p.operator.refused("no coordinator", "pool", "drain", "c9")
	p.operator.run("pool", "drain", old.Name)
	leader := p.withRole("leader")
	if leader.Name == old.Name {
		t.Errorf("%s still leads", old.Name)
	}

	address := startSpareCoordinator(t, p, "spare")
	p.operator.run("pool", "replace-coordinator", leader.Name, "spare", address)
	kill(t, leader)
	p.join(paced(3, 0), "")
	if job = p.analyst.job("wait", job.ID); job.State != client.Sealed {
		t.Errorf("got %+v", job)
	}
	members := must(p.operator.Pool(t.Context())).Coordinators
	if len(members) != 3 || slices.ContainsFunc(members, func(c client.Coordinator) bool { return c.Name == leader.Name || c.Role == "learner" }) {
		t.Errorf("got %+v", members)
	}
	contains(t, p.operator.run("audit-log"), "drain coordinator "+old.Name, "remove coordinator "+leader.Name)
}

func startSpareCoordinator(t *testing.T, p testPool, name string) (address string) {
	address = must(launch.LoopbackHosts(name))[0].Address
	plan := must(node.LoadPlan(filepath.Join(p.Dir, launch.ConfigDir)))
	if err := plan.Add([]node.Host{{Name: name, Address: address, Data: t.TempDir(), Monitor: "127.0.0.1:0"}}, nil); err != nil {
		t.Fatal(err)
	}
	argv := []string{pooltest.Program(t, "tidepool"), "coordinator", "--config", plan.Folder(name)}
	pooltest.Restart(t, launch.Node{Argv: argv, Log: filepath.Join(p.Dir, launch.LogDir, name+".log")})
	return address
}

func TestABackupRestoresASealedJobWithoutHaltingOnLaterReceipts(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path, backup := writeJob(t, kernels.Job{Shards: 20}), filepath.Join(t.TempDir(), "pool.backup")
	sealed := p.analyst.job("submit", path, "--wait")
	p.operator.run("backup", backup)
	if mode := must(os.Stat(backup)).Mode().Perm(); mode != 0o600 && runtime.GOOS != "windows" {
		t.Errorf("the backup has mode %v", mode)
	}
	later := p.analyst.job("submit", path)
	p.Stop()

	if err := os.RemoveAll(p.Nodes[0].Data); err != nil {
		t.Fatal(err)
	}
	p.operator.run("restore", backup, "--config", filepath.Join(p.Dir, launch.ConfigDir, p.Nodes[0].Name))
	p = resumePool(t, launch.Options{Dir: p.Dir})
	p.analyst.refused("there is no job", "status", later.ID)
	if job := p.analyst.job("export", sealed.ID, "-o", filepath.Join(t.TempDir(), "job.zip")); job.ResultHash != sealed.ResultHash {
		t.Errorf("got %+v", job)
	}
}

func TestTheAuditLogShowsThatATokenWasReplaced(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.addAccount("bob")
	must(p.operator.SetShare(t.Context(), "bob", 1))
	must(p.operator.NewToken(t.Context(), "bob"))
	if log := p.operator.run("audit-log"); strings.Count(log, `gave account "bob" a new token`) != 1 {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestAMachineCanBeBannedByItsKeyBeforeItJoins(t *testing.T) {
	p := startPool(t, smallPool(0))
	public, key, _ := ed25519.GenerateKey(nil)
	contains(t, p.operator.run("worker", "ban", hex.EncodeToString(public)), "banned")
	p.operator.run("pool", "new-epoch")
	invite := must(pki.ParseInvite(p.operator.run("invite", "create", "eve")))
	ctx, stop := context.WithCancel(t.Context())
	var link agent.Link
	agent.New(agent.Config{
		Key: key, Invitation: invite.Secret, Gateways: invite.Gateways, Dialer: agent.NewNetwork(pki.NewTransport(pki.ClientTLS(invite.CAPin), nil)),
		OnLink: func(got agent.Link) {
			if refusal, refused := errors.AsType[*agent.Refusal](got.Err); got.Err == nil || refused && refusal.Reason != wire.Refusal_REASON_BUSY {
				link = got
				stop()
			}
		},
	}).Run(ctx)
	worker := must(p.operator.Workers(t.Context(), client.WorkerFilter{})).Workers[0]
	if link.Err == nil || worker.Standing != client.Banned || worker.Key != hex.EncodeToString(public) || worker.ID == 1 {
		t.Errorf("it was told %+v, and is %+v", link, worker)
	}
	contains(t, p.operator.run("worker", "unban", fmt.Sprint(worker.ID)), "novice")
	p.operator.refused("name it by its key", "worker", "ban", "1")
}
