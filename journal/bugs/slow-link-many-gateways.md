# A far pool with many gateways never answered

The tester of the clients found this. With four healthy gateways 350 ms away, every command failed. With one, none did.

**Cause.** Each gateway gets a share of the patience to connect, and a tunnel takes four round trips. Each was given up for the next just before it opened.

**Fix.** A connection already went on being made in the background. When one opens late, its gateway becomes the next to be tried, and the attempt finds it ready. A longer share lost, since frozen gateways would then use up the five seconds.

**Cost.** None.

**Test.** `TestAFarPoolAnswersHoweverManyGatewaysItHas` in `client`.
