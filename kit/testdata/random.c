// Prints a hash of many numbers from each of the C library's generators.
#include <stdio.h>
#include <stdlib.h>

#define SHOW(draw) \
	do { \
		unsigned long hash = 0; \
		for (int i = 0; i < 500; i++) \
			hash = hash * 31 + (long)(draw); \
		printf("%lx ", hash); \
	} while (0)

int main(void) {
	const unsigned seeds[] = {0, 1, 42, 127773, 2147483647, 2147483648, 3000000000, 4294967295};
	const size_t sizes[] = {8, 31, 32, 64, 127, 128, 256, 300};
	static int state[80];
	SHOW(rand());
	SHOW(drand48() * 1e15);
	for (int at = 0; at < 8; at++) {
		unsigned seed = seeds[at];
		srand(seed);
		SHOW(i % 2 ? rand() : random());
		char *usual = initstate(seed, (char *)state, sizes[at]);
		SHOW(random());
		srandom(seed + 1);
		SHOW((setstate(i % 3 ? usual : (char *)state), random()));
		setstate(usual);
		SHOW(rand_r(&seed));
		srand48(seed * 77777L);
		SHOW(i % 3 == 0 ? lrand48() : i % 3 == 1 ? mrand48() : drand48() * 1e15);
		printf("%d\n", RAND_MAX);
	}
}
