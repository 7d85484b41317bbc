package faults

import (
	"bufio"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// startWithClockError starts an unchanged program whose date is off by some hours. The caller's goroutine must be locked to its thread.
//
// Linux has one date for all processes, and a Go program ignores LD_PRELOAD. It reads the date through the vDSO, a few pages
// of code that the kernel maps into each process. So the child is stopped before its first instruction, and its own copy of those is changed.
func startWithClockError(command *exec.Cmd, by time.Duration) error {
	if by == 0 {
		return command.Start()
	}
	command.SysProcAttr.Ptrace = true
	if err := command.Start(); err != nil {
		return err
	}
	pid := command.Process.Pid
	_, err := syscall.Wait4(pid, nil, 0, nil)
	if err == nil {
		err = shiftClock(pid, by)
	}
	if err = errors.Join(err, syscall.PtraceDetach(pid)); err != nil {
		return errors.Join(fmt.Errorf("giving it a wrong clock: %w", err), command.Process.Kill(), command.Wait())
	}
	return nil
}

const canShiftClocks = runtime.GOARCH == "amd64"

func shiftClock(pid int, by time.Duration) error {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	start, end, err := findVDSO(pid)
	if err != nil {
		return err
	}
	image, err := elf.NewFile(io.NewSectionReader(memory, start, end-start))
	if err != nil {
		return err
	}
	symbols, err := image.DynamicSymbols()
	at := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if at < 0 {
		return errors.Join(errors.New("the vDSO has no clock"), err)
	}
	code := binary.LittleEndian.AppendUint32([]byte{
		0xb8, 228, 0, 0, 0, // mov eax, SYS_clock_gettime
		0x0f, 0x05, //         syscall
		0x85, 0xff, //         test edi, edi: only CLOCK_REALTIME is zero
		0x75, 0x07, //         jnz to the end
		0x48, 0x81, 0x06, //   add qword [rsi], seconds
	}, uint32(int32(by/time.Second)))
	code = append(code, 0xc3) // ret
	// It goes in the padding of the last page, since the function's own place may hold only a jump.
	const jumpBytes = 5
	entry, place := start+int64(symbols[at].Value), end-int64(len(code))
	_, unwritten := memory.WriteAt(code, place)
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(place-entry-jumpBytes)), entry)
	return errors.Join(unwritten, err)
}

func findVDSO(pid int) (start, end int64, err error) {
	maps, err := os.Open(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return 0, 0, err
	}
	defer maps.Close()
	for lines := bufio.NewScanner(maps); lines.Scan(); {
		if strings.HasSuffix(lines.Text(), "[vdso]") {
			_, err = fmt.Sscanf(lines.Text(), "%x-%x", &start, &end)
			return start, end, err
		}
	}
	return 0, 0, errors.New("it has no vDSO")
}
