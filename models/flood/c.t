taskset: failed to execute ./lab: No such file or directory
