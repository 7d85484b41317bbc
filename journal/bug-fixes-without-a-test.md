# Fixes without a test

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** Lines by faulty engine, and a doubted leader's refusal in the API, have no test of their own.

**A fix to try.** Plant each fault, and add the test that catches it.
