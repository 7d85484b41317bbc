/* Linux's qsort keeps equal items in their order, and models come to rely on that. A kernel's own would shuffle them. */
#include <stdlib.h>
#include <string.h>

void *__real_malloc(size_t);

struct sort {
	int (*compare)(const void *, const void *);
	size_t size;
	/* A kernel may have no room for a copy of its items, so any number will do. */
	size_t spare_items;
	char *spare;
};

static void reverse(char *from, char *to) {
	for (; to - from > 1; from++) {
		char byte = *from;
		*from = *--to;
		*to = byte;
	}
}

static void merge_through_spare(struct sort *s, char *merged, char *right, char *end) {
	char *left = memcpy(s->spare, merged, right - merged);
	for (; merged < right; merged += s->size) {
		char **next = right == end || s->compare(left, right) <= 0 ? &left : &right;
		memcpy(merged, *next, s->size);
		*next += s->size;
	}
}

/* If the left run is too long, its later half changes places with the smaller items of the right, which leaves two shorter merges. */
static void merge(struct sort *s, char *left, char *right, char *end) {
	size_t count = (right - left) / s->size;
	if (count == 0 || right == end)
		return;
	if (count <= s->spare_items)
		return merge_through_spare(s, left, right, end);
	char *pivot = left + count / 2 * s->size, *smaller_end = right;
	while (smaller_end < end && s->compare(pivot, smaller_end) > 0)
		smaller_end += s->size;
	reverse(pivot, right);
	reverse(right, smaller_end);
	reverse(pivot, smaller_end);
	char *moved_pivot = pivot + (smaller_end - right);
	merge(s, left, pivot, moved_pivot);
	merge(s, moved_pivot + s->size, smaller_end, end);
}

static void merge_sort(struct sort *s, char *items, size_t count) {
	if (count < 2)
		return;
	char *middle = items + count / 2 * s->size;
	merge_sort(s, items, count / 2);
	merge_sort(s, middle, count - count / 2);
	merge(s, items, middle, items + count * s->size);
}

void qsort(void *items, size_t count, size_t size, int (*compare)(const void *, const void *)) {
	struct sort s = {compare, size, count / 2, NULL};
	while (s.spare_items > 0 && !(s.spare = __real_malloc(s.spare_items * size)))
		s.spare_items /= 2;
	merge_sort(&s, items, size ? count : 0);
	free(s.spare);
}
