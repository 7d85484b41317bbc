// Prints, for each mathematical function, what it leaves in errno at ordinary and at awkward values.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <stdio.h>

static volatile double values[] = {0, -0.0, 0.5, -0.5, 1, -1, 2, -3, 2.5, 30, 95, -120, 200.5, -200.5, 800, -800, 5000, -5000, 1e-30, 1e30, -1e30, 1e-300, 1e308, -1e308, INFINITY, -INFINITY, NAN};
enum { COUNT = sizeof values / sizeof *values };

#define TRY(name, pairs, ...) \
	do { \
		unsigned hash = 0; \
		for (int i = 0; i < COUNT * (pairs ? COUNT : 1); i++) { \
			double x = values[i % COUNT], y = values[i / COUNT]; \
			errno = 0; \
			__typeof__(name) *volatile function = name; /* or gcc would assume that sin leaves errno alone */ \
			double result = function(__VA_ARGS__); \
			hash = hash * 31 + (errno == EDOM) + 2 * (errno == ERANGE) + 4 * !!isnan(result); \
		} \
		printf(#name " %x\n", hash); \
	} while (0)
#define ONE(name) TRY(name, 0, x); TRY(name##f, 0, x)
#define TWO(name) TRY(name, 1, x, y); TRY(name##f, 1, x, y)
#define SCALED(name) TRY(name, 1, x, fabs(y) < 9999 ? y : 0); TRY(name##f, 1, x, fabs(y) < 9999 ? y : 0)

int main(void) {
	ONE(acos); ONE(acosh); ONE(asin); ONE(asinh); ONE(atan); ONE(atanh); ONE(cbrt); ONE(cos); ONE(cosh); ONE(erf); ONE(erfc);
	ONE(exp); ONE(exp10); ONE(exp2); ONE(expm1); ONE(lgamma); ONE(log); ONE(log10); ONE(log1p); ONE(log2); ONE(logb);
	ONE(sin); ONE(sinh); ONE(sqrt); ONE(tan); ONE(tanh); ONE(tgamma); ONE(j0); ONE(j1); ONE(y0); ONE(y1);
	TWO(atan2); TWO(fdim); TWO(fmod); TWO(hypot); TWO(pow); TWO(remainder);
	SCALED(ldexp); SCALED(scalbn); SCALED(scalbln);
	TRY(sqrtl, 0, x); TRY(logl, 0, x); TRY(acosl, 0, x);
	TRY(yn, 0, 2, x);
	unsigned order = 0;
	for (int i = 0; i < COUNT * COUNT; i++) {
		volatile long double x = values[i % COUNT], y = values[i / COUNT];
		order = order * 67 + (x < y) + 2 * (x <= y) + 4 * (x == y) + 8 * (x >= y) + 16 * (x > y) + 32 * isunordered(x, y);
	}
	errno = 0;
	volatile double root = sqrt(values[5]);
	printf("%x %d\n", order, errno == EDOM);
	printf("%d\n", math_errhandling & MATH_ERRNO);
}
