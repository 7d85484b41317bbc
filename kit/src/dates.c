/* strptime as on Linux. WASI's lacks %F, and leaves out the days of the week and of the year. */
#include <ctype.h>
#include <stdbool.h>
#include <string.h>
#include <strings.h>
#include <time.h>
#include "stop.h"

#define SPACES " \t\n\v\f\r"

static const char *const weekdays[] = {"Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", NULL};
static const char *const months[] = {"January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November", "December", NULL};
static const char *const halves[] = {"AM", "PM", NULL};

struct reading {
	const char *text;
	struct tm *date;
	int is_afternoon;
	bool has_clock_hour, has_year, has_month, has_day, has_weekday, has_yearday;
};

/* A number ends before a digit that would be sure to make it too large, so "%m%d" reads "315" as 15 March. */
static bool read_number(struct reading *r, int *field, int least, int most, int shift) {
	r->text += strspn(r->text, SPACES);
	if (!isdigit((unsigned char)*r->text))
		return false;
	int value = 0;
	for (int room = most; room > 0 && value * 10 <= most && isdigit((unsigned char)*r->text); room /= 10)
		value = value * 10 + *r->text++ - '0';
	if (value < least || value > most)
		return false;
	*field = value + shift;
	return true;
}

/* A name may be cut to its first three letters. */
static bool read_name(struct reading *r, int *field, const char *const *names) {
	for (int i = 0; names[i]; i++) {
		size_t length = strncasecmp(r->text, names[i], strlen(names[i])) == 0 ? strlen(names[i]) : 3;
		if (strncasecmp(r->text, names[i], length) == 0) {
			r->text += length, *field = i;
			return true;
		}
	}
	return false;
}

/* A zone is Z, +hh, +hhmm or +hh:mm. */
static bool read_zone(struct reading *r) {
	r->text += strspn(r->text, SPACES);
	char sign = *r->text++;
	int value = 0, digits = 0;
	if (sign != '+' && sign != '-')
		return r->date->tm_gmtoff = 0, sign == 'Z';
	while (digits < 4 && isdigit((unsigned char)*r->text)) {
		value = value * 10 + *r->text++ - '0';
		if (++digits == 2 && *r->text == ':' && isdigit((unsigned char)r->text[1]))
			r->text++;
	}
	value *= digits == 2 ? 100 : 1;
	r->date->tm_gmtoff = (sign == '-' ? -60 : 60) * (value / 100 * 60 + value % 100);
	return (digits == 2 || digits == 4) && value % 100 < 60;
}

static bool read_format(struct reading *r, const char *format);

static bool read_field(struct reading *r, char letter) {
	struct tm *date = r->date;
	switch (letter) {
	case 'Y': return r->has_year = read_number(r, &date->tm_year, 0, 9999, -1900);
	case 'm': return r->has_month = read_number(r, &date->tm_mon, 1, 12, -1);
	case 'b': case 'B': case 'h': return r->has_month = read_name(r, &date->tm_mon, months);
	case 'd': case 'e': return r->has_day = read_number(r, &date->tm_mday, 1, 31, 0);
	case 'j': return r->has_yearday = read_number(r, &date->tm_yday, 1, 366, -1);
	case 'a': case 'A': return r->has_weekday = read_name(r, &date->tm_wday, weekdays);
	case 'w': return r->has_weekday = read_number(r, &date->tm_wday, 0, 6, 0);
	case 'H': case 'k': return r->has_clock_hour = false, read_number(r, &date->tm_hour, 0, 23, 0);
	case 'I': case 'l': return r->has_clock_hour = read_number(r, &date->tm_hour, 1, 12, 0);
	case 'p': return read_name(r, &r->is_afternoon, halves);
	case 'M': return read_number(r, &date->tm_min, 0, 59, 0);
	case 'S': return read_number(r, &date->tm_sec, 0, 61, 0);
	case 'c': return read_format(r, "%a %b %e %T %Y");
	case 'D': case 'x': return read_format(r, "%m/%d/%y");
	case 'F': return read_format(r, "%Y-%m-%d");
	case 'r': return read_format(r, "%I:%M:%S %p");
	case 'R': return read_format(r, "%H:%M");
	case 'T': case 'X': return read_format(r, "%H:%M:%S");
	case 'n': case 't': return read_format(r, " ");
	case '%': return *r->text++ == '%';
	case 'z': return read_zone(r);
	case 'Z': /* whose name Linux passes over */
		r->text += strspn(r->text, SPACES);
		r->text += strcspn(r->text, SPACES);
		return true;
	case 'y':
		r->has_year = read_number(r, &date->tm_year, 0, 99, 0);
		date->tm_year += r->has_year && date->tm_year < 69 ? 100 : 0;
		return r->has_year;
	}
	__kit_stop("The model read a date with %%%c, which a kernel's strptime cannot do as Linux does.", letter);
}

static bool read_format(struct reading *r, const char *format) {
	for (; *format; format++) {
		if (*format == '%') {
			format += 1 + strspn(format + 1, "_-^#0123456789"); /* Linux heeds no flag or width. */
			if (!read_field(r, *format))
				return false;
		} else if (isspace((unsigned char)*format)) {
			r->text += strspn(r->text, SPACES);
		} else if (*r->text++ != *format) {
			return false;
		}
	}
	return true;
}

/* The days of a year before a month. This file calls no timegm, since a model may have its own. */
static int days_before(int month, int year) {
	static const int days[] = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365};
	return days[month] + (month > 1 && year % 4 == 0 && (year % 100 != 0 || year % 400 == 0));
}

static void fill_in_days(const struct reading *r, struct tm *date) {
	int year = (date->tm_year % 400 + 2300) % 400; /* The calendar repeats after 400 years. */
	if (r->has_yearday && !r->has_weekday && !(r->has_month && r->has_day)) {
		if (date->tm_yday >= days_before(12, year))
			__kit_stop("The model read a day of the year that %d does not have.", date->tm_year + 1900);
		int month = 11;
		while (days_before(month, year) > date->tm_yday)
			month--;
		date->tm_mon = r->has_month ? date->tm_mon : month;
		date->tm_mday = r->has_day ? date->tm_mday : date->tm_yday - days_before(month, year) + 1;
	}
	if (date->tm_mon < 0 || date->tm_mon > 11)
		return;
	int day = days_before(date->tm_mon, year) + date->tm_mday - 1;
	int earlier_leap_years = (year + 3) / 4 - (year + 99) / 100 + (year + 399) / 400;
	if (!r->has_weekday) /* The year 2000 began on a Saturday. */
		date->tm_wday = (6 + year + earlier_leap_years + day) % 7;
	if (!r->has_yearday)
		date->tm_yday = day;
}

char *strptime(const char *text, const char *format, struct tm *date) {
	struct reading r = {.text = text, .date = date};
	if (!read_format(&r, format))
		return NULL;
	if (r.has_clock_hour)
		date->tm_hour = date->tm_hour % 12 + 12 * r.is_afternoon;
	if (r.has_year || r.has_month || r.has_day)
		fill_in_days(&r, date);
	return (char *)r.text;
}
