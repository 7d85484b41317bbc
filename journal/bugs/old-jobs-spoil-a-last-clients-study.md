# The program of 0.6.0 counts a folder's old jobs in its run

A tester, a model, found this. [A fix](joined-jobs-count-for-nothing.md) causes it. If 0.6.0's `flood run` first runs a folder of 0.5.0 on an upgraded pool, the folder's old jobs count in that run. A study whose old jobs were screened then reads `screened`, though the new ones are sealed.

It is left so on purpose. Jobs that join a set must count, and to spare that one program would take a rule for it alone. The row never claims too much, and the study's next run puts it right. The changelog has that step.
