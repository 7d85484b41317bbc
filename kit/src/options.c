/* Lets getopt find an option after a file's name, as in `model town.cfg -r 140`. Linux's does, and WASI's stops at the name.
 * The names that were passed over move behind an option only at the next call, since a model may take more values by args[optind++]. */
#include <string.h>
#include "options.h"

struct option;

int __library_getopt_long(int, char *const *, const char *, const struct option *, int *);
int __library_getopt_long_only(int, char *const *, const char *, const struct option *, int *);
extern int optind, __optpos, __optreset;

int __kit_stops_at_a_name;
static int names_start, names_end;

/* Moves the names up to optind, past the options that have been used since. */
static void move_names(char **args) {
	if (names_end > optind) /* The model has begun again. */
		names_start = names_end = optind;
	for (; names_end < optind; names_start++, names_end++) {
		char *used = args[names_end];
		memmove(args + names_start + 1, args + names_start, (names_end - names_start) * sizeof *args);
		args[names_start] = used;
	}
}

int __kit_pass_names(int count, char **args, const char *letters) {
	if (optind == 0 || __optreset) /* which ask for a new start */
		optind = 1, __optreset = __optpos = names_start = names_end = 0;
	if (__kit_stops_at_a_name || letters[0] == '+' || letters[0] == '-')
		return 0;
	move_names(args);
	while (optind < count && (args[optind][0] != '-' || args[optind][1] == '\0'))
		names_end = ++optind;
	if (optind < count && strcmp(args[optind], "--") != 0)
		return 0;
	optind += optind < count;
	move_names(args);
	optind = names_end = names_start;
	return -1;
}

WEAK int getopt_long(int count, char **args, const char *letters, const struct option *options, int *index) {
	return __kit_pass_names(count, args, letters) ?: __library_getopt_long(count, args, letters, options, index);
}

WEAK int getopt_long_only(int count, char **args, const char *letters, const struct option *options, int *index) {
	return __kit_pass_names(count, args, letters) ?: __library_getopt_long_only(count, args, letters, options, index);
}
