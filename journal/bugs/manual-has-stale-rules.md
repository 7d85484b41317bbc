# The manual had a stale rule

**Found by** a reviewer, a model, who named two sentences.

The guarantees said that only its own release exports a very large study. That holds only in builds without cgo, such as that for macOS, and the page now says so.

The other was the flood model's rule for a series that may go on. We compared it with `study/river.go`, and found no fault: the code has both of the page's limits, a tenth of the range and a quarter of the peak.
