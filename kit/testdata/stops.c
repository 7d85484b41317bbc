// Does what its argument names, and then says so.
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <wchar.h>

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
	if (strcmp(args[1], "-nan(ind)") == 0)
		result = sscanf(args[1], "%*f");
	if (strcmp(args[1], "-0x.g") == 0)
		result = sscanf(args[1], "%*3f");
	char text[99];
	if (strcmp(args[1], "-nan") == 0)
		result = sscanf(args[1], "%f", &(float){0});
	if (strncmp(args[1], "print ", 6) == 0)
		result = snprintf(text, sizeof text, args[1] + 6, 5L);
	if (strncmp(args[1], "scan ", 5) == 0)
		sscanf("%5", args[1] + 5, &result);
	if (strncmp(args[1], "date ", 5) == 0)
		result = strftime(text, sizeof text, args[1] + 5, &(struct tm){0});
	if (strcmp(args[1], "wide") == 0)
		result = swprintf((wchar_t[9]){0}, 9, L"5%");
	int *volatile grid = NULL;
	if (strcmp(args[1], "read null") == 0)
		result = grid[5];
	if (strcmp(args[1], "hoard") == 0)
		grid = calloc(100 << 20, sizeof *grid);
	if (strcmp(args[1], "hoard past 32 bits") == 0)
		grid = malloc((1L << 48) - 4096);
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
