// Scans seeded texts that are nearly numbers, from strings and from a file of many buffers, and prints what it read.
#include <stdio.h>
#include <string.h>

static unsigned draw(unsigned below) {
	static unsigned state = 1;
	state = state * 1664525 + 1013904223;
	return (state >> 16) % below;
}

int main(void) {
	const char letters[] = "0123456789..eEE+-W ", *formats[] = {"%lf%n", "%3lf%n", "%5lf%n"};
	const char *words[] = {"NA", "NA,3", "N/A", "-n", "null", "NaN", "-nan", "nano", "in", "ice", "-Inf", "info", "infinite", "infinity", "0x", "0x.", "0x.g", "0xg", "0x1p", "0x1p-3"};
	static char is_negative_nan[300000]; // at each place, since that fails the shard if it is read into a float
	FILE *file = fopen("texts", "w+");
	for (int i = 0; i < 30000; i++) {
		char text[9] = "85.4E";
		for (int at = 0, length = i ? 1 + draw(8) : 0; at < length; at++)
			text[at] = letters[draw(sizeof letters - 1)], text[at + 1] = '\0';
		if (i % 4 == 3)
			sprintf(text, "%s", words[draw(sizeof words / sizeof *words)]);
		is_negative_nan[ftell(file)] = strcmp(text, "-nan") == 0;
		fprintf(file, "%s;", text);
		if (i >= 60)
			continue;
		double value = 0;
		int used = 0, count = sscanf(text, formats[i % 3], &value, &used);
		printf("%s: %d %d %.17g\n", text, count, used, value);
	}
	const char *integers[] = {"0xg", "-0X", "0x1g", "08", "-g"};
	for (int i = 0; i < 15; i++) {
		int value = 7, used = 0, count = sscanf(integers[i / 3], (const char *[]){"%x%n", "%i%n", "%2x%n"}[i % 3], &value, &used);
		printf("%s: %d %d %d\n", integers[i / 3], count, used, value);
	}
	rewind(file);
	unsigned hash = 0;
	for (int count = 0; count != EOF;) {
		char line[99];
		double wide = 0;
		float narrow = 0;
		int used = 0, format = draw(is_negative_nan[ftell(file)] ? 3 : 4);
		count = format < 3 ? fscanf(file, formats[format], &wide, &used) : fscanf(file, "%f%n", &narrow, &used);
		sprintf(line, "%d %d %.17g %.17g", count, used, wide, narrow);
		for (const char *letter = line; *letter; letter++)
			hash = hash * 31 + *letter;
		for (int next = 0; next != ';' && next != EOF;)
			hash = hash * 31 + (next = getc(file));
	}
	printf("the file gave %u\n", hash);
}
