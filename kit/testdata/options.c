// Reads seeded command lines with getopt, and prints a hash of the options and the names that it got.
#include <stdio.h>
#include <unistd.h>

static unsigned state = 1, hash;

static unsigned draw(unsigned below) {
	state = state * 1664525 + 1013904223;
	return (state >> 16) % below;
}

static void note(const char *text) {
	do
		hash = hash * 31 + *text;
	while (*text++);
}

int main(void) {
	char *words[] = {"town.cfg", "report", "140", "-", "--", "-r", "-r5", "-v", "-vr", "-vv", "-x"};
	const char *letters[] = {"r:v", ":r:v", "+r:v"};
	opterr = 0;
	for (int i = 0; i < 3000; i++) {
		char *args[9] = {"model"};
		int count = 1 + draw(7), letter;
		for (int at = 1; at < count; at++)
			args[at] = words[draw(sizeof words / sizeof *words)];
		args[count++] = "last";
		optind = 0;
		while ((letter = getopt(count, args, letters[i % 3])) != -1)
			note(letter == 'r' ? optarg : (char[]){letter, 0});
		note("names");
		for (int at = optind; at < count; at++)
			note(args[at]);
	}
	printf("it gave %u\n", hash);
}
