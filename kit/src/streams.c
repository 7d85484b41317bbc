/* Fails a shard in which C++'s `in >> number` reads more than a long holds. The library would give the largest long. */
#include <limits.h>
#include "stop.h"

/* The linker's name for std::istream::operator>>, whose last letter stands for the number's type. */
#define READ(prefix, letter) prefix##_ZNSt3__213basic_istreamIcNS_11char_traitsIcEEErsER##letter

/* These are weak, or a model with no streams would get 750 KB of them. The library has them beside those that they replace. */
__attribute__((weak)) void *READ(, x)(void *in, long long *number);
__attribute__((weak)) void *READ(, y)(void *in, unsigned long long *number);

void *READ(__wrap_, l)(void *in, long *number) {
	long long wide = *number; /* which a stream that has ended leaves alone */
	READ(, x)(in, &wide);
	*number = __kit_within(wide, LONG_MAX);
	return in;
}

void *READ(__wrap_, m)(void *in, unsigned long *number) {
	unsigned long long wide = *number;
	READ(, y)(in, &wide);
	*number = __kit_within(wide, ULONG_MAX);
	return in;
}
