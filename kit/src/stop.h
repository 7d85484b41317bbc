#pragma once
#include <stdio.h>

/* Fails the shard, with a reason in its log. */
__attribute__((noreturn, format(printf, 1, 2))) void __kit_stop(const char *reason, ...);

/* Returns a value that a long or an unsigned one holds, and fails the shard on any other. */
long long __kit_within(long long value, long long most);

/* The library's __intscan, as scanning.c mends it. */
unsigned long long __kit_scan_integer(FILE *file, unsigned base, int may_back_up, unsigned long long most);

#define LONG_IS_SHORT "In a kernel, a long has 32 bits, and a long long has 64."
