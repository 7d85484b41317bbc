# Seeds shared their years

Fixed.

**How it showed.** Two studies with different seeds flooded in the same years always or never. The sum of their year tables had a 25-year loss of half the true one. Each study by itself was right.

**Cause.** The last digit of a year's number picked its tenth of the distribution, through one shuffle for the whole study. So the worst tenth of the years all ended in one digit, and the worst hundredth in two.

**Fix.** Each digit of the year's number is first shuffled by a hash of the seed and the digits above it. Every run of 5, 10, 50, 100 and so on still holds the same kind of years, one in each stratum, but has an order of its own.
So a longer study still begins with a shorter one. A shuffle of the whole study would have lost that. Full mode's years do the same in base 2.

**What remains by design.** One study's years are still spread more evenly than a history's, so runs of them say nothing of floods in a row.

**Test.** `TestSeedsDoNotShareTheirYears` counts the years of each pair of eight seeds by the strata of both. Without the fix, the first pair is 5,900 deviations from independent.
