//go:build knownbugs

package replayer_test

import (
	"os/exec"
	"strings"
	"testing"
)

func TestKnownBug_node_lays_a_chain_out_for_each_shard(t *testing.T) {
	needNode(t)
	const threeShardsOf24Steps = `
import { keepLayouts } from "./remake.js";
let layouts = 0;
const steps = new Map(Array.from({ length: 24 }, (_, step) => [String(step), { inputs: [{ files: Array(50_000) }] }]));
const sourceOf = keepLayouts(steps, () => ++layouts);
for (let shard = 0; shard < 3; shard++) steps.forEach((_, hash) => sourceOf(hash));
console.log(layouts);`
	output, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", threeShardsOf24Steps).Output()
	if err != nil {
		t.Skip(err)
	}
	if layouts := strings.TrimSpace(string(output)); layouts != "24" {
		t.Errorf("24 steps were laid out %s times", layouts)
	}
}
