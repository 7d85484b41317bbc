# A sign of life stalls an upload behind nginx

Open.

**Found by** a tester, a model, in trying [the fix for connections that nginx kept](bug-show-life-hangs-behind-nginx.md).

**How it shows.** The guide's nginx reaches the gateway at 2 MiB/s. `curl` posts 7.5 MiB of chunks with `Tidepool-Show-Life: yes`, and gets 502 after 32 s. So does `submit` stall, if its config has no `coordinator_pin`. With the pin, which every config that Tidepool writes has, calls go through a tunnel and work. Nothing is lost.

**Cause.** The pool sends 102 while it still reads the body. nginx 1.22 takes that for the answer, and sends no more of a body once a write has had to wait.

**Why it is open.** No fix was built. The gateway could hold back 102 until it has the whole body. But those signs are what keeps a client on a slow link from giving up while its buffers drain, so that would trade this fault for another.

**Test.** `scenarios/known-bug-show-life-stalls-uploads-behind-nginx.py` is expected to fail.
