# The new list of sets had three slips

**Found by** a tester, a model, in attacking [the fix that caused them](paging-skips-a-running-study.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two bookmarks told how busy other analysts were. | They had the log index in the clear. | They are encrypted. | `FuzzBookmarks` |
| In mid-upgrade, a list skipped a study that was run again between pages. | Version 5 of the rules remembers no runs. | The page is refused, and says to start again. | `TestNoListSkipsAStudyInSilenceBeforeTheRulesRise` |
| A new study stood below older jobs. | Its log index was compared with their serials, which a sweep's stop pushes ahead. | Both go by the log index. | `TestANewStudyComesFirstAfterASweepsStop` |

**Cost.** A bookmark does not outlast the pool's keys.
