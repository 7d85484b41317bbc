#pragma once
#include "stop.h"

/* Returns getopt's answer, or 0 if that is to read on at optind. */
int __kit_pass_names(int count, char **args, const char *letters);

extern int __kit_stops_at_a_name;
