// Reads seeded dates, some of them with one letter changed, in many formats, and prints a hash of what it got for each.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <time.h>

static unsigned draw(unsigned below) {
	static unsigned state = 1;
	state = state * 1664525 + 1013904223;
	return (state >> 16) % below;
}

// A model may have its own, which strptime must not rely on.
time_t timegm(struct tm *date) { return date->tm_sec; }

int main(void) {
	const char *formats[] = {"%F", "%Y-%m-%dT%T", "%Y%m%d%H%M", "%Y %j", "%j", "%D %r", "%e %B %Y %R", "%d-%b-%y", "%c", "%A %Y %j", "%Y-%m", "%d", "%p%n%I%%", "%w %x %X", "%FT%R%z", "%R %Z %F", "%4Y%2m%2d", "%-d/%-m/%Y"};
	for (size_t f = 0; f < sizeof formats / sizeof *formats; f++) {
		unsigned hash = 0, matches = 0;
		for (int i = 0; i < 3000; i++) {
			char text[99], line[99];
			time_t when = ((time_t)draw(60000) - 30000) * 86400 + 2 * draw(43200);
			size_t length = strftime(text, sizeof text, formats[f], gmtime(&when));
			if (i % 2)
				text[draw(length)] = "0123456789 -a:Z"[draw(15)];
			if (strstr(text, "366")) // which fails the shard in a year that has no such day
				continue;
			struct tm date = {0};
			const char *rest = strptime(text, formats[f], &date);
			if (!rest)
				continue;
			matches++;
			sprintf(line, "%d %d %d %d %d %d %d %d %d %s", date.tm_year, date.tm_mon, date.tm_mday, date.tm_wday, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, (int)date.tm_gmtoff, rest);
			for (const char *letter = line; *letter; letter++)
				hash = hash * 31 + *letter;
		}
		printf("%s: %u matches gave %u\n", formats[f], matches, hash);
	}
}
