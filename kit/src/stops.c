/* What a kernel cannot do. A model that holds such code still links, and a shard that reaches it fails with the reason. */
#include <setjmp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include "stop.h"

void __kit_stop(const char *reason, ...) {
	va_list details;
	va_start(details, reason);
	fflush(stdout);
	fputc('\n', stderr);
	vfprintf(stderr, reason, details);
	fputc('\n', stderr);
	abort();
}

void longjmp(jmp_buf place, int value) {
	(void)place, (void)value;
	__kit_stop("The model called longjmp, which a kernel cannot do.");
}

/* The start of C++'s std::type_info. */
struct type_info {
	const void *methods;
	const char *name;
};

/* The C++ library keeps its own notes in front of an exception. */
enum { NOTES_BYTES = 256 };
void *__cxa_allocate_exception(size_t size) { return (char *)calloc(1, NOTES_BYTES + size) + NOTES_BYTES; }
void __cxa_free_exception(void *exception) { free((char *)exception - NOTES_BYTES); }

void __cxa_throw(void *exception, const struct type_info *type, void *(*destroy)(void *)) {
	(void)exception, (void)destroy;
	__kit_stop("The model threw an exception, which a kernel cannot catch. Its type is %s", type->name);
}

_Noreturn void __cxa_rethrow(void) { __kit_stop("The model threw an exception, which a kernel cannot catch."); }

/* std::rethrow_exception begins with the first of these, so it never reaches the others. */
void *__cxa_allocate_dependent_exception(void) { __cxa_rethrow(); }
void __cxa_free_dependent_exception(void *exception) { __cxa_rethrow(); }
int _Unwind_RaiseException(void *exception) { __cxa_rethrow(); }
void _Unwind_DeleteException(void *exception) { __cxa_rethrow(); }
