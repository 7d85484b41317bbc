// Does what its argument names, and then says so.
#include <math.h>
#include <setjmp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

void *__real_malloc(size_t);

static int descend(int mebibytes) {
	volatile char frame[1 << 20];
	frame[mebibytes] = 1;
	return (mebibytes > 1 ? descend(mebibytes - 1) : 0) + frame[mebibytes];
}

static int by_thousands(const void *a, const void *b) { return *(const int *)a / 1000 - *(const int *)b / 1000; }

// Counts the items that are out of order, or have passed an equal one, in lists of many lengths.
static int missorted(void) {
	int items[200], wrong = 0;
	for (int count = 0; count <= 200; count++) {
		for (int i = 0; i < count; i++)
			items[i] = rand() % 7 * 1000 + i;
		qsort(items, count, sizeof *items, by_thousands);
		for (int i = 1; i < count; i++)
			wrong += items[i] <= items[i - 1];
	}
	return wrong;
}

int main(int count, char **args) {
	jmp_buf place;
	long result = 0;
	if (setjmp(place) == 0 && strcmp(args[1], "jump") == 0)
		longjmp(place, 1);
	if (strcmp(args[1], "sum") == 0)
		for (int i = 0; i < count + 3; i++)
			result += 1500000000;
	if (strcmp(args[1], "deep") == 0)
		result = descend(7);
	if (strcmp(args[1], "deeper") == 0)
		result = descend(9);
	if (strcmp(args[1], "sort with no room") == 0)
		for (size_t size = 1 << 26; size > 0; size /= 2)
			while (__real_malloc(size))
				continue;
	if (strncmp(args[1], "sort", 4) == 0)
		result = missorted();
	if (strcmp(args[1], "empty") == 0)
		result = chdir("/out") == 0 && fopen("file", "w") && !fopen("", "r");
	long long large = 1500000000LL * count;
	if (strcmp(args[1], "shift") == 0)
		result = 1500L * count << 20;
	if (strcmp(args[1], "narrow") == 0)
		result = large;
	if (strcmp(args[1], "fast") == 0) {
		int_fast16_t fast = 20000 * count;
		result = fast;
	}
	if (strcmp(args[1], "add wider") == 0)
		result += large;
	if (strcmp(args[1], "unsigned") == 0)
		result = (unsigned)large;
	if (strcmp(args[1], "truncate") == 0)
		result = (long)(1.5e9 * count);
	if (strcmp(args[1], "round") == 0)
		result = lround(1.5e9 * count);
	if (strcmp(args[1], "3000000000") == 0)
		result = atol(args[1]);
	if (strcmp(args[1], "scan") == 0)
		sscanf("1 %d 3000000000", "%*d %*[%d] %ld", &result);
	if (strcmp(args[1], "-nan(ind)") == 0)
		result = sscanf(args[1], "%*f");
	if (strcmp(args[1], "-0x.g") == 0)
		result = sscanf(args[1], "%*3f");
	if (strcmp(args[1], "harmless") == 0) {
		unsigned char byte = large;
		size_t hash = (unsigned long long)large * 0x100000001b3;
		long below_zero = strlen(args[1]) - 9;
		int_fast32_t fall = (uint_fast32_t)count - (uint_fast32_t)5;
		below_zero += fall + 3;
		sscanf("3000000000 7", "%lld %ld", &large, &result);
		result += (100 * count << 24 < 0) + byte + (hash * hash != 1) + (below_zero << 2);
	}
	int *volatile grid = NULL;
	if (strcmp(args[1], "hoard") == 0)
		grid = calloc(100 << 20, sizeof *grid);
	if (strcmp(args[1], "null") == 0 || strcmp(args[1], "null and quit") == 0) {
		grid[500] = 1;
		args[1][4] ? _exit(0) : exit(0);
	}
	if (strcmp(args[1], "append") == 0) {
		FILE *file = fopen("/out/file", "a");
		result = fputs("four", file) >= 0 && fclose(file) == 0 ? ftell(fopen("/out/file", "a")) : -1;
	}
	printf("it gave %ld\n", result);
}
