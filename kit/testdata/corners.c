// Prints what C's library gives in corners where WASI's and Linux's would differ.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

int main(void) {
	const char *words[] = {"-nan", "nan", "", "NA", "-", ".", "0x", "1e999", "1e-999", "1e-310", "99999999999999999999"};
	for (size_t i = 0; i < sizeof words / sizeof *words; i++) {
		errno = 0;
		double real = strtod(words[i], NULL);
		printf("%g %d %d", real, errno != 0, errno == ERANGE);
		errno = 0;
		long whole = strtol(words[i], NULL, 0);
		printf(" %ld %d %d\n", whole, errno != 0, errno == ERANGE);
	}

	char text[2000] = "";
	int count = sscanf("ab", "%5c", text);
	printf("%d %s\n", count, text);
	char *volatile same = text;
	for (int i = 0; i < 300; i++)
		sprintf(text, "%s,%d", same, i);
	puts(text);

	time_t moment = 1e9;
	strftime(text, sizeof text, "%a %A %b %B %c %C %d %D %e %F %g %G %h %H %I %j %m %M %p %r %R %S %T %u %U %V %w %W %x %X %y %Y %z %-d %_m %0e %Ey %%", gmtime(&moment));
	puts(text);
}
