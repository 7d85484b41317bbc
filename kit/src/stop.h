#pragma once

/* Fails the shard, with a reason in its log. */
__attribute__((noreturn, format(printf, 1, 2))) void __kit_stop(const char *reason, ...);

/* A model's own function or variable takes the place of one that is weak. */
#define WEAK __attribute__((weak))
