# A wide culvert poured water on top of a low floodwall

**Found by** the tester of [the fix for high walls](culvert-leaks-behind-floodwall.md). [Spreading a culvert over its width](wide-culvert-chokes-on-small-cells.md) caused it, so no release has it.

**How it showed.** Three boxes 2 m high led into a channel between walls of 1.2 m, where the water stood 0.73 m deep. A house behind a wall lost $64,050 a year.

**Cause.** One of the culvert's links ended on the wall's top, and half of its flow ran down the far side.

**Fix.** A link that ends on a bank carries nothing until the water at the culvert's mouth covers that bank.

**What failed.** Dropping such links when the study is read choked a wide culvert on a narrow stream whose banks are under water, and `TestACulvertThatIsWiderThanItsStreamSettles` failed.

**Cost.** None that was measured.

**Test.** `TestAWideCulvertPoursNothingOnALowBank` failed without the fix. The tester's script passes.
