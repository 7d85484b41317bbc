# Fixes without a test

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** A doubted leader's refusal in the API has no test of its own.

**A fix to try.** Plant each fault, and add the test that catches it.

Lines by faulty engine now have `TestAJobDoesNotWaitBehindOneThatDistrustsTheFleetsOnlyEngine`, which fails without them.
