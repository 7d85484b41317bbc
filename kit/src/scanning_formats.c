/* Linux's scanf knows some formats, such as %Ld and %'d, at which WASI's gives up, or stores nothing. */
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include "stop.h"

int __library_vfscanf(FILE *, const char *, va_list);

WEAK int vfscanf(FILE *file, const char *format, va_list places) {
	for (const char *letter = format; (letter = strchr(letter, '%'));) {
		letter += 1 + strspn(letter + 1, "0123456789$*mhljztL");
		if (!*letter)
			break;
		if (strchr("q'I", *letter) || (letter[-1] == 'L' && strchr("diouxXn", *letter)) || (letter[-1] == 'l' && letter[-2] == 'l' && strchr("aefgAEFG", *letter)))
			__kit_stop("The model scanned with the format \"%.80s\", which is not standard C.", format);
		if (*letter == '[' && letter[1] && letter[2])
			letter = strchr(letter + 2 + (letter[1] == '^'), ']') ?: letter;
		letter++;
	}
	return __library_vfscanf(file, format, places);
}
