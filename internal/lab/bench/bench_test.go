package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

func TestTheTwoRunsAreTheSameDay(t *testing.T) {
	quick, full := Quick().Fleet, Full().Fleet
	if quick.LeavePerHour != 6 || quick.StallPerHour != 30 || quick.StallFor.Duration != 400*time.Millisecond {
		t.Errorf("quick is %+v", quick)
	}
	if full.LeavePerHour != 0.6 || full.StallPerHour != 3 || full.StallFor.Duration != 4*time.Second {
		t.Errorf("full is %+v", full)
	}
}

func TestSmallScenarioIsMeasuredAndChecked(t *testing.T) {
	tier.Long(t)
	day := fleet.Field()
	day.Fleet.Agents, day.Fleet.Offices.Count, day.Shards, day.SpeedUp, day.Jobs = 30, 5, 500, 1000, 2
	scenario := Series(day)
	scenario.Fleet.Liars = scenario.Fleet.Liars[:1]
	result, err := scenario.Run(t.Context(), programs(t))
	if err != nil {
		t.Fatal(err)
	}
	for _, run := range result.Runs {
		// No sealed job can beat two runs of each shard, so less is a fault in the measurement.
		if run.Check != "equals replay" || run.Stretch < 2 || run.RunsPerShard < 2 || run.BytesPerShard == 0 || len(run.Usage) != 3 {
			t.Errorf("%+v", run)
		}
		if b := run.Breakdown; b.Slots["computing"] == 0 || b.Phases[secondVote].Last < b.Phases[firstVote].Last || b.Phases[secondVote].Last > run.WallSeconds || len(b.LastShards) == 0 {
			t.Errorf("%+v", b)
		}
	}
	var text strings.Builder
	result.WriteText(&text)
	if _, table, found := strings.Cut(text.String(), "Where the time goes"); !found || len(table) > 1950 {
		t.Errorf("the breakdown is missing, or not short and last:\n%s", &text)
	}
}

// This keeps the script in step with the commands and the API: any call that fails ends the study.
func TestEveryCallOfTheScriptSucceeds(t *testing.T) {
	tier.Long(t)
	scenario := Calls()
	scenario.Fleet.Agents, scenario.Fleet.ShardTime.Duration, scenario.Job.Shards = 8, 20*time.Millisecond, 200
	_, times, err := scenario.timeCalls(t.Context(), programs(t))
	if err != nil || len(times) != len(script)+1 {
		t.Fatalf("%d of %d calls were timed: %v", len(times), len(script)+1, err)
	}
}

func TestRestartedGatewaysGetTheirAgentsBack(t *testing.T) {
	tier.Long(t)
	scenario := Reconnect()
	scenario.Fleet.Agents, scenario.Fleet.ShardTime.Duration, scenario.Job.Shards = 30, 20*time.Millisecond, 500
	result, err := scenario.Run(t.Context(), programs(t))
	if err != nil {
		t.Fatal(err)
	}
	if run := result.Runs[1]; run.Check != "equals replay" || run.Connections < 30 {
		t.Errorf("%+v", run)
	}
}

func TestSmallDayIsMeasuredAndChecked(t *testing.T) {
	tier.Long(t)
	scenario := Day()
	scenario.Fleet = scenario.Fleet.SpedUp(100)
	scenario.Fleet.Agents, scenario.Fleet.Offices.Count, scenario.Fleet.Liars = 100, 10, nil
	scenario.Job.Shards, scenario.StoredJobs, scenario.Analysts, scenario.Variants = 12, 20, sweepers, 2
	result, err := scenario.Run(t.Context(), programs(t))
	if err != nil {
		t.Fatal(err)
	}
	figures := map[string]float64{}
	for _, figure := range result.Figures {
		figures[figure.Name] = figure.Value
	}
	if busy := figures["busy share, all day"]; busy <= 0 || busy > 1 || figures["small jobs"] < 150 || figures["sealed jobs, all equal to a local run"] == 0 {
		t.Errorf("%v", figures)
	}
}

func programs(t *testing.T) Setup {
	return Setup{Tidepool: pooltest.Program(t, "tidepool"), Tidelab: pooltest.Program(t, "tidelab")}
}

func TestSmallBasinIsMeasuredAndVerified(t *testing.T) {
	tier.Long(t)
	town := basin.Small()
	town.Everything, town.Side, town.Valley, town.Buildings, town.Years = false, 40, 400, 100, 20
	result, err := Basin{Town: town, Fleet: fleet.Profile{Agents: 4, Seed: 1}, Percent: 10}.Run(t.Context(), programs(t))
	if err != nil {
		t.Fatal(err)
	}
	if run := result.Runs[0]; !strings.HasPrefix(run.Check, "verified") || run.RunsPerShard < 2 || run.Stretch == 0 {
		t.Errorf("%+v", run)
	}
}

func TestShortSoakEndsAndReadsThePool(t *testing.T) {
	tier.Long(t)
	soak := NewSoak()
	soak.Analysts, soak.For, soak.LargeShards, soak.Keep, soak.Fleet.Agents = 3, time.Second, 200, 1, 6
	readings, err := soak.Run(t.Context(), programs(t))
	if err != nil || len(readings) != soakReadings {
		t.Fatalf("%d readings: %v", len(readings), err)
	}
	if last := readings[soakReadings-1]; last.HeapBytes == 0 || last.DiskBytes == 0 || last.Goroutines == 0 || last.Slowest <= 0 {
		t.Errorf("%+v", last)
	}
}

func figuresOf(t *testing.T, scenario Scenario, setup Setup) map[string]float64 {
	result, err := scenario.Run(t.Context(), setup)
	if err != nil {
		t.Fatal(err)
	}
	figures := map[string]float64{}
	for _, figure := range result.Figures {
		figures[figure.Name] = figure.Value
	}
	if figures["sealed jobs, all equal to a local run"] == 0 {
		t.Errorf("nothing was checked: %v", figures)
	}
	return figures
}

func TestSmallMixIsMeasuredAndChecked(t *testing.T) {
	tier.Long(t)
	scenario := Mix()
	scenario.Fleet = scenario.Fleet.SpedUp(100)
	scenario.Fleet.Agents, scenario.Fleet.Offices.Count, scenario.Fleet.Liars = 100, 10, nil
	scenario.Job.Shards, scenario.Analysts, scenario.Variants = 12, sweepers, 2
	if figures := figuresOf(t, scenario, programs(t)); figures["shard times to seal a small job, p99"] == 0 {
		t.Errorf("%v", figures)
	}
}

func TestSmallSurgeIsMeasuredAndChecked(t *testing.T) {
	tier.Long(t)
	scenario := Surge()
	scenario.Fleet.Rush.After.Duration, scenario.Fleet.Rush.Over.Duration = 10*time.Second, 20*time.Second
	scenario.Fleet = scenario.Fleet.SpedUp(40)
	scenario.Fleet.Agents, scenario.Fleet.Offices.Count, scenario.Job.Shards, scenario.Analysts = 60, 10, 100, 2
	if figures := figuresOf(t, scenario, programs(t)); figures["runs a shard"] < 2 {
		t.Errorf("%v", figures)
	}
}

func TestSmallMorningIsMeasuredAndChecked(t *testing.T) {
	tier.Long(t)
	scenario := Morning()
	scenario.Fleet = scenario.Fleet.SpedUp(40)
	scenario.Fleet.Agents, scenario.Fleet.Offices.Count, scenario.Job.Shards, scenario.Analysts = 60, 10, 100, 2
	if figures := figuresOf(t, scenario, programs(t)); figures["runs a shard"] < 2 || figures["busy share, once they have settled"] == 0 {
		t.Errorf("%v", figures)
	}
}
