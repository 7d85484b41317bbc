# `run -o` into an input's folder failed after the whole run

**Found by** the tester of the clients, a model, as a lead on [an earlier fix](growing-input-is-cut.md).

**How it showed.** The command said that the folder had changed while it was being read. 0.4.0 wrote the export.

**Cause.** The export's draft was made before the run, and was still there when the folder was listed again.

**Fix.** The path is only tried before the run. The inputs are compared after it, and the export is written last. Writing checks every input's bytes against the contract.

**Cost.** None.

**Test.** `export_into_input.txtar`.
