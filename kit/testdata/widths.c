// Prints what depends on the width of a long, a size_t or a pointer, and uses each call of the sandbox that takes one from memory.
#include <dirent.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <math.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SHOW(type) printf(#type " is %s\n", _Generic((type)0, long: "long", unsigned long: "unsigned long", default: "another"))

static const long century = 100L * 365 * 24 * 3600;

// Leaves bits on the stack, which would show in the upper half of a size that was not cleared.
__attribute__((noinline)) static void soil(void) {
	volatile char stack[4096];
	for (size_t i = 0; i < sizeof stack; i++)
		stack[i] = -1;
}

int main(void) {
	SHOW(size_t), SHOW(ssize_t), SHOW(ptrdiff_t), SHOW(intptr_t), SHOW(int64_t), SHOW(uint64_t), SHOW(intmax_t);
	SHOW(int_fast16_t), SHOW(uint_fast32_t), SHOW(time_t), SHOW(off_t), SHOW(clock_t);
	printf("%ld %zu %td %" PRIdFAST16 " %" PRIuFAST32 " %" PRIdPTR "\n", LONG_MIN, SIZE_MAX, PTRDIFF_MAX, INT_FAST16_MIN, UINT_FAST32_MAX, INTPTR_MAX);

	volatile long large = 1500000000, debt = -300;
	size_t sum = 0, hash = 5381;
	for (int i = 0; i < 5; i++)
		sum += large;
	for (const char *letter = "a name of some length"; *letter; letter++)
		hash = hash * 33 + *letter;
	printf("%zu %zu %ld %ld %ld %ld %ld %ld\n", sum, hash, century, debt / 10u, large << 20, (long)(large * 3LL), (long)(large * 2.5), lround(large * 4.5));
	int64_t scanned;
	int_fast16_t fast;
	sscanf("-9000000000 5000000000", "%ld %" SCNdFAST16, &scanned, &fast);
	printf("%ld %ld %ld %lu %ld\n", scanned, fast, atol("3000000000"), strtoul("-1", NULL, 10), strtol("99999999999999999999", NULL, 10));
	printf("%ld\n", timegm(&(struct tm){.tm_year = 200, .tm_mday = 1}));

	char first[3] = "", second[9] = "";
	int file = open("pieces", O_RDWR | O_CREAT, 0600), entries = 0;
	soil(), printf("%zd", writev(file, (struct iovec[]){{"one", 3}, {"", 0}, {"two", 3}}, 3));
	soil(), printf(" %zd", pwrite(file, "three", 5, 4));
	soil(), printf(" %zd", pread(file, first, 2, 1));
	lseek(file, 0, SEEK_SET);
	soil(), printf(" %zd", readv(file, (struct iovec[]){{first, 1}, {second, 8}}, 2));
	DIR *folder = opendir(".");
	for (struct dirent *entry; soil(), entry = readdir(folder);)
		entries += strcmp(entry->d_name, "pieces") == 0;
	soil(), printf(" %s %s %d %d\n", first, second, entries, usleep(1));
}
