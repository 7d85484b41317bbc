/* getopt as on Linux. It takes the place of the library's file, so it has all that the library's getopt_long needs of that. */
#include <stdio.h>
#include <string.h>
#include "options.h"

WEAK char *optarg;
WEAK int optind = 1, opterr = 1, optopt, __optreset;
extern int optreset __attribute__((weak, alias("__optreset")));
WEAK int __optpos; /* the place in a word of several options, such as -vr */

WEAK void __getopt_msg(const char *program, const char *problem, const char *option, size_t length) {
	fprintf(stderr, "%s%s%.*s\n", program, problem, (int)length, option);
}

/* getopt_long calls this, even if the model has a getopt of its own. */
int __library_getopt(int count, char **args, const char *letters) {
	int answer = __kit_pass_names(count, args, letters);
	if (answer)
		return answer;
	optarg = NULL;
	if (optind >= count)
		return -1;
	char *word = args[optind];
	if (word[0] != '-' || word[1] == '\0')
		return letters[0] == '-' ? (optarg = args[optind++], 1) : -1;
	if (strcmp(word, "--") == 0)
		return optind++, -1;

	letters += letters[0] == '+' || letters[0] == '-';
	char *letter = word + ++__optpos;
	const char *known = *letter == ':' ? NULL : strchr(letters, *letter);
	int takes_value = known && known[1] == ':';
	if (takes_value || letter[1] == '\0')
		optind++, __optpos = 0;
	if (takes_value && letter[1])
		optarg = letter + 1;
	else if (takes_value && known[2] != ':' && optind < count)
		optarg = args[optind++];
	if (known && (!takes_value || optarg || known[2] == ':'))
		return *letter;
	optopt = *letter;
	if (opterr && letters[0] != ':')
		__getopt_msg(args[0], known ? ": option requires an argument: " : ": invalid option: ", letter, 1);
	return known && letters[0] == ':' ? ':' : '?';
}

int getopt(int, char **, const char *) __attribute__((weak, alias("__library_getopt")));
