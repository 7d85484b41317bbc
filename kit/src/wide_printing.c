/* The same as printing.c, for wide text. It is a file apart so that other models do not link it. */
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <wchar.h>
#include "stop.h"

int __library_vfwprintf(FILE *, const wchar_t *, va_list);

WEAK int vfwprintf(FILE *file, const wchar_t *format, va_list values) {
	int printed = __library_vfwprintf(file, format, values);
	if (printed < 0 && errno == EINVAL && !ferror(file))
		__kit_stop("The model printed with the format \"%.80ls\", which is not standard C.", format);
	return printed;
}
