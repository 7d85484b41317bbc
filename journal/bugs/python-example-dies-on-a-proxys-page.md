# The Python example crashed on a proxy's error page

**Found by** a tester of the clients, a model, as a lead.

**Cause.** `submit.py` read every refusal as JSON, so nginx's 502 ended it with a traceback, where it should have tried again.

**Fix.** It reads only what says that it is JSON. That costs nothing.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.
