# A maximum named `*.mean` was read as a mean

**Found by** the tester `clients`, a model, on 0.4.0 (2).

**How it showed.** Three gauges' largest depths became one made-up count, mean and error.

**Cause.** A table did not know its reducer, so the reader went by name and shape. Histograms had the same fault.

**Fix.** A table knows if it is no sum. One from a run or an export learns that from its contract. The client fetches the contract when an output has such a name, which works with older pools too.

**Cost.** One more small request for the outputs of such a job. A program that decodes the JSON itself must call `Outputs.Declare`.

**Test.** `TestOnlyASumIsASummary` and `TestOutputsKnowWhetherTheyAreSums`.
