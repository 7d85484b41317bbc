/* Address 0 is ordinary memory in a kernel, so a model that would crash on Linux could go on to a wrong answer. */
#include <stdint.h>
#include <stdlib.h>
#include "stop.h"

/* Linux would have found the memory. Even a model that looks at the pointer would now take another path than there. */
#define MUST_SUCCEED(name, parameters, arguments, wanted) \
	void *__real_##name parameters; \
	void *__wrap_##name parameters { \
		void *block = __real_##name arguments; \
		if (!block && (wanted)) \
			__kit_stop("The model ran out of memory. Raise memory under [limits] in its job file."); \
		return block; \
	}
MUST_SUCCEED(malloc, (size_t size), (size), size)
MUST_SUCCEED(calloc, (size_t count, size_t size), (count, size), count && size)
MUST_SUCCEED(realloc, (void *old, size_t size), (old, size), size)
MUST_SUCCEED(aligned_alloc, (size_t alignment, size_t size), (alignment, size), size)

int __wrap_posix_memalign(void **block, size_t alignment, size_t size) {
	*block = __wrap_aligned_alloc(alignment, size);
	return 0;
}

/* The stack grows down towards address 0. Its last bytes are a guard, which must still be zero at the end.
 * A check at every use of a pointer would be slow, and would stop harmless code such as &v[0] of an empty vector. */
enum { GUARD_BYTES = 64 << 10 };
static uintptr_t guard_end;

__attribute__((constructor(101))) static void place_guard(void) {
	uintptr_t stack_bytes = (uintptr_t)__builtin_frame_address(0);
	guard_end = stack_bytes / 16 < GUARD_BYTES ? stack_bytes / 16 : GUARD_BYTES;
}

__attribute__((destructor(101))) static void check_guard(void) {
	for (uintptr_t at = 0; at < guard_end; at += sizeof(uint64_t))
		if (*(volatile uint64_t *)at)
			__kit_stop("The model wrote through a null pointer, or used up its stack.");
}

__attribute__((noreturn)) void __real___wasi_proc_exit(int);

void __wrap___wasi_proc_exit(int code) {
	check_guard();
	__real___wasi_proc_exit(code);
}
