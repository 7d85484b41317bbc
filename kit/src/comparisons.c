/* Compares long doubles. For 64-bit addresses clang 19 expects an int of these, and its own library returns a long, which traps. */
#include <stdbool.h>

typedef unsigned __int128 bits;

static bits bits_of(long double value) { return (union { long double value; bits bits; }){value}.bits; }
static bits magnitude(long double value) { return bits_of(value) << 1 >> 1; }
static bool is_nan(long double value) { return magnitude(value) > (bits)0x7fff << 112; }
static __int128 rank(long double value) { return bits_of(value) >> 127 ? -magnitude(value) : magnitude(value); }

static int compare(long double a, long double b, int if_nan) {
	return is_nan(a) || is_nan(b) ? if_nan : (rank(a) > rank(b)) - (rank(a) < rank(b));
}

int __eqtf2(long double a, long double b) { return compare(a, b, 1); }
int __netf2(long double a, long double b) { return compare(a, b, 1); }
int __lttf2(long double a, long double b) { return compare(a, b, 1); }
int __letf2(long double a, long double b) { return compare(a, b, 1); }
int __gttf2(long double a, long double b) { return compare(a, b, -1); }
int __getf2(long double a, long double b) { return compare(a, b, -1); }
int __unordtf2(long double a, long double b) { return is_nan(a) || is_nan(b); }
