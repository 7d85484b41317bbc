# One liar let a new miscompile dispute a right seal

**Found by** a tester, a model, as a lead. With each of 19 machines in turn as the liar, in pools of 6 and 15, nine right seals were disputed.

**Cause.** Before a seal is disputed, [the other compiler is asked](new-miscompile-disputes-a-right-seal.md). One run that repeated the challenge ended that, and a liar could give it.

**Fix** (`Trial.isRepeatedOn`). It takes two owners. One will do only if nobody is left to ask, and fewer than three have given the sealed answer there. Two liars who are both drawn are [colluders](colluders-win.md).

`FuzzAgentsWithEngines` then found that a block which had just been overturned took its new winner for the sealed answer, and so was both settled and on trial. A trial now goes by the answer that was sealed.

**Cost.** A true dispute waits for one more run on the other compiler.

**Test.** `TestOneLiarBesideANewMiscompileDisputesNoRightSeal`.
