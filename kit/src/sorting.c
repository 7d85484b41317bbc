/* Linux's qsort keeps equal items in their order, and models come to rely on that. A kernel's own would shuffle them. */
#include <stdlib.h>
#include <string.h>

typedef int comparison(const void *, const void *);

static void merge_sort(char *items, char *spare, size_t count, size_t size, comparison *compare) {
	if (count < 2)
		return;
	char *middle = items + count / 2 * size, *end = items + count * size, *left = items, *right = middle, *merged = spare;
	merge_sort(items, spare, count / 2, size, compare);
	merge_sort(middle, spare, count - count / 2, size, compare);
	for (; left < middle; merged += size) {
		char **next = right == end || compare(left, right) <= 0 ? &left : &right;
		memcpy(merged, *next, size);
		*next += size;
	}
	memcpy(items, spare, merged - spare);
}

/* It is weak, so that a model may bring its own. */
__attribute__((weak)) void qsort(void *items, size_t count, size_t size, comparison *compare) {
	char *spare = calloc(count, size);
	merge_sort(items, spare, count, size, compare);
	free(spare);
}
