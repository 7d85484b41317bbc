# A lifted dispute still barred kept shards

A tester, a model, found this in an unreleased fix. It is fixed. Its cause, fix and test are under [sound-seal-can-still-be-disputed](sound-seal-can-still-be-disputed.md).
