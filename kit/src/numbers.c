/* Fails a shard where the libraries would read or round a number otherwise than on Linux. */
#include <limits.h>
#include <math.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include "stop.h"

long long __kit_within(long long value, long long most) {
	if (value < LONG_MIN || value > most)
		__kit_stop("A value did not fit a long: %lld. " LONG_IS_SHORT, value);
	return value;
}

long __wrap_atol(const char *text) { return __kit_within(atoll(text), LONG_MAX); }
long __wrap_strtol(const char *text, char **end, int base) { return __kit_within(strtoll(text, end, base), LONG_MAX); }
unsigned long __wrap_strtoul(const char *text, char **end, int base) { return __kit_within(strtoull(text, end, base), ULONG_MAX); }
long __wrap_lround(double value) { return __kit_within(llround(value), LONG_MAX); }
long __wrap_lroundf(float value) { return __kit_within(llroundf(value), LONG_MAX); }
long __wrap_lrint(double value) { return __kit_within(llrint(value), LONG_MAX); }
long __wrap_lrintf(float value) { return __kit_within(llrintf(value), LONG_MAX); }

/* Every scanf ends in vfscanf, which calls __intscan once for each integer in its format, and only then cuts that to size. */
static const char *format_left = "";
int __real_vfscanf(FILE *, const char *, va_list);

int __wrap_vfscanf(FILE *file, const char *format, va_list places) {
	format_left = format;
	int read = __real_vfscanf(file, format, places);
	format_left = "";
	return read;
}

unsigned long long __wrap___intscan(FILE *file, unsigned base, int may_back_up, unsigned long long most) {
	unsigned long long value = __kit_scan_integer(file, base, may_back_up, most);
	for (const char *start; (start = strchr(format_left, '%'));) {
		const char *letter = start + 1 + strspn(start + 1, "0123456789$*mhljztL");
		const char *last = *letter == '[' && letter[1] && letter[2] ? strchr(letter + 2 + (letter[1] == '^'), ']') : letter;
		format_left = last && *last ? last + 1 : "";
		if (!strchr("diouxXp", *letter))
			continue;
		if (start[1] != '*' && strchr("lzt", letter[-1]) && letter[-2] != 'l')
			__kit_within(value, strchr("di", *letter) ? LONG_MAX : ULONG_MAX);
		break;
	}
	return value;
}

/* For `in >> number`, the C++ library gathers every letter that any number may have, and passes those here.
 * It would take "3.0f", from "3.0ft", for no number at all, where Linux's reads 3. */
static void check_gathered(const char *text, char **end) {
	const char *rest = end ? *end : text;
	if (rest != text && *rest >= 'A' && rest[strspn(rest, "0123456789+-abcdefABCDEFxXpPiInN")] == '\0')
		__kit_stop("The model read \"%.40s\" as a number, which a kernel's C++ library cannot do. Put a space before the unit.", text);
}

#define CHECK_GATHERED(type, name) \
	type __real_##name(const char *, char **, void *); \
	type __wrap_##name(const char *text, char **end, void *locale) { \
		type value = __real_##name(text, end, locale); \
		check_gathered(text, end); \
		return value; \
	}
CHECK_GATHERED(float, strtof_l)
CHECK_GATHERED(double, strtod_l)
