# The two replayers gave different verdicts

**Found by** the project's own earlier work, and shown by a tester, a model, on 0.4.0.

**The archive.** Go's reader guessed past bytes before the first entry, and Node's refused them. Both now require that offsets count from the file's start, and that the directory adjoins the end records.
A lead also proved true: both ignored a field for a Unicode path, under which other tools unpack an entry. That and its like are in [zip-shows-other-files.md](zip-shows-other-files.md).
It costs nothing, and `TestAnArchiveThatToolsWouldReadOtherwiseIsRefused` and `replayer/test/submitted.test.js` show it.

**The kernel.** If the submitted kernel was swapped for another that gave the same outputs on every shard, Tidepool refused the export and Node accepted it. Tidepool admitted the kernel again, and Node only ran it.

Node now does both. Admission is built for WebAssembly, as `replayer/admission.wasm`, and the specification names that module as its definition. It can only refuse, so a match still rests on none of Tidepool's code.

A port to JavaScript lost: it is over 2,000 lines of Go, and a copy would be no more independent. So did comparing only data or imports, which misses a change to the code.

**Cost.** A module of 3.7 MB in the repository, and about a second for each replay of the flood kernel in Node.

**Test.** `TestBothReplayersRefuseASwappedKernelThatGivesTheSameOutputs` and `TestTheCommittedAdmissionGivesTodaysBytesForALargeKernel`.
