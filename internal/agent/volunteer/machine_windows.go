package volunteer

import (
	"time"
	"unsafe"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/windows"
)

var getSystemPowerStatus = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetSystemPowerStatus")

func readPower() (powerReading, error) {
	const offline, noBattery = 0, 128
	var status struct { // SYSTEM_POWER_STATUS
		acLine, batteryFlags, percent, _ byte
		_                                [2]uint32
	}
	if ok, _, err := getSystemPowerStatus.Call(uintptr(unsafe.Pointer(&status))); ok == 0 {
		return powerReading{}, err
	}
	hasCharge := status.batteryFlags&noBattery == 0 && status.percent <= 100
	return powerReading{onBattery: status.acLine == offline, hasCharge: hasCharge, percent: int(status.percent)}, nil
}

// yielders are the programs of the idle priority class. Windows does not add up their time.
type yielders struct {
	total time.Duration
	used  map[uintptr]time.Duration // by each process, at the last reading
}

func (y *yielders) seconds(cpu.TimesStat) float64 {
	const idleClass, tick = 4, 100 * time.Nanosecond
	var size uint32
	_ = windows.NtQuerySystemInformation(windows.SystemProcessInformation, nil, 0, &size)
	list := make([]byte, size+size/4+1) // for those that start meanwhile
	if windows.NtQuerySystemInformation(windows.SystemProcessInformation, unsafe.Pointer(&list[0]), uint32(len(list)), nil) != nil {
		return y.total.Seconds()
	}
	used := map[uintptr]time.Duration{}
	for offset, step := uint32(0), uint32(1); step > 0; offset += step {
		p := (*windows.SYSTEM_PROCESS_INFORMATION)(unsafe.Pointer(&list[offset]))
		step, used[p.UniqueProcessID] = p.NextEntryOffset, time.Duration(p.UserTime+p.KernelTime)*tick
		if p.UniqueProcessID != 0 && p.BasePriority <= idleClass { // process 0 stands for idleness itself
			y.total += max(0, used[p.UniqueProcessID]-y.used[p.UniqueProcessID])
		}
	}
	y.used = used
	return y.total.Seconds()
}

// localTime reads the machine's time zone afresh. Go reads it only once, and laptops travel.
func localTime() time.Time {
	const standard, daylight = 1, 2
	var zone windows.Timezoneinformation
	season, err := windows.GetTimeZoneInformation(&zone)
	if err != nil {
		return time.Now()
	}
	minutesBehind := zone.Bias + map[uint32]int32{standard: zone.StandardBias, daylight: zone.DaylightBias}[season]
	return time.Now().In(time.FixedZone("", -60*int(minutesBehind)))
}
