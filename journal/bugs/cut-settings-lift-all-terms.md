# Damaged settings lifted all terms, or could not be mended

**Found by** a tester of the clients and the agent.

**How it showed.** A `settings.toml` that was cut inside a comment offered every core at all hours. One that was full of zeros stopped a restarted agent, and `agent set` failed on it too.

**Cause.** A missing key had its zero value, which means a dedicated machine. Only a missing or empty file counted as lost. A dedicated machine's command also replaced lost terms with none.

**Fix.** A file must have every key that all releases have saved, of which `proxy` is the last. With any fault the agent rests, also through a restart. `agent set` starts from the considerate terms and each line that is still sound. A dedicated machine gets its terms only if it has never had any.

**Cost.** A file that somebody wrote with only some keys now rests the agent, until one `agent set`.

**Test.** `TestSettingsThatAreCutAnywhereGiveNoOtherTerms` and `TestAnAgentRestsThroughARestartUntilItsTermsAreGivenAgain`.
