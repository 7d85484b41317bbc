# A ladder follows only one of several peaks

The floods that full mode solves before its years have rising sizes of the leading peak, and the median sea and rain for each. Two steps took them for the mild and the costly years, which fails where the sea does the damage beside a river.

- **The error of the cells** was given as 271% on a made-up coast that fills like a bath, and as 1% when the same coast drew only its sea. No flood of the ladder did damage, and all held about the same water, so a little more water passed for a far rarer flood.
- **The yearly flood** had the sea's median, or with a negative correlation a higher sea still. A pier that is damaged in about a third of the years was left out of the losses, as one that is damaged every year.

Both now read a second ladder, the job `together`, in which every peak has the same chance. The check of levees already chose its floods so. The coast's error is now 1%, and the pier is priced.
It costs eight floods in a study with several peaks, and nothing in any other.

The first ladder could have been changed instead, at no cost. That was not tried, since the checks that floods have settled read it, and would then judge a study by floods that its years may hardly ever draw.
