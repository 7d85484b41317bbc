/* Lets scanf read 85.4 from "85.4E", as on Linux. WASI's library uses up the same letters, but then calls the match
 * failed, since the exponent has no digit. So the letters that its scanner takes are noted, and read again by strtod. */
#include <math.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include "stop.h"

/* The scanner's result is wider in the library c-printscan-long-double. */
#ifndef SCANNED
#define SCANNED double
#define strtold strtod
#endif

SCANNED __real___floatscan(FILE *, int, int);
int __real___shgetc(FILE *);
void __real___shlim(FILE *, long long);

static bool is_scanning, has_failed, is_at_end;
static char taken[2048]; /* more than any double has digits */
static size_t taken_bytes;
/* What the file's buffer held when last looked at. */
static const char *unread;
static size_t unread_bytes;

static void look_at_buffer(FILE *file) {
	unread_bytes = 0;
	unread = __freadptr(file, &unread_bytes);
}

static void note_taken(FILE *file) {
	size_t bytes = unread_bytes - __freadahead(file);
	if (bytes > 0 && taken_bytes + bytes < sizeof taken)
		memcpy(taken + taken_bytes, unread, bytes);
	taken_bytes += bytes;
}

/* The scanner calls this for a letter only at the end of the buffer, or of the field. */
int __wrap___shgetc(FILE *file) {
	if (!is_scanning)
		return __real___shgetc(file);
	note_taken(file);
	int letter = __real___shgetc(file);
	is_at_end = letter == EOF;
	size_t got = !is_at_end; /* It counts as unread, since the scanner may put it back. */
	__freadptrinc(file, -got);
	look_at_buffer(file);
	__freadptrinc(file, got);
	return letter;
}

/* The scanner calls this only to tell scanf of a failed match. */
void __wrap___shlim(FILE *file, long long width) {
	if (is_scanning)
		has_failed = true;
	else
		__real___shlim(file, width);
}

static SCANNED scan_for_scanf(FILE *file, int size) {
	look_at_buffer(file);
	is_scanning = true, has_failed = is_at_end = false, taken_bytes = 0;
	SCANNED value = __real___floatscan(file, size, false);
	is_scanning = false;
	if (!has_failed && !isnan(value))
		return value;

	note_taken(file);
	if (taken_bytes >= sizeof taken)
		__kit_stop("The model scanned a broken number of %zu letters, which a kernel cannot read as Linux does.", taken_bytes);
	taken[taken_bytes] = '\0';
	bool ends_in_hex_prefix = is_at_end && taken_bytes > 0 && strchr("xX", taken[taken_bytes - 1]); /* Linux then goes by the field's width */
	if (strchr(taken, '(') || ends_in_hex_prefix)
		__kit_stop("The model scanned \"%.40s\" as a number, which a kernel cannot read as Linux does.", taken);
	if (!has_failed)
		return value;
	char *rest;
	value = size == 0 ? strtof(taken, &rest) : size == 1 ? strtod(taken, &rest) : strtold(taken, &rest);
	if (rest != taken && (strspn(rest, "eEpP") > 0 || strncasecmp(rest, "x.", 2) == 0))
		return value;
	/* Linux also uses up the letter which shows that a word, such as NA, is neither nan nor infinity. */
	if (strpbrk(taken, "nNiI") && !is_at_end)
		getc(file);
	__real___shlim(file, 0);
	return 0;
}

SCANNED __wrap___floatscan(FILE *file, int size, int is_strtod) {
	SCANNED value = is_strtod ? __real___floatscan(file, size, true) : scan_for_scanf(file, size);
	/* The sandbox drops a NaN's sign at each conversion, and a float is converted even to be printed. */
	if (size == 0 && isnan(value) && signbit(value))
		__kit_stop("The model read \"-nan\" into a float, which loses its sign in a kernel. Write \"nan\" in the input.");
	return value;
}
