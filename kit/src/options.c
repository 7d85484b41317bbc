/* Lets getopt find an option after a file's name, as in `model town.cfg -r 140`. Linux's does, and WASI's stops at the name. */
#include <string.h>

/* These are weak, so that a model may bring its own getopt, or variables of these names. Only the library's has the last. */
__attribute__((weak)) int __real_getopt(int, char *const *, const char *);
__attribute__((weak)) extern int optind, __optpos;

int __wrap_getopt(int count, char **args, const char *letters) {
	if (!&__optpos || letters[0] == '+' || letters[0] == '-')
		return __real_getopt(count, args, letters);
	if (optind == 0) /* which asks for a new start */
		optind = 1, __optpos = 0;
	int first_name = optind, option = optind;
	while (option < count && (args[option][0] != '-' || args[option][1] == '\0'))
		option++;
	if (option >= count)
		return -1;
	optind = option;
	int letter = __real_getopt(count, args, letters);
	/* What that has used up moves before the names. */
	for (; option < optind && option < count; option++, first_name++) {
		char *used = args[option];
		memmove(args + first_name + 1, args + first_name, (option - first_name) * sizeof *args);
		args[first_name] = used;
	}
	optind = first_name;
	return letter;
}
