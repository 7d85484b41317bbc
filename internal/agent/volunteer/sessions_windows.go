package volunteer

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

var (
	getLastInputInfo           = windows.NewLazySystemDLL("user32.dll").NewProc("GetLastInputInfo")
	wtsQuerySessionInformation = windows.NewLazySystemDLL("wtsapi32.dll").NewProc("WTSQuerySessionInformationW")
)

// readIdleTime sees the keyboard and mouse only of the agent's own session, and a service has none.
// Any other session is in use while somebody is signed in to it, and its screen is not locked.
func readIdleTime() (time.Duration, error) {
	const servicesSession = 0
	var own, count uint32
	var sessions *windows.WTS_SESSION_INFO
	if err := windows.ProcessIdToSessionId(windows.GetCurrentProcessId(), &own); err != nil {
		return 0, err
	}
	if err := windows.WTSEnumerateSessions(0, 0, 1, &sessions, &count); err != nil {
		return 0, fmt.Errorf("listing the sessions: %w", err)
	}
	defer windows.WTSFreeMemory(uintptr(unsafe.Pointer(sessions)))
	least := nobodyThere
	for _, session := range unsafe.Slice(sessions, count) {
		if session.State != windows.WTSActive || session.SessionID == servicesSession {
			continue
		}
		read := idleByLock
		if session.SessionID == own {
			read = idleByInput
		}
		idle, err := read(session.SessionID)
		if err != nil {
			return 0, fmt.Errorf("session %d: %w", session.SessionID, err)
		}
		least = min(least, idle)
	}
	return least, nil
}

func idleByInput(uint32) (time.Duration, error) {
	if err := getLastInputInfo.Find(); err != nil {
		return 0, err
	}
	input := struct{ size, tickMs uint32 }{size: 8} // LASTINPUTINFO
	if ok, _, err := getLastInputInfo.Call(uintptr(unsafe.Pointer(&input))); ok == 0 {
		return 0, err
	}
	// The ticks wrap round. Input may seem to come a moment from now, and that must not read as 49 days ago.
	idleMs := int32(uint32(windows.DurationSinceBoot().Milliseconds()) - input.tickMs)
	return (time.Duration(idleMs) * time.Millisecond).Abs(), nil
}

func idleByLock(session uint32) (time.Duration, error) {
	const sessionInfoEx, locked = 25, 0
	var size uint32
	var info *struct { // the start of WTSINFOEXW
		level, _, id, state uint32
		flags               int32
	}
	if ok, _, err := wtsQuerySessionInformation.Call(0, uintptr(session), sessionInfoEx, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size))); ok == 0 {
		return 0, err
	}
	defer windows.WTSFreeMemory(uintptr(unsafe.Pointer(info)))
	if info.flags == locked {
		return nobodyThere, nil
	}
	return 0, nil
}
