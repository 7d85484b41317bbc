/* Fails a shard that loses a value because a long has only 32 bits. The compiler calls these where it suspects that.
 * Other types are as wide as on Linux, so a conversion or a shift of theirs is let through. */
#include <stdint.h>
#include <string.h>
#include "stop.h"

/* These are laid out as clang's checks of undefined behaviour pass them. */
struct place {
	const char *file;
	uint32_t line, column;
};
struct type {
	uint16_t kind, width;
	char name[]; /* such as 'size_t' (aka 'unsigned long') */
};
struct check {
	struct place place;
	const struct type *first, *second;
};

/* int_fast16_t and int_fast32_t are longs on Linux. */
static int is_fast(const struct type *type, int is_unsigned) {
	const char *found = strstr(type->name, "int_fast");
	return found && (found[-1] == 'u') == is_unsigned && strchr("13", found[strlen("int_fast")]);
}

static int is_long(const struct type *type) {
	return strstr(type->name, "'long'") || strstr(type->name, "const long'") || strstr(type->name, "volatile long'") || is_fast(type, 0);
}
static int is_unsigned_long(const struct type *type) { return strstr(type->name, "unsigned long'") || is_fast(type, 1); }

__attribute__((noreturn)) static void stop_at(struct place place, const char *what) {
	__kit_stop("%s at %s:%u. " LONG_IS_SHORT " If the model is right all the same, build it with -fwrapv.",
	           what, place.file ? place.file : "?", place.line);
}

#define ON_OVERFLOW(operation, ...) \
	void __ubsan_handle_##operation##_overflow_abort(struct place *place, __VA_ARGS__) { stop_at(*place, "A signed integer overflowed"); }
ON_OVERFLOW(add, uintptr_t left, uintptr_t right)
ON_OVERFLOW(sub, uintptr_t left, uintptr_t right)
ON_OVERFLOW(mul, uintptr_t left, uintptr_t right)
ON_OVERFLOW(divrem, uintptr_t left, uintptr_t right)
ON_OVERFLOW(negate, uintptr_t value)

void __ubsan_handle_shift_out_of_bounds(struct check *shift, uintptr_t value, uintptr_t count) {
	/* A count of over 32 bits comes by its address. */
	uint64_t bits = shift->second->width >> 1 > 5 ? *(uint64_t *)count : count;
	if (bits >= 32 ? is_long(shift->first) || is_unsigned_long(shift->first)
	               : is_long(shift->first) && (int32_t)(value << bits) >> bits != (int32_t)value)
		stop_at(shift->place, "A shift overflowed");
}

/* A size_t that has wrapped below zero becomes the same long as on Linux. A hash is cut to a size_t on purpose. */
void __ubsan_handle_implicit_conversion(struct check *conversion, uintptr_t from, uintptr_t to) {
	if (is_long(conversion->second) && !is_unsigned_long(conversion->first))
		stop_at(conversion->place, "A value did not fit a long");
}

void __ubsan_handle_float_cast_overflow(struct check *conversion, uintptr_t from) {
	if (is_long(conversion->second) || is_unsigned_long(conversion->second))
		stop_at(conversion->place, "A value did not fit a long");
}
