# An inflow that leapt by under half overshot

A tester, which was a model, found it. On a steep, smooth channel, a point inflow that starts at 49% of its peak gave 4.05 m for 2.43 m.

**Cause.** [Only a leap of over half of the peak](abrupt-inflow-overshoots.md) was eased.

**Fix.** A leap of an eighth is eased too, if it is as fast. That channel now has 2.44 m. If the first row is the only leap, just that much is brought in slowly, since averaging the whole series would blunt a sharp peak.

**Cost.** Such an inflow lacks up to two and a half minutes of its first flow, while the terrain is still dry.

**Test.** `TestNoLeapOfAnInflowOvershootsOnASteepSmoothChannel`.
