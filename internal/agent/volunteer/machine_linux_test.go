package volunteer

import (
	"testing"
	"testing/fstest"
)

func TestOnlyTheMachinesOwnBatteryCounts(t *testing.T) {
	supplies := fstest.MapFS{
		"AC/online":    {Data: []byte("1\n")},
		"BAT0/status":  {Data: []byte("Not charging\n")},
		"mouse/status": {Data: []byte("Discharging\n")},
		"mouse/scope":  {Data: []byte("Device\n")},
	}
	if on, err := discharging(supplies); on || err != nil {
		t.Errorf("on mains: %v, %v", on, err)
	}
	supplies["BAT0/status"].Data = []byte("Discharging\n")
	if on, err := discharging(supplies); !on || err != nil {
		t.Errorf("on battery: %v, %v", on, err)
	}
}
