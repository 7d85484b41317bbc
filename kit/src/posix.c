/* What include/unistd.h calls in place of getopt, which may be the model's own. */
#include "options.h"

int getopt(int, char **, const char *);

WEAK int __posix_getopt(int count, char **args, const char *letters) {
	__kit_stops_at_a_name = 1;
	int letter = getopt(count, args, letters);
	__kit_stops_at_a_name = 0;
	return letter;
}
