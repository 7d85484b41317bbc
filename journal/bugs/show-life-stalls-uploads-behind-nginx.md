# A sign of life stalls an upload behind nginx

**Found by** a tester, a model, in trying [the fix for connections that nginx kept](show-life-hangs-behind-nginx.md).

**How it shows.** The guide's nginx reaches the gateway at 2 MiB/s. `curl` posts 7.5 MiB of chunks with `Tidepool-Show-Life: yes`, and gets 502 after 32 s. So does `submit` stall, if its config has no `coordinator_pin`. With the pin, which every config that Tidepool writes has, calls go through a tunnel and work. Nothing is lost.

**Cause.** The pool sends 102 while it still reads the body. nginx 1.22 takes that for the answer, and sends no more of a body once a write has had to wait.

**Fix.** A gateway passes on no 102 until it has the whole body. The same upload then took 5 s. Calls in a tunnel are as they were.

**Cost.** Those signs kept a client on a slow link from giving up while its buffers drained. So a client with no `coordinator_pin` now waits a second longer for each 8 KiB of a body, up to 30 s. It is that much slower to leave a gateway that freezes in mid-upload.
A tester, a model, showed that 0.6.0's program, which does not wait longer, gives up 3 MiB over 56 KiB/s if it has no pin. It needs the upgrade or the pin. The guide's nginx adds no header, so a gateway cannot spare direct callers.

**Test.** `TestSignsOfLifePassOnlyOnceTheBodyHasCome`, in `internal/gateway`, which fails without the fix. The tester's script passes too.
The earlier fix's test made its call long by ending the body only after a sign had come, which is the very thing that stalls nginx. Its call now waits for a frozen coordinator, and it asserts the same.
