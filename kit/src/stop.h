#pragma once

/* Fails the shard, with a reason in its log. */
__attribute__((noreturn, format(printf, 1, 2))) void __kit_stop(const char *reason, ...);

#define LONG_IS_SHORT "In a kernel, a long has 32 bits, and a long long has 64."
