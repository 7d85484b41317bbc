# A flicker at a culvert refused a settled study

**Found by** a tester, a model. It came with this round's check on the ends of breaches and culverts.

**How it showed.** A study with a box of 10 m on cells of 2 m stopped for "rising by 76 cm an hour", with all of its inflow leaving.

**Cause.** The cell that the culvert poured into flickered by 0.2 m, and the check read it at two instants.

**Fix.** [Spreading the culvert](wide-culvert-chokes-on-small-cells.md) took most of the flicker, but left 1.6 cm an hour. So a steady flood reads each end as its mean over about a minute. Read in the middle of a step, that mean moved with the step's length, so it is read at the end.

**Cost.** None.

**Test.** `TestACulvertThatIsWiderThanItsStreamSettles`.
