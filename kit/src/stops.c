/* What a kernel cannot do. A model that holds such code still links, and a shard that reaches it fails with the reason. */
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((noreturn)) static void stop(const char *reason, const char *detail) {
	fflush(stdout);
	fprintf(stderr, "\n%s%s\n", reason, detail);
	abort();
}

void longjmp(jmp_buf place, int value) {
	(void)place, (void)value;
	stop("The model called longjmp, which a kernel cannot do.", "");
}

/* The start of C++'s std::type_info. */
struct type_info {
	const void *methods;
	const char *name;
};

void *__cxa_allocate_exception(size_t size) { return malloc(size); }

void __cxa_throw(void *exception, const struct type_info *type, void *(*destroy)(void *)) {
	(void)exception, (void)destroy;
	stop("The model threw an exception, which a kernel cannot catch. Its type is ", type->name);
}

void __cxa_rethrow(void) { stop("The model threw an exception, which a kernel cannot catch.", ""); }

#define ON_OVERFLOW(operation) \
	void __ubsan_handle_##operation##_overflow_minimal_abort(void) { \
		stop("A signed integer overflowed. In a kernel, a long has 32 bits, and a long long has 64. ", \
		     "If the model is right all the same, build it with -fwrapv."); \
	}
ON_OVERFLOW(add)
ON_OVERFLOW(sub)
ON_OVERFLOW(mul)
ON_OVERFLOW(negate)
ON_OVERFLOW(divrem)
