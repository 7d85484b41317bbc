/* The numbers of Linux's rand and random. Each is the sum of two earlier words in a ring, without its lowest bit.
 * The first word of a state says which size of ring follows, and where it stood when it was last put aside. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include "stop.h"

enum { SIZES = 5, USUAL_SIZE = 3 };
static const struct { unsigned words, lead; } sizes[SIZES] = {{1, 0}, {7, 3}, {15, 1}, {31, 3}, {63, 1}};

static uint32_t first_state[32], *ring;
static unsigned size = USUAL_SIZE, place;

static uint32_t step(uint32_t word) { return word * 1103515245 + 12345; }

static long next(void) {
	if (size == 0)
		return ring[0] = step(ring[0]) & INT32_MAX;
	unsigned words = sizes[size].words;
	uint32_t sum = ring[(place + sizes[size].lead) % words] += ring[place];
	place = (place + 1) % words;
	return sum >> 1;
}

static void seed_ring(unsigned seed) {
	ring = ring ?: first_state + 1;
	ring[0] = seed ?: 1;
	place = 0;
	for (unsigned i = 1; i < sizes[size].words; i++)
		ring[i] = ((int32_t)ring[i - 1] * 16807L % INT32_MAX + INT32_MAX) % INT32_MAX;
	for (unsigned i = 0; size > 0 && i < 10 * sizes[size].words; i++)
		next();
}

long __kit_random(void) {
	if (!ring)
		seed_ring(1);
	return next();
}

static char *put_aside(void) {
	if (!ring)
		seed_ring(1);
	ring[-1] = place * SIZES + size;
	return (char *)(ring - 1);
}

WEAK int rand(void) { return __kit_random(); }
WEAK void srandom(unsigned seed) { seed_ring(seed); }
WEAK void srand(unsigned seed) { seed_ring(seed); }

WEAK char *initstate(unsigned seed, char *state, size_t bytes) {
	if (bytes < 8)
		return errno = EINVAL, NULL;
	char *earlier = put_aside();
	ring = (uint32_t *)state + 1;
	size = (bytes >= 32) + (bytes >= 64) + (bytes >= 128) + (bytes >= 256);
	seed_ring(seed);
	put_aside();
	return earlier;
}

WEAK char *setstate(char *state) {
	char *earlier = put_aside();
	ring = (uint32_t *)state + 1;
	size = ring[-1] % SIZES, place = ring[-1] / SIZES;
	return earlier;
}

/* Three steps give 11, 10 and 10 bits. */
WEAK int rand_r(unsigned *seed) {
	unsigned number = 0;
	for (int i = 0; i < 3; i++)
		number = number << 10 | ((*seed = step(*seed)) >> 16 & (i == 0 ? 2047 : 1023));
	return number;
}
