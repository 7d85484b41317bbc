# Joined tables ran their header

A tester, a model, found this in release 0.6.0: the second header of two tables that were joined ran as a case. It is fixed. It has the cause, fix and test of [table-passes-formatted-numbers](table-passes-formatted-numbers.md).
