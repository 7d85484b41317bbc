# `agent resume` replaced broken terms in silence

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](cut-settings-lift-all-terms.md).

**How it showed.** With a broken line for `hours`, the agent rested. `agent resume` then saved no hours at all, and it computed at once.

**Cause.** That fix let every change of the terms start from what could be salvaged. Only `agent set` and `join` print the result.

**Fix.** `pause` and `resume` refuse lost or broken terms, and name `agent set`.

**Cost.** None.

**Test.** `TestAnAgentRestsThroughARestartUntilItsTermsAreGivenAgain`.
