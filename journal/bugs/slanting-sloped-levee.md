# A slanting levee passed too much

**Found** by [the work on weirs](../flood-weirs-and-steps.md): one that slanted and had sloping sides passed 0.83 to 1.20 of a weir's flow. A wider search, over five angles and five sizes of cell, found up to 1.39, with upright sides too.

**Cause.** A face was on a crest only if the ground fell away within 100 m along its own axis. Where a levee runs at a shallow angle to that axis, or nears a wall, it does not, and the face had no weir's loss at all. Such faces are few, but each passed several times its share.

**Fix.** A face that climbs the side of a crest is a weir if either axis shows the crest. Its direction comes from how far the crest runs, or from the slope of its side where a wall cuts that short. Counting walls as part of the crest failed: it choked levees near the edge.

No case now passes over 1.02. On 40 rows, the least is 0.88, but for a crest 10 m wide on cells of 1 m, at 45°, which passes 0.83; a square one passes 0.90, from the friction that the formula leaves out.
On 12 rows of 1 m, a levee 28 m thick at 45° passes 0.74, where the leak had made it 0.83. I take the formula to be wrong there: in a channel narrower than the levee is thick, water cannot turn to cross it squarely, and a weir as wide as the channel passes 0.71. The manual's 15% now says so.

**Cost.** None in time. Muncie's average loss rose from $3.19 to $3.30 million. Its levels fit HEC-RAS's as well as before: 0.52, 0.78 and 1.04 ft, for 0.51, 0.78 and 1.07.

**Test.** `TestALeveeThatSlantsPassesAWeirsFlowWhateverItsSides`.
