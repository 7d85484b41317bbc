# The leader ran out of descriptors

A tester, a model, met this in an overloaded `tidelab bench day`. It has the cause, fix and tests of [leader-keeps-abandoned-requests](bug-leader-keeps-abandoned-requests.md). That day has not been run again since the fix.
