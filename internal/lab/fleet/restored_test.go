package fleet_test

import (
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestNewcomersGoOnJoiningOnceTheOperatorHasAnotherToken(t *testing.T) {
	tier.Long(t)
	ctx, pool := t.Context(), pooltest.Start(t, launch.Options{Coordinators: 1})
	operator, file := pooltest.Client(t, pool.Operator), filepath.Join(pool.Dir, launch.OperatorFile)
	config := fleet.Config{Profile: fleet.Profile{Agents: 4, LeavePerHour: 3600}, Operator: pool.Operator, OperatorFile: file}
	config.Invite = must(fleet.Invite(ctx, pool.Operator))
	defer must(fleet.Start(ctx, config)).Stop()

	must(operator.RevokeInvitation(ctx, must(operator.Invitations(ctx)).Invitations[0].ID))
	enrolled, heir := must(operator.Fleet(ctx)).Enrolled, pool.Operator
	heir.Token = must(operator.AddAccount(ctx, client.NewAccount{Name: "heir", Role: client.Operator})).Token
	must(0, heir.Save(file))
	pooltest.Eventually(t, "a newcomer joined", func() bool { return must(operator.Fleet(ctx)).Enrolled > enrolled })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
