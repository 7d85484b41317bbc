/* Linux's strftime has extras, such as %k, %^b and %10d, for which WASI's gives no text, or another. */
#include <locale.h>
#include <stdbool.h>
#include <string.h>
#include <time.h>
#include <wchar.h>
#include "stop.h"

static bool is_among(long letter, const char *letters) { return letter > 0 && letter < 128 && strchr(letters, letter); }

#define CHECK_FORMAT(type, name, printed_as) \
	size_t __library_##name##_l(type *, size_t, const type *, const struct tm *, locale_t); \
	size_t __library_##name(type *, size_t, const type *, const struct tm *); \
	static void check_##name(const type *format) { \
		for (const type *letter = format; *letter; letter++) { \
			if (*letter != '%') \
				continue; \
			letter += 1 + is_among(letter[1], "-_0"); \
			bool is_usual_width = (*letter == '2' && is_among(letter[1], "dHImMSy")) || (*letter == '4' && letter[1] == 'Y'); \
			letter += is_usual_width && letter[-1] != '-'; \
			letter += is_among(*letter, "EO"); \
			if (!is_among(*letter, "aAbBcCdDeFgGhHIjmMnprRsStTuUVwWxXyYzZ%")) \
				__kit_stop("The model printed a date with the format \"" printed_as "\", which is not standard C.", format); \
		} \
	} \
	WEAK size_t name(type *to, size_t room, const type *format, const struct tm *date) { \
		return check_##name(format), __library_##name(to, room, format, date); \
	} \
	WEAK size_t name##_l(type *to, size_t room, const type *format, const struct tm *date, locale_t locale) { \
		return check_##name(format), __library_##name##_l(to, room, format, date, locale); \
	}
CHECK_FORMAT(char, strftime, "%.80s")
CHECK_FORMAT(wchar_t, wcsftime, "%.80ls")
