package sandbox

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
)

//go:generate wat2wasm selftest.wat -o selftest.wasm
//go:embed selftest.wasm
var selfTestKernel []byte

// selfTestAnswer is the hash of what the kernel writes on a sound machine.
const selfTestAnswer = "f7e01f7c9d7782032d03ed7c7084d8035219728421f3a2a695332bb6d839692b"

// SelfTest runs a kernel whose answer is known, which takes some milliseconds.
// A machine that fails would cast wrong votes, so it must take no work.
func SelfTest(e Engine) error {
	return selfTest(e, func(c *contract.Contract, admitted []byte) (Runner, error) { return Load(e, c, admitted, nil) })
}

// SelfTest is the function [SelfTest] by way of [Loader.Isolate]. It also says if the child could not give up its rights.
func (l Loader) SelfTest(ctx context.Context) (unconfined, err error) {
	l.Cache, l.Gate = nil, nil // the compiler is tested too, and now
	err = selfTest(l.Engine, func(c *contract.Contract, admitted []byte) (Runner, error) {
		p, err := l.Isolate(ctx, c, Fetched(admitted), nil)
		if err == nil {
			unconfined = p.unconfined()
		}
		return p, err
	})
	return unconfined, err
}

// WhyUnconfined is nil if this program can start a child, and the system confines that.
func WhyUnconfined(ctx context.Context) error {
	unconfined, err := Loader{Engine: Interpreter}.SelfTest(ctx) // which has nothing to compile
	if err != nil {
		return errors.New("the program cannot start itself")
	}
	return errors.Unwrap(unconfined)
}

func selfTest(e Engine, load func(*contract.Contract, []byte) (Runner, error)) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s failed its self-test on this machine: %w", e, err)
		}
	}()
	admitted, err := Admit(selfTestKernel)
	if err != nil {
		return err
	}
	p, err := load(selfTestContract(admitted), admitted)
	if err != nil {
		return err
	}
	defer p.Close()
	for range 2 { // the second run shows that the first left nothing behind
		result, err := p.Run(context.Background(), 0, RunOptions{})
		if err != nil {
			return err
		}
		if got := contract.HashOf(result.Outputs[0]).String(); got != selfTestAnswer {
			return fmt.Errorf("it computed %s instead of %s", got, selfTestAnswer)
		}
	}
	return nil
}

func selfTestContract(admitted []byte) *contract.Contract {
	return &contract.Contract{
		Kernel:      contract.HashOf(admitted),
		Seed:        "self-test",
		Shards:      1,
		MemoryBytes: 1 << 20,
		Outputs:     []contract.Output{{Name: "a", Type: contract.I64, Length: 2, Reduce: contract.Concat}},
	}
}
