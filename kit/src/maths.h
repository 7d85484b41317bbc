/* Sets errno after the mathematical functions, as Linux does and WASI's library does not.
 * The recipe compiles each line of maths.list after this header as an object of its own, since a model may have a variable y1. */
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <stdbool.h>
#include "stop.h"

/* What each shape of function takes, and which of those may be infinite or NaN. */
#define TAKES_X(type) (type x), (x), x, x
#define TAKES_X_FROM_ONE(type) (type x), (x < 1 ? NAN : x), x, x /* The library's acoshf gives a number for some below. */
#define TAKES_XY(type) (type x, type y), (x, y), x, y
#define TAKES_XN(type) (type x, int n), (x, n), x, x
#define TAKES_NX(type) (int n, type x), (n, x), x, x
#define TAKES_XL(type) (type x, long n), (x, n), x, x

#define DEFINE(name, type, may_not_vanish, parameters, arguments, first, second) \
	type __library_##name parameters; \
	WEAK type name parameters { \
		type result = __library_##name arguments; \
		if (isnan(result) && !isnan(first) && !isnan(second)) \
			errno = EDOM; \
		else if ((isinf(result) || (result == 0 && (may_not_vanish))) && isfinite(first) && isfinite(second)) \
			errno = ERANGE; \
		return result; \
	}
#define EXPAND(...) DEFINE(__VA_ARGS__)

/* The last argument says when the true result is not zero, so that a zero is an underflow. */
#define CHECKED(name, takes, may_not_vanish) \
	EXPAND(name, double, may_not_vanish, takes(double)) \
	EXPAND(name##f, float, may_not_vanish, takes(float)) \
	EXPAND(name##l, long double, may_not_vanish, takes(long double))
