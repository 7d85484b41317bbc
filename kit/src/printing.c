/* Given a format that it does not know, WASI's printf prints nothing, where Linux's prints something. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include "stop.h"

int __library_vfprintf(FILE *, const char *, va_list);

WEAK int vfprintf(FILE *file, const char *format, va_list values) {
	int printed = __library_vfprintf(file, format, values);
	if (printed < 0 && errno == EINVAL && !ferror(file))
		__kit_stop("The model printed with the format \"%.80s\", which is not standard C. A per cent sign is written %%%%.", format);
	return printed;
}

/* Models append to a text by sprintf(text, "%s more", text). That works on Linux, so the text is written only at the end. */
WEAK int vsprintf(char *to, const char *format, va_list values) {
	char small[512], *text = small;
	va_list again;
	va_copy(again, values);
	int printed = vsnprintf(small, sizeof small, format, values);
	if (printed >= (int)sizeof small)
		vsnprintf(text = malloc(printed + 1L), printed + 1L, format, again);
	va_end(again);
	memcpy(to, text, printed + 1L);
	if (text != small)
		free(text);
	return printed;
}
