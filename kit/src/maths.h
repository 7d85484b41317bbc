/* Sets errno after a mathematical function, as Linux does and WASI's library does not.
 * Each line of maths.list has a function's name, what it takes, and when its true result is not zero, so that a zero is an underflow.
 * The recipe adds CHECKED to the function's own file, where the library's version is inlined. A second call made pow 40% slower. */
#pragma once
#include <errno.h>
#include <math.h>
#include <stdbool.h>

/* What each shape of function takes, and which of those may be infinite or NaN. */
#define TAKES_X(type) (type x), (x), x, x
#define TAKES_X_FROM_ONE(type) (type x), (x < 1 ? NAN : x), x, x /* The library's acoshf gives a number for some below. */
#define TAKES_XY(type) (type x, type y), (x, y), x, y
#define TAKES_XN(type) (type x, int n), (x, n), x, x
#define TAKES_NX(type) (int n, type x), (n, x), x, x
#define TAKES_XL(type) (type x, long n), (x, n), x, x

#define DEFINE(checked, symbol, unchecked, type, may_not_vanish, parameters, arguments, first, second) \
	type checked parameters __asm__(symbol); \
	__attribute__((__weak__, flatten)) type checked parameters { \
		type result = unchecked arguments; \
		if (__builtin_expect(result != 0 && isfinite(result), true)) \
			return result; \
		if (isnan(result) && !isnan(first) && !isnan(second)) \
			errno = EDOM; \
		else if ((isinf(result) || (result == 0 && (may_not_vanish))) && isfinite(first) && isfinite(second)) \
			errno = ERANGE; \
		return result; \
	}
#define EXPAND(...) DEFINE(__VA_ARGS__)
#define CHECKED(type, name, takes, may_not_vanish) EXPAND(checked_##name, #name, __library_##name, type, may_not_vanish, takes(type))
