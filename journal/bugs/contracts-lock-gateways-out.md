# Many begun jobs kept every gateway from linking

**Found by** the tester `review`, a model, on 0.4.0 (1).

**How it showed.** With 740 begun jobs of 377 KB each, no gateway could link after a restart, so nobody could even cancel one.

**Cause.** A leader greeted a gateway with the contracts of all begun jobs in one frame, and a gateway reads at most 256 MiB.

**Fix.** The jobs of any frame go ahead of the rest in parts of about 1 MiB. Gateways of earlier releases read those as they are, so a pool that is stuck recovers once its coordinators are upgraded.

**Cost.** None.

**Test.** `TestAGreetingOfAnySizeGoesInSmallFramesAndInOrder`.
